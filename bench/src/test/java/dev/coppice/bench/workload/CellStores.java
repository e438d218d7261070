package dev.coppice.bench.workload;

import java.util.List;

/** The stores of all cells in one build of the index module. It names no class of that module. */
public interface CellStores extends AutoCloseable {
  /** The neighbors that one query has in one cell. */
  record Answer(long[] ids, double[] squaredDistances, double squaredRadius) {}

  void insertRow(int cell, long id, float[] vector);

  void removeRow(int cell, long id);

  /** Runs the flushes and merges that are due after {@code scanCount} more scans of the cell. */
  void runMaintenance(int cell, int scanCount, boolean isIdle);

  /** Scans a cell for {@code queries} in one pass. */
  List<Answer> searchCell(int cell, List<float[]> queries, int k, double[] squaredRadii);

  /** Returns the rows that all searches so far have scanned. */
  long getScannedRowCount();

  /** Returns the size of all segments and write buffers. */
  long getByteCount();

  @Override
  void close();
}
