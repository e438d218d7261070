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
 * @param axes row-major orthonormal rows; may be empty
 */
public record FeatureMap(float[] centroid, double scale, float[] axes, float meanResidual) {
  int getAxisCount() {
    return axes.length / centroid.length;
  }

  int getFeatureCount() {
    return axes.length == 0 ? centroid.length : getAxisCount() + 1;
  }

  /** Bounds the error of computed features, relative to the norm of the normalized vector. */
  double getRelativeError() {
    int axisCount = getAxisCount();
    double roundoffCount = 4 * (Math.sqrt(axisCount) + 1) * (centroid.length + axisCount + 4);
    return 4 * PrincipalAxes.MAX_DEFECT + roundoffCount * FloatKernels.UNIT_ROUNDOFF;
  }

  /** Writes the normalized {@code vector}. Float64 keeps the difference from overflowing. */
  static void normalize(float[] vector, float[] centroid, double scale, float[] target) {
    for (int column = 0; column < centroid.length; column++) {
      target[column] = (float) (((double) vector[column] - centroid[column]) * scale);
    }
  }

  /** Returns the norm of {@code normalized} less its projection, given its coordinates. */
  static float computeResidual(
      float[] axes, float[] normalized, int dimension, float[] coordinates, float[] scratch) {
    FloatKernels.combineRows(axes, axes.length / dimension, dimension, coordinates, 0, scratch, 0);
    for (int column = 0; column < dimension; column++) {
      scratch[column] -= normalized[column];
    }
    return (float) Math.sqrt(Matrices.computeSquaredNorm(scratch, 0, dimension));
  }

  /** Writes the features of a normalized vector. */
  void computeFeatures(float[] normalized, float[] features, float[] scratch) {
    int dimension = centroid.length;
    int axisCount = getAxisCount();
    if (axisCount == 0) {
      System.arraycopy(normalized, 0, features, 0, dimension);
      return;
    }
    for (int axis = 0; axis < axisCount; axis++) {
      features[axis] = FloatKernels.computeDot(axes, axis * dimension, normalized, 0, dimension);
    }
    features[axisCount] =
        computeResidual(axes, normalized, dimension, features, scratch) - meanResidual;
  }
}
