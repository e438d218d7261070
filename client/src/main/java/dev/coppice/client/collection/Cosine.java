package dev.coppice.client.collection;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;

/**
 * The cosine metric, as the Euclidean one on unit vectors: for those, half of the squared distance
 * is 1 minus the cosine similarity. That form keeps its precision for near duplicates.
 */
public final class Cosine {
  /** The distance of opposite vectors. */
  public static final double MAX_DISTANCE = 2;

  /** Exceeds the error of the norm that rounding a unit vector to float32 can cause, 2^-24. */
  private static final double UNIT_NORM_TOLERANCE = 0x1.01p-24;

  private Cosine() {}

  /** Returns the unit vector of a query, or throws if it is zero. */
  public static float[] normalizeQuery(float[] vector) {
    float[] unitVector = vector.clone();
    if (!normalizeRow(unitVector, 0, vector.length)) {
      throw createZeroVectorError("vector");
    }
    return unitVector;
  }

  /** Returns the unit vectors of the points, or throws if one is zero. */
  public static float[] normalizePoints(long[] ids, float[] vectors, int dimension) {
    float[] unitVectors = vectors.clone();
    for (int row = 0; row < ids.length; row++) {
      if (!normalizeRow(unitVectors, row * dimension, dimension)) {
        throw createZeroPointError(ids, row);
      }
    }
    return unitVectors;
  }

  /** Throws what {@link #normalizePoints} would, without a copy. */
  public static void checkPoints(long[] ids, float[] vectors, int dimension) {
    for (int row = 0; row < ids.length; row++) {
      int index = row * dimension;
      int endIndex = index + dimension;
      while (index < endIndex && vectors[index] == 0) {
        index++;
      }
      if (index == endIndex) {
        throw createZeroPointError(ids, row);
      }
    }
  }

  /** Returns the cosine distance of two unit vectors, whose rounding could take it past 2. */
  public static double convertSquaredDistance(double squaredDistance) {
    return Math.min(squaredDistance / 2, MAX_DISTANCE);
  }

  /** Returns a Euclidean distance that includes every point within the cosine distance. */
  public static double convertMaxDistance(double maxDistance) {
    if (Double.isInfinite(maxDistance)) {
      return maxDistance;
    }
    return maxDistance >= MAX_DISTANCE ? 2 * MAX_DISTANCE : Math.sqrt(2 * maxDistance);
  }

  /**
   * Returns false for a zero vector. A unit vector stays as it is, so that an export and an import
   * change nothing. The square of every float32 lies well within the range of float64.
   */
  private static boolean normalizeRow(float[] vectors, int offset, int dimension) {
    double squaredNorm = 0;
    for (int index = offset; index < offset + dimension; index++) {
      squaredNorm += (double) vectors[index] * vectors[index];
    }
    double norm = Math.sqrt(squaredNorm);
    if (norm > 0 && Math.abs(norm - 1) > UNIT_NORM_TOLERANCE) {
      for (int index = offset; index < offset + dimension; index++) {
        vectors[index] = (float) (vectors[index] / norm);
      }
    }
    return norm > 0;
  }

  private static CoppiceException createZeroPointError(long[] ids, int row) {
    return createZeroVectorError(
        "point %d (id=%s): vector".formatted(row, Long.toUnsignedString(ids[row])));
  }

  private static CoppiceException createZeroVectorError(String subject) {
    return Limits.createInvalidArgument(
        subject + " is zero, and so has no direction; the collection has metric=cosine");
  }
}
