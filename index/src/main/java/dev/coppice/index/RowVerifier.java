package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.Segment;

/** Finds and reads rows, and throws if they fail their checksums. Not thread-safe. */
public final class RowVerifier {
  private final RowChecksum checksum = new RowChecksum();

  /**
   * Does as {@link RowSource#findRow}.
   *
   * @throws CorruptSegmentException if the id index or the row is damaged
   */
  int findRow(StoreMember member, long id, long maxVersion) {
    return findRow(member.source, member.deletions, id, maxVersion);
  }

  int findRow(RowSource source, DeletionBitmap deletions, long id, long maxVersion) {
    int row = source.findRow(id, maxVersion, deletions, checksum);
    if (row == RowSource.DAMAGED) {
      throw new CorruptSegmentException(
          ((Segment) source).getFileId(),
          "the lookup of id=%s fails a checksum".formatted(Long.toUnsignedString(id)));
    }
    return row;
  }

  /**
   * Copies the vector of {@code row} to {@code target} at {@code offset}.
   *
   * @throws CorruptSegmentException if the row's vector, id or version is damaged
   */
  public void copyVector(RowSource source, int row, float[] target, int offset) {
    source.copyVector(row, target, offset);
    checkRow(source, row);
  }

  /** Throws a {@link CorruptSegmentException} if the row's vector, id or version is damaged. */
  void checkRow(RowSource source, int row) {
    if (source instanceof Segment segment && !segment.isRowIntact(row, checksum)) {
      throw new CorruptSegmentException(
          segment.getFileId(), "row=%d fails its checksum".formatted(row));
    }
  }

  /**
   * Returns the payload of {@code row}.
   *
   * @throws CorruptSegmentException if the row's payload, id or version is damaged
   */
  public static byte[] readPayload(RowSource source, int row) {
    byte[] payload = source.readPayload(row);
    if (payload == null) {
      throw new CorruptSegmentException(
          ((Segment) source).getFileId(),
          "the payload of row=%d fails its checksum".formatted(row));
    }
    return payload;
  }
}
