package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.INT;
import static dev.coppice.index.segment.FileLayouts.LONG;
import static dev.coppice.index.segment.FileLayouts.checkField;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * The first 64 bytes of a segment file. The sections follow, and then the {@link SectionTable}.
 *
 * <pre>
 *  0 int32 magic "CSEG"     4 int32 CRC32C of every later byte
 *  8 int32 format version  12 int32 dimension
 * 16 int32 row count       20 int32 part count (0: no codes)
 * 24 int64 file size       32 int64 lowest id (signed)
 * 40 int64 highest id      48 int64 hash seed
 * 56 int32 section count
 * </pre>
 */
record SegmentHeader(
    int formatVersion,
    int dimension,
    int rowCount,
    int partCount,
    IdIndex.Parameters ids,
    int sectionCount) {
  static final int BYTES = 64;
  static final int CURRENT_VERSION = 5;

  private static final int MAGIC = 0x47455343;
  private static final int MAGIC_OFFSET = 0;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int DIMENSION_OFFSET = 12;
  private static final int ROW_COUNT_OFFSET = 16;
  private static final int PART_COUNT_OFFSET = 20;
  private static final int FILE_SIZE_OFFSET = 24;
  private static final int MIN_ID_OFFSET = 32;
  private static final int MAX_ID_OFFSET = 40;
  private static final int HASH_SEED_OFFSET = 48;
  private static final int SECTION_COUNT_OFFSET = 56;

  /** The checksum is computed in slices, so that no single call delays a safepoint. */
  private static final int CHECKSUM_SLICE_BYTES = 1 << 20;

  static SegmentHeader read(MemorySegment file) {
    return new SegmentHeader(
        file.get(INT, VERSION_OFFSET),
        file.get(INT, DIMENSION_OFFSET),
        file.get(INT, ROW_COUNT_OFFSET),
        file.get(INT, PART_COUNT_OFFSET),
        new IdIndex.Parameters(
            file.get(LONG, MIN_ID_OFFSET),
            file.get(LONG, MAX_ID_OFFSET),
            file.get(LONG, HASH_SEED_OFFSET)),
        file.get(INT, SECTION_COUNT_OFFSET));
  }

  static int readChecksum(MemorySegment file) {
    return file.get(INT, CHECKSUM_OFFSET);
  }

  /** Writes the header, and the checksum of the otherwise complete {@code file}. */
  void write(MemorySegment file) {
    file.set(INT, MAGIC_OFFSET, MAGIC);
    file.set(INT, VERSION_OFFSET, formatVersion);
    file.set(INT, DIMENSION_OFFSET, dimension);
    file.set(INT, ROW_COUNT_OFFSET, rowCount);
    file.set(INT, PART_COUNT_OFFSET, partCount);
    file.set(LONG, FILE_SIZE_OFFSET, file.byteSize());
    file.set(LONG, MIN_ID_OFFSET, ids.minId());
    file.set(LONG, MAX_ID_OFFSET, ids.maxId());
    file.set(LONG, HASH_SEED_OFFSET, ids.hashSeed());
    file.set(INT, SECTION_COUNT_OFFSET, sectionCount);
    file.set(INT, CHECKSUM_OFFSET, computeChecksum(file));
  }

  /** See {@link Segment#checkFile}. */
  static void checkFile(MemorySegment file) {
    if (file.byteSize() < BYTES) {
      throw new IllegalArgumentException(
          "size=%d is less than a header".formatted(file.byteSize()));
    }
    checkField("magic", file.get(INT, MAGIC_OFFSET), MAGIC);
    int formatVersion = file.get(INT, VERSION_OFFSET);
    if (!LegacyFormat.isLegacy(formatVersion)) {
      checkField("formatVersion", formatVersion, CURRENT_VERSION);
    }
    checkField("size", file.byteSize(), file.get(LONG, FILE_SIZE_OFFSET));
    checkField("checksum", computeChecksum(file), readChecksum(file));
  }

  private static int computeChecksum(MemorySegment file) {
    var checksum = new CRC32C();
    for (long offset = VERSION_OFFSET; offset < file.byteSize(); offset += CHECKSUM_SLICE_BYTES) {
      long length = Math.min(CHECKSUM_SLICE_BYTES, file.byteSize() - offset);
      checksum.update(file.asSlice(offset, length).asByteBuffer());
    }
    return (int) checksum.getValue();
  }
}
