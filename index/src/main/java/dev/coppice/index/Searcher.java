package dev.coppice.index;

import dev.coppice.geometry.Distance;

/** Scans snapshots for exact nearest neighbors. One instance per thread. */
public final class Searcher {
  /** The largest {@code queryCount} of one {@link #search}. */
  public static final int MAX_QUERY_COUNT = 32;

  /** Offers the nearest rows to each query's collector; returns the number of vectors scanned. */
  public long search(
      Snapshot snapshot, float[][] queries, NeighborCollector[] collectors, int queryCount) {
    for (int index = 0; index < queryCount; index++) {
      for (Row row : snapshot.rows) {
        collectors[index].offer(
            row.id(), Distance.computeSquaredDistance(queries[index], row.vector()));
      }
    }
    return snapshot.getRowCount() * queryCount;
  }
}
