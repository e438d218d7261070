package dev.coppice.index.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Some leaves of a column, which tests rows by {@link
 * dev.coppice.index.column.Column#getLeavesByRow}.
 */
final class LeafSet {
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;

  /** Looking up this many rows costs about as much as comparing 64 with one range. */
  private static final int ROWS_PER_RANGE = 2;

  private final long[] words;

  /** The start and the end of each run of leaves. */
  private final IntArrayList ranges = new IntArrayList(4);

  LeafSet(int leafCount) {
    // A row without an entry has the leaf leafCount.
    words = new long[leafCount / Long.SIZE + 1];
  }

  /** Adds the leaves in {@code [start, end)}. Neither may be lower than in an earlier call. */
  void addRange(int start, int end) {
    if (start >= end) {
      return;
    }
    if (!ranges.isEmpty() && start <= ranges.topInt()) {
      ranges.popInt();
    } else {
      ranges.add(start);
    }
    ranges.add(end);
    for (int leaf = start; leaf < end; leaf = (leaf | 63) + 1) {
      words[leaf >>> 6] |= -1L << leaf & ((end - 1) >>> 6 == leaf >>> 6 ? -1L >>> -end : -1L);
    }
  }

  /** Does the same for the leaf {@code firstLeaf + i} of each bit {@code i}. */
  void addBits(int firstLeaf, int bits) {
    // The lowest bit's carry clears its run, and sets the bit after it.
    for (long rest = Integer.toUnsignedLong(bits);
        rest != 0;
        rest &= rest + Long.lowestOneBit(rest)) {
      addRange(
          firstLeaf + Long.numberOfTrailingZeros(rest),
          firstLeaf + Long.numberOfTrailingZeros(rest + Long.lowestOneBit(rest)));
    }
  }

  int getRangeCount() {
    return ranges.size() / 2;
  }

  /** Returns 1 if the set has {@code leaf} and otherwise 0, for loops without branches. */
  long getBit(int leaf) {
    return words[leaf >>> 6] >>> leaf & 1;
  }

  /**
   * Returns those of the {@code candidates} from row {@code 64 * word} whose leaves are in the set.
   */
  long findRows(short[] leavesByRow, int word, long candidates) {
    return Long.bitCount(candidates) < ROWS_PER_RANGE * getRangeCount()
        ? lookUpRows(leavesByRow, word * Long.SIZE, candidates)
        : compareRows(leavesByRow, word * Long.SIZE) & candidates;
  }

  private long lookUpRows(short[] leavesByRow, int firstRow, long candidates) {
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      matches |= getBit(leavesByRow[firstRow + index]) << index;
    }
    return matches;
  }

  private long compareRows(short[] leavesByRow, int firstRow) {
    int[] edges = ranges.elements();
    long matches = 0;
    for (int range = ranges.size() - 2; range >= 0; range -= 2) {
      // After the shift, one signed comparison tests both ends.
      short shift = (short) (Short.MIN_VALUE - edges[range]);
      short limit = (short) (edges[range + 1] + shift);
      for (int index = 0; index < Long.SIZE; index += SHORTS.length()) {
        ShortVector shifted =
            ShortVector.fromArray(SHORTS, leavesByRow, firstRow + index).add(shift);
        matches |= shifted.compare(VectorOperators.LT, limit).toLong() << index;
      }
    }
    return matches;
  }
}
