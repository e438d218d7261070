package dev.coppice.index.segment;

import static dev.coppice.index.segment.FileLayouts.INT;
import static dev.coppice.index.segment.FileLayouts.LINE_BYTES;
import static dev.coppice.index.segment.FileLayouts.LONG;
import static dev.coppice.index.segment.FileLayouts.alignToLine;
import static dev.coppice.index.segment.RowSource.DAMAGED;
import static dev.coppice.index.segment.RowSource.NO_ROW;

import dev.coppice.index.kernel.CheckedChunks;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;

/**
 * Finds the rows of an id in a segment. Both of its sections consist of whole cache lines.
 *
 * <pre>
 * table  int32[row count * 3 / 2 + 1], linear probing: 0 is empty, else the low 22 bits are the
 *        row plus 1 and the high 10 bits are those bits of the id's hash
 * filter int64[row count / 5 + 1], a Bloom filter in which each id sets four bits of one word
 * </pre>
 */
final class IdIndex {
  /** The fields of the header that belong to the index. Ids compare as signed values. */
  record Parameters(long minId, long maxId, long hashSeed) {}

  static final int SLOT_ROW_MASK = (1 << 22) - 1;

  private final long minId;
  private final long maxId;
  private final long hashSeed;
  private final int slotCount;
  private final int filterWordCount;
  private final MemorySegment slots;
  private final MemorySegment filter;
  private final CheckedChunks slotLines;
  private final CheckedChunks filterLines;

  IdIndex(SectionTable table, Parameters parameters, int rowCount) {
    minId = parameters.minId();
    maxId = parameters.maxId();
    hashSeed = parameters.hashSeed();
    slotCount = getSlotCount(rowCount);
    filterWordCount = getFilterWordCount(rowCount);
    slots = table.getSection(SectionType.ID_TABLE, getTableBytes(rowCount));
    filter = table.getSection(SectionType.ID_FILTER, getFilterBytes(rowCount));
    slotLines = new CheckedChunks(slots, LINE_BYTES);
    filterLines = new CheckedChunks(filter, LINE_BYTES);
  }

  static long getTableBytes(int rowCount) {
    return alignToLine((long) getSlotCount(rowCount) * Integer.BYTES);
  }

  static long getFilterBytes(int rowCount) {
    return alignToLine((long) getFilterWordCount(rowCount) * Long.BYTES);
  }

  /** Writes the index of {@code ids}, which has one element per row. */
  static Parameters write(SectionTable table, long[] ids) {
    // A seed that depends on all ids keeps any fixed set of ids from colliding in every segment.
    long seed = 0;
    long minId = Long.MAX_VALUE;
    long maxId = Long.MIN_VALUE;
    for (long id : ids) {
      seed += hashId(id, ids.length);
      minId = Math.min(minId, id);
      maxId = Math.max(maxId, id);
    }
    int[] slots = new int[getSlotCount(ids.length)];
    long[] filter = new long[getFilterWordCount(ids.length)];
    for (int row = 0; row < ids.length; row++) {
      long hash = hashId(ids[row], seed);
      filter[getFirstSlot(hash, filter.length)] |= getFilterBits(hash);
      int slot = getFirstSlot(hash, slots.length);
      while (slots[slot] != 0) {
        slot = slot + 1 == slots.length ? 0 : slot + 1;
      }
      slots[slot] = getFingerprint(hash) | (row + 1);
    }
    MemorySegment.copy(slots, 0, table.getSection(SectionType.ID_TABLE), INT, 0, slots.length);
    MemorySegment.copy(filter, 0, table.getSection(SectionType.ID_FILTER), LONG, 0, filter.length);
    return new Parameters(minId, maxId, seed);
  }

  /** Does as {@link RowSource#findRow} for the segment of this index. */
  int findRow(
      Segment segment, long id, long maxVersion, DeletionBitmap deletions, RowChecksum checksum) {
    if (id < minId || id > maxId) {
      return NO_ROW;
    }
    long hash = hashId(id, hashSeed);
    int filterIndex = getFirstSlot(hash, filterWordCount);
    long filterWord = filter.getAtIndex(LONG, filterIndex);
    // Unlike the probe loop this branch is predictable, so cache misses overlap across segments.
    if ((getFilterBits(hash) & ~filterWord) != 0) {
      return filterLines.isIntact(filterIndex / (LINE_BYTES / Long.BYTES)) ? NO_ROW : DAMAGED;
    }
    int best = NO_ROW;
    int slot = getFirstSlot(hash, slotCount);
    while (slotLines.isIntact(slot / (LINE_BYTES / Integer.BYTES))) {
      int entry = slots.getAtIndex(INT, slot);
      if (entry == 0) {
        return best;
      }
      if (getFingerprint(entry) == getFingerprint(hash)) {
        int row = (entry & SLOT_ROW_MASK) - 1;
        if (!segment.isRowIntact(row, checksum)) {
          return DAMAGED;
        }
        if (segment.getId(row) == id) {
          best = segment.chooseRow(best, row, maxVersion, deletions);
        }
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return DAMAGED;
  }

  private static int getSlotCount(int rowCount) {
    return rowCount + rowCount / 2 + 1;
  }

  private static int getFilterWordCount(int rowCount) {
    return rowCount / 5 + 1;
  }

  private static long hashId(long id, long seed) {
    return HashCommon.murmurHash3(id ^ seed);
  }

  private static int getFingerprint(long hash) {
    return (int) hash & ~SLOT_ROW_MASK;
  }

  /** Returns the bits that an id sets in its filter word. A shift uses the low six bits. */
  private static long getFilterBits(long hash) {
    int bits = (int) hash;
    return (1L << bits) | (1L << (bits >>> 6)) | (1L << (bits >>> 12)) | (1L << (bits >>> 18));
  }

  private static int getFirstSlot(long hash, int slotCount) {
    return (int) (((hash >>> 32) * slotCount) >>> 32);
  }
}
