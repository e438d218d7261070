package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.Arrays;

/** Helpers for row-major float32 matrices. */
public final class Matrices {
  private Matrices() {}

  /** Returns the row length of the result of {@link #transpose} for {@code rowCount} rows. */
  public static int padColumnCount(int rowCount) {
    return Math.ceilDiv(rowCount, FloatKernels.COLUMN_ALIGNMENT) * FloatKernels.COLUMN_ALIGNMENT;
  }

  /** Returns the transpose of the first {@code rowCount} rows, padded with zero columns. */
  static float[] transpose(float[] matrix, int rowCount, int columnCount) {
    int stride = padColumnCount(rowCount);
    float[] transposed = new float[columnCount * stride];
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < columnCount; column++) {
        transposed[column * stride + row] = matrix[row * columnCount + column];
      }
    }
    return transposed;
  }

  /** Returns {@code sampleCount} evenly spaced rows; {@code phase} in [0, 1) shifts them. */
  static float[] sampleRows(
      float[] matrix, int rowCount, int columnCount, int sampleCount, double phase) {
    float[] sample = new float[sampleCount * columnCount];
    for (int index = 0; index < sampleCount; index++) {
      int row = (int) ((index + phase) * rowCount / sampleCount);
      System.arraycopy(matrix, row * columnCount, sample, index * columnCount, columnCount);
    }
    return sample;
  }

  /** Subtracts the mean of the rows from each, and returns it. */
  static float[] centerRows(float[] matrix, int columnCount) {
    int rowCount = matrix.length / columnCount;
    float[] mean = new float[columnCount];
    float[] weights = new float[rowCount];
    Arrays.fill(weights, 1f / rowCount);
    FloatKernels.combineRows(matrix, rowCount, columnCount, weights, 0, mean, 0);
    for (int offset = 0; offset < matrix.length; offset += columnCount) {
      for (int column = 0; column < columnCount; column++) {
        matrix[offset + column] -= mean[column];
      }
    }
    return mean;
  }

  /** Returns the mean of the squares of each column. */
  static float[] computeMeanSquares(float[] matrix, int rowCount, int columnCount) {
    float[] means = new float[columnCount];
    float[] values = new float[columnCount];
    float weight = 1f / rowCount;
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(matrix, row * columnCount, values, 0, columnCount);
      for (int column = 0; column < columnCount; column++) {
        means[column] += weight * values[column] * values[column];
      }
    }
    return means;
  }

  /** Returns the float32 squared norm of {@code length} elements. */
  public static float computeSquaredNorm(float[] values, int offset, int length) {
    return FloatKernels.computeDot(values, offset, values, offset, length);
  }

  /** Returns the smallest of {@code values[from..to)}. */
  static float findMinimum(float[] values, int from, int to) {
    float minimum = Float.POSITIVE_INFINITY;
    for (int index = from; index < to; index++) {
      minimum = Math.min(minimum, values[index]);
    }
    return minimum;
  }

  /** Returns the largest of {@code values[from..to)}. */
  static float findMaximum(float[] values, int from, int to) {
    float maximum = Float.NEGATIVE_INFINITY;
    for (int index = from; index < to; index++) {
      maximum = Math.max(maximum, values[index]);
    }
    return maximum;
  }

  /** Returns the sum of the elements. */
  static double computeSum(float[] values) {
    double sum = 0;
    for (float value : values) {
      sum += value;
    }
    return sum;
  }
}
