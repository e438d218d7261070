package dev.coppice.geometry;

import java.util.Arrays;

/**
 * Immutable centers, laid out so that the distances from one vector to all of them are computed in
 * parallel lanes. Each lane adds in dimension order, so the results equal those of {@link Distance}
 * bit for bit.
 */
public final class CenterTable {
  /** Below this count the entry and exit of a vectorized loop cost more than the loop saves. */
  private static final int MIN_COLUMN_LENGTH = 24;

  private final int dimension;
  private final int centerCount;
  private final float[] rows;

  /** One array per dimension, or no arrays for a table shorter than {@link #MIN_COLUMN_LENGTH}. */
  private final float[][] columns;

  /** Keeps a reference to {@code rows}, the centers in row-major order. */
  public CenterTable(int dimension, float[] rows) {
    this.dimension = dimension;
    this.rows = rows;
    centerCount = rows.length / dimension;
    columns = new float[centerCount < MIN_COLUMN_LENGTH ? 0 : dimension][centerCount];
    for (int center = 0; center < centerCount; center++) {
      for (int axis = 0; axis < columns.length; axis++) {
        columns[axis][center] = rows[center * dimension + axis];
      }
    }
  }

  /** Returns the estimator of the distances to these centers. It shares this table's arrays. */
  public DistanceEstimator createEstimator() {
    return new DistanceEstimator(this, rows, columns);
  }

  public int getCenterCount() {
    return centerCount;
  }

  /** Sets {@code result[i]} to the squared distance from {@code vector} to center {@code i}. */
  public void computeSquaredDistances(float[] vector, double[] result) {
    if (columns.length == 0) {
      computeByRow(vector, result);
    } else {
      computeByColumn(vector, result);
    }
  }

  /** Returns the index of the smallest value; a tie goes to the lowest index. */
  public static int findMinimumIndex(double[] values) {
    int minimumIndex = 0;
    double minimum = values[0];
    for (int index = 1; index < values.length; index++) {
      if (values[index] < minimum) {
        minimum = values[index];
        minimumIndex = index;
      }
    }
    return minimumIndex;
  }

  /** Interleaves two centers, which hides the latency of the additions. */
  private void computeByRow(float[] vector, double[] result) {
    int center = 0;
    for (; center + 1 < centerCount; center += 2) {
      int offset = center * dimension;
      double firstSum = 0;
      double secondSum = 0;
      for (int axis = 0; axis < dimension; axis++) {
        double component = vector[axis];
        double first = component - rows[offset + axis];
        double second = component - rows[offset + dimension + axis];
        firstSum += first * first;
        secondSum += second * second;
      }
      result[center] = firstSum;
      result[center + 1] = secondSum;
    }
    if (center < centerCount) {
      result[center] = Distance.computeSquaredDistance(vector, rows, center * dimension);
    }
  }

  private void computeByColumn(float[] vector, double[] result) {
    Arrays.fill(result, 0, centerCount, 0);
    int axis = 0;
    for (; axis + 1 < dimension; axis += 2) {
      addTwoAxes(vector[axis], columns[axis], vector[axis + 1], columns[axis + 1], result);
    }
    if (axis < dimension) {
      addAxis(vector[axis], columns[axis], result);
    }
  }

  private static void addTwoAxes(
      double first, float[] firstColumn, double second, float[] secondColumn, double[] sums) {
    for (int index = 0; index < firstColumn.length; index++) {
      double firstDifference = first - firstColumn[index];
      double secondDifference = second - secondColumn[index];
      sums[index] =
          sums[index] + firstDifference * firstDifference + secondDifference * secondDifference;
    }
  }

  private static void addAxis(double component, float[] column, double[] sums) {
    for (int index = 0; index < column.length; index++) {
      double difference = component - column[index];
      sums[index] += difference * difference;
    }
  }
}
