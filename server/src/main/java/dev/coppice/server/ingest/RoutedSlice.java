package dev.coppice.server.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Some consecutive rows of an ID shard's snapshot, grouped by their leaves. Immutable. */
final class RoutedSlice {
  private final long firstPosition;

  /** The distinct leaves, ascending. */
  private final int[] leafIndexes;

  /** For each leaf, its start in {@link #offsets}; then the end of the last. */
  private final int[] starts;

  private final int[] offsets;

  /** Each of {@code keys} has a leaf index in its high half, and a row's offset in its low half. */
  RoutedSlice(long firstPosition, long[] keys) {
    this.firstPosition = firstPosition;
    LongArrays.radixSort(keys);
    var leaves = new IntArrayList();
    var leafStarts = new IntArrayList();
    offsets = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      int leafIndex = (int) (keys[index] >> Integer.SIZE);
      if (leaves.isEmpty() || leaves.topInt() != leafIndex) {
        leaves.add(leafIndex);
        leafStarts.add(index);
      }
      offsets[index] = (int) keys[index];
    }
    leafStarts.add(keys.length);
    leafIndexes = leaves.toIntArray();
    starts = leafStarts.toIntArray();
  }

  /** Returns the positions of the rows in the given leaves, ascending. */
  long[] findPositions(int[] requestedLeafIndexes) {
    var positions = new LongArrayList();
    for (int leafIndex : requestedLeafIndexes) {
      int leaf = Arrays.binarySearch(leafIndexes, leafIndex);
      for (int index = leaf < 0 ? 0 : starts[leaf];
          leaf >= 0 && index < starts[leaf + 1];
          index++) {
        positions.add(firstPosition + offsets[index]);
      }
    }
    long[] sorted = positions.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
