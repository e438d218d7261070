package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.INT;
import static dev.coppice.index.segment.FileLayouts.LONG;

import dev.coppice.index.kernel.CheckedRows;
import java.lang.foreign.MemorySegment;

/**
 * The keys of a segment. Each row has an int64 id, an int64 version, and the int32 CRC32C of its
 * vector, id and version.
 */
final class KeySection {
  /** The size of an id and a version. */
  static final int KEY_BYTES = 2 * Long.BYTES;

  private static final int ENTRY_BYTES = CheckedRows.KEY_BYTES;

  private final MemorySegment data;
  private final VectorSection vectors;

  KeySection(MemorySegment data, VectorSection vectors) {
    this.data = data;
    this.vectors = vectors;
  }

  KeySection(SectionTable table, VectorSection vectors, int rowCount) {
    this(table.getSection(SectionType.KEYS, getByteCount(rowCount)), vectors);
  }

  static long getByteCount(int rowCount) {
    return (long) rowCount * ENTRY_BYTES;
  }

  /** Writes the key of a row whose vector has been written. */
  void writeKey(int row, long id, long version, RowChecksum checksum) {
    long offset = getByteCount(row);
    data.set(LONG, offset, id);
    data.set(LONG, offset + Long.BYTES, version);
    data.set(INT, offset + KEY_BYTES, checksum.computeChecksum(vectors, row, id, version));
  }

  /** Computes the checksums that scans need, from intact data. */
  CheckedRows createCheckedRows() {
    return new CheckedRows(vectors.getData(), data, vectors.getVectorBytes() / Float.BYTES);
  }

  long getId(int row) {
    return data.get(LONG, getByteCount(row));
  }

  long getVersion(int row) {
    return data.get(LONG, getByteCount(row) + Long.BYTES);
  }

  boolean isRowIntact(int row, RowChecksum checksum) {
    return checksum.computeChecksum(vectors, row, getId(row), getVersion(row))
        == data.get(INT, getByteCount(row) + KEY_BYTES);
  }
}
