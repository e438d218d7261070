package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.util.stream.IntStream;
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
  private static final int[] LANE_INDEXES = IntStream.range(0, LANES).toArray();

  /** Covers the float32 rounding of {@link #estimateBounds}. */
  private static final double MARGIN = 0x1p-20;

  /** No sum of this and the offset of a half-space overflows. */
  private static final float MAX_ESTIMATE = 0x1p126f;

  private PartKernels() {}

  /** Rounds up to whole vectors and whole blocks of {@link ByteCodes}. */
  public static int padCount(int count) {
    int unit = Math.max(LANES, ByteCodes.BLOCK_SIZE);
    return (count + unit - 1) & -unit;
  }

  /**
   * Returns the index in {@code [from, to)} of the lowest of the non-negative {@code distances}
   * whose bound is at most {@code maxBound}, or -1. It ignores the low bits of a distance. A bound
   * of {@link Float#NaN} never is. The arrays must extend to a whole number of vectors after {@code
   * from}.
   */
  public static int findNearest(
      float[] distances, float[] bounds, int from, int to, float maxBound) {
    // The bits of a float compare with those of a non-negative one as their values do.
    int maxBits = Float.floatToRawIntBits(maxBound);
    int indexMask = -1 >>> Integer.numberOfLeadingZeros(to | 1);
    IntVector minKeys = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int index = from; index < to; index += LANES) {
      IntVector indexes = IntVector.fromArray(INTS, LANE_INDEXES, 0).add(index);
      IntVector boundBits = FloatVector.fromArray(FLOATS, bounds, index).reinterpretAsInts();
      minKeys =
          FloatVector.fromArray(FLOATS, distances, index)
              .reinterpretAsInts()
              .and(~indexMask)
              .or(indexes)
              .blend(Integer.MAX_VALUE, boundBits.compare(GT, maxBits))
              .blend(Integer.MAX_VALUE, indexes.compare(GE, to))
              .min(minKeys);
    }
    int minKey =
        IntVector.broadcast(INTS, Integer.MAX_VALUE).min(minKeys).reduceLanes(VectorOperators.MIN);
    return minKey == Integer.MAX_VALUE ? -1 : minKey & indexMask;
  }

  /**
   * Writes the indexes of the {@code bounds[0..count)} that are at most {@code maxBound}, and
   * returns their number. The bounds must extend to a whole number of vectors.
   */
  public static int findNearParts(float[] bounds, int count, float maxBound, int[] indexes) {
    var limits = FloatVector.broadcast(FLOATS, maxBound);
    int foundCount = 0;
    for (int first = 0; first < count; first += LANES) {
      long bits = FloatVector.fromArray(FLOATS, bounds, first).compare(LE, limits).toLong();
      for (bits &= -1L >>> -Math.min(LANES, count - first); bits != 0; bits &= bits - 1) {
        indexes[foundCount++] = first + Long.numberOfTrailingZeros(bits);
      }
    }
    return foundCount;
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
   * half-space or empty ball. Rounding adds less than 2^-22 of that distance, and 2^-149.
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
    // If this is infinite, each bound by the pivot is negative.
    float maxPivotDistance =
        (float)
            (FloatKernels.getUpperBound(pivotEstimate, dimension) * (1 + MARGIN)
                + Float.MIN_NORMAL);
    var pivotDistances = FloatVector.broadcast(FLOATS, (float) Math.sqrt(maxPivotDistance));
    for (int part = 0; part < radii.length; part += LANES) {
      FloatVector minDistances =
          FloatVector.fromArray(FLOATS, estimates, offset + part)
              .min(MAX_ESTIMATE)
              .mul(factor)
              .sub(Float.MIN_NORMAL)
              .max(0);
      IntVector words = IntVector.fromArray(INTS, supports, supportOffset + part);
      FloatVector offsets = words.and(HIGH_HALF_MASK).reinterpretAsFloats();
      FloatVector slopes = words.lanewise(LSHL, Short.SIZE).reinterpretAsFloats();
      FloatVector pivotBounds =
          minDistances
              .sub(maxPivotDistance)
              .add(offsets)
              .mul(slopes)
              .blend(offsets.sub(pivotDistances), slopes.compare(LE, 0));
      minDistances
          .sqrt()
          .sub(FloatVector.fromArray(FLOATS, radii, part))
          .max(pivotBounds)
          .intoArray(bounds, offset + part);
    }
  }
}
