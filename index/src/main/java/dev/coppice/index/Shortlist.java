package dev.coppice.index;

import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.part.SortKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The rows that may be among the nearest to one query, by their float32 distances. Only the rows
 * that stay to the end need their id, checksum and exact distance.
 */
final class Shortlist {
  /** The most rows of one {@link #addRows}. */
  static final int BATCH_SIZE = 64;

  /** The capacity up to which {@link #releaseLargeBuffers} keeps the buffers: 24 KiB. */
  private static final int MAX_RETAINED_CAPACITY = 1024;

  /** Each key is an estimate and the slot of {@code locations} that holds its row. */
  private long[] keys = LongArrays.EMPTY_ARRAY;

  /** The index of a view in the high half, and a row of it in the low half. */
  private long[] locations = LongArrays.EMPTY_ARRAY;

  private long[] scratchLocations = LongArrays.EMPTY_ARRAY;
  private int size;
  private int sizeAfterPruning;
  private int rank;
  private int dimension;
  private double squaredRadius;

  /** Empties the list, which then looks for the {@code newRank} nearest rows. */
  void reset(int newRank, int newDimension) {
    rank = newRank;
    dimension = newDimension;
    squaredRadius = Double.POSITIVE_INFINITY;
    int capacity = 2 * (rank + BATCH_SIZE);
    keys = LongArrays.grow(keys, capacity);
    locations = LongArrays.grow(locations, capacity);
    scratchLocations = LongArrays.grow(scratchLocations, capacity);
    clear();
  }

  /** Drops the buffers if they are large. The next use must start with {@link #reset}. */
  void releaseLargeBuffers() {
    if (keys.length > MAX_RETAINED_CAPACITY) {
      keys = LongArrays.EMPTY_ARRAY;
      locations = LongArrays.EMPTY_ARRAY;
      scratchLocations = LongArrays.EMPTY_ARRAY;
    }
  }

  /** Removes all rows, and keeps the radius. */
  void clear() {
    size = 0;
    sizeAfterPruning = 0;
  }

  int getRank() {
    return rank;
  }

  /** Returns a squared distance within which {@code rank} of the added rows lie, or infinity. */
  double getSquaredRadius() {
    return squaredRadius;
  }

  int size() {
    return size;
  }

  /** Returns whether the list must be cleared before more rows are added, which takes many ties. */
  boolean isFull() {
    return size > 2 * rank + BATCH_SIZE;
  }

  int getViewIndex(int index) {
    return (int) (locations[(int) keys[index]] >>> 32);
  }

  int getRow(int index) {
    return (int) locations[(int) keys[index]];
  }

  /** Adds those of {@code rows[from..to)} whose estimate does not place them beyond the limit. */
  void addRows(
      int viewIndex, int[] rows, int from, int to, float[] estimates, double squaredRadiusLimit) {
    int maxBits = getMaxEstimateBits(squaredRadiusLimit);
    int count = size;
    for (int index = from; index < to; index++) {
      int bits = Float.floatToRawIntBits(estimates[index - from]);
      keys[count] = (long) bits << 32 | count;
      locations[count] = (long) viewIndex << 32 | rows[index];
      count += (bits - maxBits - 1) >>> 31;
    }
    size = count;
    if (size >= rank && size - sizeAfterPruning > rank / 4) {
      pruneRows();
    }
  }

  /** Drops the rows beyond the final radius, and orders the others by their estimates. */
  void sort() {
    pruneRows();
    Arrays.sort(keys, 0, size);
  }

  /** Updates the radius, and drops the rows beyond it. */
  private void pruneRows() {
    if (size < rank || size == sizeAfterPruning) {
      return;
    }
    SortKeys.partitionAt(keys, 0, size, rank);
    long maxKey = 0;
    for (int index = 0; index < rank; index++) {
      maxKey = Math.max(maxKey, keys[index]);
    }
    float estimate = Float.intBitsToFloat((int) (maxKey >>> 32));
    squaredRadius = Math.min(squaredRadius, FloatKernels.getUpperBound(estimate, dimension));
    int maxBits = getMaxEstimateBits(squaredRadius);
    long[] oldLocations = locations;
    locations = scratchLocations;
    scratchLocations = oldLocations;
    int count = 0;
    for (int index = 0; index < size; index++) {
      int bits = (int) (keys[index] >>> 32);
      locations[count] = oldLocations[(int) keys[index]];
      keys[count] = (long) bits << 32 | count;
      count += (bits - maxBits - 1) >>> 31;
    }
    size = count;
    sizeAfterPruning = count;
  }

  /** The bits of non-negative floats have the order of their values. */
  private int getMaxEstimateBits(double squaredDistance) {
    return Float.floatToRawIntBits(FloatKernels.getMaxEstimate(squaredDistance, dimension));
  }
}
