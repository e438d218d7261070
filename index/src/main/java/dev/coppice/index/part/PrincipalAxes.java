package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.Arrays;

/**
 * Approximates the leading principal axes by orthogonal iteration on a sample. The cost is linear
 * in the dimension. Inexact axes only cost speed; orthonormality is what the bounds need, and
 * {@link #isOrthonormal} checks it.
 */
final class PrincipalAxes {
  /** The most axes that a part uses. */
  static final int MAX_AXIS_COUNT = 64;

  /** The largest accepted Frobenius norm of {@code axes * transpose(axes) - identity}. */
  static final double MAX_DEFECT = 0x1p-15;

  private static final int ITERATION_COUNT = 3;

  /**
   * A vector that orthogonalization shrinks below this fraction of its square is rounding noise.
   */
  private static final float MIN_REMAINDER = 1e-10f;

  private interface Multiplier {
    void multiplyInPlace(float[] vectors, int offset);
  }

  private PrincipalAxes() {}

  /** Returns row-major axes of centered rows, by roughly descending variance; possibly none. */
  static float[] findAxes(float[] sample, int sampleCount, int dimension, int maxAxisCount) {
    int axisCount =
        Math.min(Math.min(dimension, sampleCount), Math.min(maxAxisCount, MAX_AXIS_COUNT));
    float[] axes = Matrices.sampleRows(sample, sampleCount, dimension, axisCount, 0);
    axisCount = orthonormalize(axes, axisCount, dimension);
    Multiplier scatter = createScatterMultiplier(sample, sampleCount, dimension, axisCount);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      for (int offset = 0; offset < axisCount * dimension; offset += dimension) {
        scatter.multiplyInPlace(axes, offset);
      }
      axisCount = orthonormalize(axes, axisCount, dimension);
    }
    return Arrays.copyOf(axes, axisCount * dimension);
  }

  /** Forms the scatter matrix if that takes fewer operations than applying the sample twice. */
  private static Multiplier createScatterMultiplier(
      float[] sample, int sampleCount, int dimension, int axisCount) {
    float[] columns = Matrices.transpose(sample, sampleCount, dimension);
    int paddedCount = Matrices.padColumnCount(sampleCount);
    float[] scratch = new float[Math.max(paddedCount, dimension)];
    if (dimension > ITERATION_COUNT * axisCount) {
      return (vectors, offset) -> {
        FloatKernels.combineRows(columns, dimension, paddedCount, vectors, offset, scratch, 0);
        FloatKernels.combineRows(sample, sampleCount, dimension, scratch, 0, vectors, offset);
      };
    }
    float[] scatter = new float[dimension * dimension];
    for (int row = 0; row < dimension; row++) {
      FloatKernels.combineRows(
          sample, sampleCount, dimension, columns, row * paddedCount, scatter, row * dimension);
    }
    return (vectors, offset) -> {
      System.arraycopy(vectors, offset, scratch, 0, dimension);
      FloatKernels.combineRows(scatter, dimension, dimension, scratch, 0, vectors, offset);
    };
  }

  /** Applies Gram-Schmidt twice to each row, drops dependent rows and returns the number left. */
  private static int orthonormalize(float[] axes, int axisCount, int dimension) {
    float[] axis = new float[dimension];
    float[] overlaps = new float[axisCount];
    float[] projection = new float[dimension];
    int count = 0;
    for (int candidate = 0; candidate < axisCount; candidate++) {
      System.arraycopy(axes, candidate * dimension, axis, 0, dimension);
      float initialSquaredNorm = Matrices.computeSquaredNorm(axis, 0, dimension);
      for (int pass = 0; pass < 2; pass++) {
        for (int other = 0; other < count; other++) {
          overlaps[other] = FloatKernels.computeDot(axes, other * dimension, axis, 0, dimension);
        }
        FloatKernels.combineRows(axes, count, dimension, overlaps, 0, projection, 0);
        for (int column = 0; column < dimension; column++) {
          axis[column] -= projection[column];
        }
      }
      float squaredNorm = Matrices.computeSquaredNorm(axis, 0, dimension);
      if (squaredNorm > Math.max(MIN_REMAINDER * initialSquaredNorm, 1e-30f)) {
        float factor = (float) (1 / Math.sqrt(squaredNorm));
        for (int column = 0; column < dimension; column++) {
          axes[count * dimension + column] = axis[column] * factor;
        }
        count++;
      }
    }
    return count;
  }

  /** Returns whether the rows are orthonormal to within {@link #MAX_DEFECT}, in float64. */
  static boolean isOrthonormal(float[] axes, int dimension) {
    double squaredDefect = 0;
    for (int first = 0; first < axes.length; first += dimension) {
      for (int second = 0; second <= first; second += dimension) {
        double defect = first == second ? -1 : 0;
        for (int column = 0; column < dimension; column++) {
          defect += (double) axes[first + column] * axes[second + column];
        }
        squaredDefect += 2 * defect * defect;
      }
    }
    return squaredDefect <= MAX_DEFECT * MAX_DEFECT;
  }
}
