package dev.coppice.formats.parquet;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.metadata.FileMetaData;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Detects concatenated Parquet files, of which a reader sees only the last footer. */
final class ParquetConcatenation {
  /** The footer's length and the magic number. */
  private static final int SUFFIX_BYTES = 8;

  /** The end of one file and the start of the next. */
  private static final long FILE_BOUNDARY =
      ByteBuffer.wrap("PAR1PAR1".getBytes(US_ASCII)).order(LITTLE_ENDIAN).getLong();

  private ParquetConcatenation() {}

  /**
   * Throws if the file is a concatenation. The last footer's offsets then omit the preceding files,
   * so those are no longer than the bytes that it leaves unaccounted for.
   */
  static void checkSingleFile(MemorySegment content, FileMetaData metadata) {
    long dataEnd =
        metadata.rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .mapToLong(chunk -> chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize())
            .max()
            .orElse(0);
    long footerEnd = content.byteSize() - SUFFIX_BYTES;
    long footerStart =
        footerEnd - content.get(JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN), footerEnd);
    for (long offset = 0; offset < footerStart - dataEnd; offset++) {
      if (content.get(JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN), offset) == FILE_BOUNDARY) {
        throw new IllegalArgumentException(
            "the file is a concatenation of Parquet files; import each of them separately");
      }
    }
  }
}
