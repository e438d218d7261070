package dev.coppice.index.search;

import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.RankKernels;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The rows that may be among the nearest to one query, by their float32 distances. Only the rows
 * that stay to the end need their exact distance.
 */
final class Shortlist {
  /** The most rows of one {@link #addRows}. */
  static final int BATCH_SIZE = 48;

  /** The capacity up to which {@link #releaseLargeBuffers} keeps the buffers: 24 KiB. */
  private static final int MAX_RETAINED_CAPACITY = 1024;

  /** The bits of non-negative floats have the order of their values. */
  private int[] estimateBits = IntArrays.EMPTY_ARRAY;

  /** The index of a view in the high half, and a row of it in the low half. */
  private long[] locations = LongArrays.EMPTY_ARRAY;

  private long[] ids = LongArrays.EMPTY_ARRAY;

  /** After {@link #sort}: the indexes of the other arrays, nearest first. */
  private int[] order = IntArrays.EMPTY_ARRAY;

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
    int capacity = 2 * (rank + BATCH_SIZE) + RankKernels.PADDING_COUNT;
    if (ids.length < capacity) {
      allocateBuffers(capacity);
    }
    clear();
  }

  private void allocateBuffers(int capacity) {
    estimateBits = new int[capacity];
    locations = new long[capacity];
    ids = new long[capacity];
    order = new int[capacity];
  }

  /** Drops the buffers if they are large. The next use must start with {@link #reset}. */
  void releaseLargeBuffers() {
    if (ids.length > MAX_RETAINED_CAPACITY) {
      allocateBuffers(0);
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

  int getViewIndex(int position) {
    return (int) (locations[order[position]] >>> 32);
  }

  int getRow(int position) {
    return (int) locations[order[position]];
  }

  long getId(int position) {
    return ids[order[position]];
  }

  /**
   * Adds those of {@code rows[from..to)} whose estimate does not place them beyond the limit. Their
   * estimates and ids start at index 0.
   */
  void addRows(
      int viewIndex,
      int[] rows,
      int from,
      int to,
      float[] estimates,
      long[] newIds,
      double squaredRadiusLimit) {
    int maxBits = getMaxEstimateBits(squaredRadiusLimit);
    int count = size;
    for (int index = from; index < to; index++) {
      int bits = Float.floatToRawIntBits(estimates[index - from]);
      estimateBits[count] = bits;
      locations[count] = (long) viewIndex << 32 | rows[index];
      ids[count] = newIds[index - from];
      count += (bits - maxBits - 1) >>> 31;
    }
    size = count;
    if (size >= rank && size - sizeAfterPruning > rank / 8) {
      pruneRows();
    }
  }

  /**
   * Drops the rows beyond the final radius, and orders the others by about their estimates. The
   * next change must be {@link #clear}.
   */
  void sort() {
    pruneRows();
    int indexMask = -1 >>> Integer.numberOfLeadingZeros(size | 1);
    for (int index = 0; index < size; index++) {
      estimateBits[index] = (estimateBits[index] & ~indexMask) | index;
    }
    RankKernels.sortIndexes(estimateBits, size, order);
  }

  /** Updates the radius, and drops the rows beyond it. */
  private void pruneRows() {
    if (size < rank || size == sizeAfterPruning) {
      return;
    }
    float estimate = Float.intBitsToFloat(RankKernels.findNearValue(estimateBits, size, rank));
    squaredRadius = Math.min(squaredRadius, FloatKernels.getUpperBound(estimate, dimension));
    int maxBits = getMaxEstimateBits(squaredRadius);
    int count = 0;
    for (int index = 0; index < size; index++) {
      int bits = estimateBits[index];
      estimateBits[count] = bits;
      locations[count] = locations[index];
      ids[count] = ids[index];
      count += (bits - maxBits - 1) >>> 31;
    }
    size = count;
    sizeAfterPruning = count;
  }

  private int getMaxEstimateBits(double squaredDistance) {
    return Float.floatToRawIntBits(FloatKernels.getMaxEstimate(squaredDistance, dimension));
  }
}
