package dev.coppice.index;

import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.Segment;

/** Reads rows that leave the store, and checks them against their checksums. Not thread-safe. */
final class RowVerifier {
  private final RowChecksum checksum = new RowChecksum();

  /**
   * Copies the vector of {@code row} to {@code target} at {@code offset}.
   *
   * @throws CorruptSegmentException if the row's vector, id or version is damaged
   */
  void copyVector(RowSource source, int row, float[] target, int offset) {
    source.copyVector(row, target, offset);
    if (source instanceof Segment segment && !segment.isRowIntact(row, checksum)) {
      throw new CorruptSegmentException(
          segment.getFileId(), "row=%d fails its checksum".formatted(row));
    }
  }
}
