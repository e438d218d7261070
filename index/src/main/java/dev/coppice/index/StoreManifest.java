package dev.coppice.index;

import dev.coppice.index.segment.Segment;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The contents of a store at one moment: references to segment files, and the rows that are in no
 * file yet.
 *
 * @param bufferedVectors row-major, one row per element of {@code bufferedIds}
 * @param bufferedPayloads one per element of {@code bufferedIds}; empty if no such row has one
 */
public record StoreManifest(
    List<SegmentEntry> segments,
    long[] bufferedIds,
    long[] bufferedVersions,
    float[] bufferedVectors,
    @Added List<byte[]> bufferedPayloads) {
  /** The manifest of a store without rows. */
  public static final StoreManifest EMPTY =
      new StoreManifest(List.of(), new long[0], new long[0], new float[0], List.of());

  /**
   * One segment file of a store.
   *
   * @param checksum the CRC32C in the file's header, which detects a different file under this id
   * @param deletedRows one bit per row of the file; empty if no row is deleted
   */
  public record SegmentEntry(long fileId, int checksum, long[] deletedRows) {
    void checkSegment(Segment segment, int dimension) {
      if (segment.getChecksum() != checksum || segment.getDimension() != dimension) {
        throw new CorruptSegmentException(
            fileId,
            "checksum=%d and dimension=%d, expected %d and %d"
                .formatted(segment.getChecksum(), segment.getDimension(), checksum, dimension));
      }
    }
  }

  /** Returns the payload of a buffered row. */
  public byte[] getBufferedPayload(int row) {
    return bufferedPayloads.isEmpty() ? Row.NO_PAYLOAD : bufferedPayloads.get(row);
  }

  /** Returns the size of the buffered vectors and payloads. */
  public long getBufferedContentBytes() {
    return (long) Float.BYTES * bufferedVectors.length + getBufferedPayloadBytes();
  }

  public long getBufferedPayloadBytes() {
    return bufferedPayloads.stream().mapToLong(payload -> payload.length).sum();
  }

  /** Returns the distinct ids of the files that this manifest names. */
  public long[] getFileIds() {
    return segments.stream().mapToLong(SegmentEntry::fileId).distinct().toArray();
  }

  /** Returns the same contents with each file id replaced by {@code mapping}. */
  public StoreManifest mapFileIds(LongUnaryOperator mapping) {
    List<SegmentEntry> mapped =
        segments.stream()
            .map(
                entry ->
                    new SegmentEntry(
                        mapping.applyAsLong(entry.fileId()), entry.checksum(), entry.deletedRows()))
            .toList();
    return new StoreManifest(
        mapped, bufferedIds, bufferedVersions, bufferedVectors, bufferedPayloads);
  }
}
