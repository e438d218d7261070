package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.Arrays;

/** The hyperplane between the two means that 2-means finds in a sample. */
record Bisector(float[] center, float[] direction, float boundary) {
  /** Half the width of the gap around the hyperplane, in units of {@link #getPosition}. */
  static final float GAP_WIDTH = 0.125f;

  private static final int ATTEMPT_COUNT = 6;
  private static final int ITERATION_COUNT = 5;

  /** Returns the attempt with the emptiest gap. Centers the row-major {@code sample} in place. */
  static Bisector fit(float[] sample, int dimension) {
    float[] center = Matrices.centerRows(sample, dimension);
    Bisector best = runAttempt(sample, center, 0);
    double bestFraction = best.measureGapFraction(sample);
    for (int attempt = 1; attempt < ATTEMPT_COUNT && bestFraction > 0; attempt++) {
      Bisector candidate = runAttempt(sample, center, attempt);
      double fraction = candidate.measureGapFraction(sample);
      if (fraction < bestFraction) {
        best = candidate;
        bestFraction = fraction;
      }
    }
    return best;
  }

  /** Starts normal to row {@code seedRow}: through the center, or for odd rows nearer that row. */
  private static Bisector runAttempt(float[] sample, float[] center, int seedRow) {
    int dimension = center.length;
    int sampleCount = sample.length / dimension;
    float[] weights = new float[sampleCount];
    float[] direction = Arrays.copyOfRange(sample, seedRow * dimension, (seedRow + 1) * dimension);
    float boundary = seedRow % 2 * Matrices.computeSquaredNorm(direction, 0, dimension) / 4;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      int upperCount = 0;
      for (int index = 0; index < sampleCount; index++) {
        float position =
            FloatKernels.computeDot(sample, index * dimension, direction, 0, dimension);
        weights[index] = position > boundary ? 1 : 0;
        upperCount += position > boundary ? 1 : 0;
      }
      // The sample sums to zero, so the sum of the upper side determines both means.
      FloatKernels.combineRows(sample, sampleCount, dimension, weights, 0, direction, 0);
      float upperWeight = 1f / upperCount;
      float lowerWeight = 1f / (sampleCount - upperCount);
      float factor =
          1 / (Matrices.computeSquaredNorm(direction, 0, dimension) * (upperWeight + lowerWeight));
      for (int column = 0; column < dimension; column++) {
        direction[column] *= factor;
      }
      boundary = (upperWeight - lowerWeight) / (2 * (upperWeight + lowerWeight));
    }
    return new Bisector(center, direction, boundary);
  }

  /** Returns the rows in the gap relative to the smaller side; infinite if that side is tiny. */
  private double measureGapFraction(float[] sample) {
    int sampleCount = sample.length / center.length;
    int lowerCount = 0;
    int gapCount = 0;
    for (int offset = 0; offset < sample.length; offset += center.length) {
      float position = getPosition(sample, offset);
      lowerCount += position < 0 ? 1 : 0;
      gapCount += Math.abs(position) < GAP_WIDTH ? 1 : 0;
    }
    int smallerCount = Math.min(lowerCount, sampleCount - lowerCount);
    return smallerCount < sampleCount / 16
        ? Double.POSITIVE_INFINITY
        : (double) gapCount / smallerCount;
  }

  void subtractCenter(float[] vector) {
    for (int column = 0; column < center.length; column++) {
      vector[column] -= center[column];
    }
  }

  /** Returns the position of a centered vector: -0.5 at one mean and 0.5 at the other. */
  float getPosition(float[] vectors, int offset) {
    return FloatKernels.computeDot(vectors, offset, direction, 0, direction.length) - boundary;
  }
}
