package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import it.unimi.dsi.fastutil.ints.IntArrays;
import jdk.incubator.vector.IntVector;

/**
 * Ranks non-negative integers by counting, which has no branches to mispredict. The values must be
 * followed by {@link #PADDING_COUNT} elements, which the methods overwrite.
 */
public final class RankKernels {
  public static final int PADDING_COUNT = INTS.length();

  /** Counting takes quadratic time, but up to this many values less than a sort. */
  private static final int MAX_COUNTED_VALUE_COUNT = 256;

  private RankKernels() {}

  /**
   * Returns the {@code rank}-th smallest of {@code values[0..count)}, for a rank from 1 to count.
   */
  public static int findNearValue(int[] values, int count, int rank) {
    IntVector.broadcast(INTS, Integer.MAX_VALUE).intoArray(values, count);
    int end = INTS.loopBound(count + PADDING_COUNT - 1);
    IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int index = 0; (index ^ end) != 0; index += PADDING_COUNT) {
      minima = IntVector.fromArray(INTS, values, index).min(minima);
    }
    int tooLow = IntVector.broadcast(INTS, Integer.MAX_VALUE).min(minima).reduceLanes(MIN) - 1;
    int sufficient = findMaximum(values, end, Integer.MAX_VALUE - 1);
    int selectedCount = count;
    while (selectedCount != rank && sufficient - tooLow > 1) {
      int middle = tooLow + ((sufficient - tooLow) >>> 1);
      int middleCount = countValues(values, end, middle);
      int isTooLow = (middleCount - rank) >> 31;
      tooLow += (middle - tooLow) & isTooLow;
      sufficient += (middle - sufficient) & ~isTooLow;
      selectedCount += (middleCount - selectedCount) & ~isTooLow;
    }
    return findMaximum(values, end, sufficient);
  }

  /** Returns the largest value that is at most {@code limit}. */
  private static int findMaximum(int[] values, int end, int limit) {
    IntVector maxima = IntVector.zero(INTS);
    for (int index = 0; (index ^ end) != 0; index += PADDING_COUNT) {
      IntVector next = IntVector.fromArray(INTS, values, index);
      maxima = next.blend(0, next.compare(GT, limit)).max(maxima);
    }
    return IntVector.zero(INTS).max(maxima).reduceLanes(MAX);
  }

  private static int countValues(int[] values, int end, int limit) {
    int count = 0;
    for (int index = 0; (index ^ end) != 0; index += PADDING_COUNT) {
      count += IntVector.fromArray(INTS, values, index).compare(LE, limit).trueCount();
    }
    return count;
  }

  /** Writes the indexes of the distinct {@code values[0..count)} in the order of those values. */
  public static void sortIndexes(int[] values, int count, int[] order) {
    if (count <= MAX_COUNTED_VALUE_COUNT) {
      findNearOrder(values, count, order);
      return;
    }
    for (int index = 0; index < count; index++) {
      order[index] = index;
    }
    IntArrays.radixSortIndirect(order, values, 0, count, false);
  }

  static void findNearOrder(int[] values, int count, int[] order) {
    IntVector.broadcast(INTS, Integer.MAX_VALUE).intoArray(values, count);
    int end = INTS.loopBound(count + PADDING_COUNT - 1);
    for (int index = 0; index < count; index++) {
      order[countValues(values, end, values[index]) - 1] = index;
    }
  }
}
