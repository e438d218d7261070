package dev.coppice.index.segment;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The byte layout of a segment file. Values are little-endian, and each section starts at a
 * multiple of 64 bytes.
 *
 * <pre>
 * header    0 int32 magic "CSEG"     4 int32 CRC32C of every later byte
 *           8 int32 format version  12 int32 dimension
 *          16 int32 row count       20 int32 part count (0: no codes)
 *          24 int64 file size       32 int64 lowest id (signed)
 *          40 int64 highest id      48 int64 hash seed
 * vectors  float32[row count][dimension]
 * keys     {int64 id, int64 version, int32 CRC32C of the vector, id and version}[row count]
 * id table int32[row count * 3 / 2 + 1], linear probing: 0 is empty, else the low 22 bits are
 *          the row plus 1 and the high 10 bits are those bits of the id's hash
 * filter   int64[row count / 5 + 1], a Bloom filter in which each id sets four bits of one word
 * per part its model ({@link PartModelCodec}), its boxes, its codes; parts own consecutive rows
 * </pre>
 *
 * <p>A part whose vectors are all identical has its rows in ascending order of unsigned id. Format
 * versions 2 and 3 are still read; they lack that order. In version 2, keys have no checksum and
 * codes have one stage.
 */
record SegmentLayout(int formatVersion, int dimension, int rowCount) {
  static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  static final int MAGIC = 0x47455343;
  static final int FORMAT_VERSION = 4;
  static final int MIN_FORMAT_VERSION = 2;
  static final int ALIGNMENT_BYTES = 64;

  static final int MAGIC_OFFSET = 0;
  static final int CHECKSUM_OFFSET = 4;
  static final int VERSION_OFFSET = 8;
  static final int DIMENSION_OFFSET = 12;
  static final int ROW_COUNT_OFFSET = 16;
  static final int PART_COUNT_OFFSET = 20;
  static final int FILE_SIZE_OFFSET = 24;
  static final int MIN_ID_OFFSET = 32;
  static final int MAX_ID_OFFSET = 40;
  static final int HASH_SEED_OFFSET = 48;
  static final int HEADER_BYTES = 64;

  static final int ROW_CHECKSUM_OFFSET = 2 * Long.BYTES;
  static final int SLOT_ROW_MASK = (1 << 22) - 1;

  /** The checksum is computed in slices, so that no single call delays a safepoint. */
  private static final int CHECKSUM_SLICE_BYTES = 1 << 20;

  static long alignOffset(long offset) {
    return (offset + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  static int computeChecksum(MemorySegment file) {
    var checksum = new CRC32C();
    for (long offset = VERSION_OFFSET; offset < file.byteSize(); offset += CHECKSUM_SLICE_BYTES) {
      long length = Math.min(CHECKSUM_SLICE_BYTES, file.byteSize() - offset);
      checksum.update(file.asSlice(offset, length).asByteBuffer());
    }
    return (int) checksum.getValue();
  }

  static long hashId(long id, long seed) {
    return HashCommon.murmurHash3(id ^ seed);
  }

  static int getFingerprint(long hash) {
    return (int) hash & ~SLOT_ROW_MASK;
  }

  /** Returns the bits that an id sets in its filter word. A shift uses the low six bits. */
  static long getFilterBits(long hash) {
    int bits = (int) hash;
    return (1L << bits) | (1L << (bits >>> 6)) | (1L << (bits >>> 12)) | (1L << (bits >>> 18));
  }

  static int getFirstSlot(long hash, int slotCount) {
    return (int) (((hash >>> 32) * slotCount) >>> 32);
  }

  int getSlotCount() {
    return rowCount + rowCount / 2 + 1;
  }

  int getVectorBytes() {
    return dimension * Float.BYTES;
  }

  long getVectorOffset(int row) {
    return HEADER_BYTES + (long) row * getVectorBytes();
  }

  boolean hasRowChecksums() {
    return formatVersion > 2;
  }

  boolean sortsIdenticalRows() {
    return formatVersion > 3;
  }

  int getKeyBytes() {
    return ROW_CHECKSUM_OFFSET + (hasRowChecksums() ? Integer.BYTES : 0);
  }

  long getKeysOffset() {
    return alignOffset(getVectorOffset(rowCount));
  }

  long getIdTableOffset() {
    return alignOffset(getKeysOffset() + (long) rowCount * getKeyBytes());
  }

  int getFilterWordCount() {
    return rowCount / 5 + 1;
  }

  long getPartsOffset() {
    return alignOffset(getFilterOffset() + (long) getFilterWordCount() * Long.BYTES);
  }

  long getFilterOffset() {
    return alignOffset(getIdTableOffset() + (long) getSlotCount() * Integer.BYTES);
  }
}
