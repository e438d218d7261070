package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Ranks the parts of a segment for one query. The results only filter and order. */
public final class PartKernels {
  /** A support word holds the high halves of two float32 values. The offset is in these bits. */
  public static final int HIGH_HALF_MASK = 0xFFFF_0000;

  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
  private static final int LANES = FLOATS.length();

  /** Covers the float32 rounding of {@link #estimateBounds}. */
  private static final double MARGIN = 0x1p-20;

  /** No sum of this and the offset of a half-space overflows. */
  private static final float MAX_ESTIMATE = 0x1p126f;

  private PartKernels() {}

  /** Rounds up to whole vectors. */
  public static int padCount(int count) {
    return Math.ceilDiv(count, LANES) * LANES;
  }

  /**
   * Writes the float32 squared distance to each row in {@code [from, to)} of a row-major matrix to
   * {@code estimates[offset + row]}.
   */
  public static void estimateRowDistances(
      float[] query, float[] rows, int from, int to, float[] estimates, int offset) {
    for (int row = from; row < to; row++) {
      int start = row * query.length;
      FloatVector sums = FloatVector.zero(FLOATS);
      int index = 0;
      for (; index <= query.length - LANES; index += LANES) {
        FloatVector difference =
            FloatVector.fromArray(FLOATS, rows, start + index)
                .sub(FloatVector.fromArray(FLOATS, query, index));
        sums = difference.mul(difference).add(sums);
      }
      float sum = sums.reduceLanes(VectorOperators.ADD);
      for (; index < query.length; index++) {
        float difference = rows[start + index] - query[index];
        sum += difference * difference;
      }
      estimates[offset + row] = sum;
    }
  }

  /**
   * Writes, for each part, the larger of its distances from the query by its ball and by its
   * half-space. Rounding adds less than 2^-22 of that distance, and 2^-149.
   *
   * @param estimates from {@code offset} on, the float32 squared distances to the centroids, or
   *     less
   * @param radii padded to whole vectors, like the words of the pivot in {@code supports}
   */
  public static void estimateBounds(
      float[] estimates,
      int offset,
      int dimension,
      float[] radii,
      int[] supports,
      int supportOffset,
      float pivotEstimate,
      float[] bounds) {
    float factor = (float) (1 - FloatKernels.getRelativeError(dimension) - MARGIN);
    // If this is infinite, each half-space bound is negative, because no slope is 0.
    float maxPivotDistance =
        (float)
            (FloatKernels.getUpperBound(pivotEstimate, dimension) * (1 + MARGIN)
                + Float.MIN_NORMAL);
    for (int part = 0; part < radii.length; part += LANES) {
      FloatVector minDistances =
          FloatVector.fromArray(FLOATS, estimates, offset + part)
              .min(MAX_ESTIMATE)
              .mul(factor)
              .sub(Float.MIN_NORMAL)
              .max(0);
      IntVector words = IntVector.fromArray(INTS, supports, supportOffset + part);
      FloatVector halfSpaceBounds =
          minDistances
              .sub(maxPivotDistance)
              .add(words.and(HIGH_HALF_MASK).reinterpretAsFloats())
              .mul(words.lanewise(LSHL, Short.SIZE).reinterpretAsFloats());
      minDistances
          .sqrt()
          .sub(FloatVector.fromArray(FLOATS, radii, part))
          .max(halfSpaceBounds)
          .intoArray(bounds, offset + part);
    }
  }
}
