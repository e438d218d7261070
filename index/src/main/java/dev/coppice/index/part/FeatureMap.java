package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;

/**
 * Maps a vector to the features that a part encodes. The map multiplies no distance by more than
 * {@code scale}, so a lower bound between features is a lower bound between vectors.
 *
 * <p>A vector is first normalized to {@code (vector - centroid) * scale}. Without axes, those are
 * the features. With axes, the features are the coordinates on the axes and then the norm of what
 * the axes leave out, less {@code meanResidual}.
 *
 * @param scale a power of two that brings the largest normalized component of the part to [1, 2)
 * @param axisColumns a row-major matrix whose first {@code axisCount} columns are orthonormal
 */
public record FeatureMap(
    float[] centroid, double scale, int axisCount, float[] axisColumns, float meanResidual) {
  /** Creates a map from row-major orthonormal {@code axes}, which may be empty. */
  public static FeatureMap create(
      float[] centroid, double scale, float[] axes, float meanResidual) {
    if (centroid.length == 0 || axes.length % centroid.length != 0) {
      throw new IllegalArgumentException(
          "axes.length=%d is not a multiple of centroid.length=%d"
              .formatted(axes.length, centroid.length));
    }
    int axisCount = axes.length / centroid.length;
    float[] columns = Matrices.transpose(axes, axisCount, centroid.length);
    return new FeatureMap(centroid, scale, axisCount, columns, meanResidual);
  }

  /** Returns the {@code axes} argument of {@link #create}. */
  public float[] copyAxes() {
    int dimension = centroid.length;
    int stride = Matrices.padColumnCount(axisCount);
    float[] axes = new float[axisCount * dimension];
    for (int index = 0; index < axes.length; index++) {
      axes[index] = axisColumns[index % dimension * stride + index / dimension];
    }
    return axes;
  }

  public int getFeatureCount() {
    return axisCount == 0 ? centroid.length : axisCount + 1;
  }

  /** Bounds the error of computed features, relative to the norm of the normalized vector. */
  public double getRelativeError() {
    double roundoffCount = 4 * (Math.sqrt(axisCount) + 1) * (centroid.length + axisCount + 4);
    return 4 * PrincipalAxes.MAX_DEFECT + roundoffCount * FloatKernels.UNIT_ROUNDOFF;
  }

  /** Writes the normalized {@code vector}. Float64 keeps the difference from overflowing. */
  public static void normalize(float[] vector, float[] centroid, double scale, float[] target) {
    for (int column = 0; column < centroid.length; column++) {
      target[column] = (float) (((double) vector[column] - centroid[column]) * scale);
    }
  }

  /**
   * Writes the features of a normalized query, and returns a bound on the error that it adds by
   * taking the residual from a difference of squares. That avoids a second pass over the axes.
   */
  public double computeQueryFeatures(float[] normalized, float squaredNorm, float[] features) {
    if (axisCount == 0) {
      System.arraycopy(normalized, 0, features, 0, centroid.length);
      return 0;
    }
    FloatKernels.combineRows(
        axisColumns,
        centroid.length,
        Matrices.padColumnCount(axisCount),
        normalized,
        0,
        features,
        0);
    double squaredResidual = squaredNorm;
    for (int axis = 0; axis < axisCount; axis++) {
      squaredResidual -= (double) features[axis] * features[axis];
    }
    double squaredError = getRelativeError() * squaredNorm + Float.MIN_NORMAL;
    double residual = Math.sqrt(Math.max(0, squaredResidual));
    features[axisCount] = (float) (residual - meanResidual);
    return squaredError / Math.max(residual, Math.sqrt(squaredError));
  }
}
