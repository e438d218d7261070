package dev.coppice.geometry.routing;

import static dev.coppice.geometry.CenterCodes.MAX_LENGTH;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.NE;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.geometry.DistanceEstimator;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A block of balls with {@link CenterCodes}. One pass over those bounds the distance from a query
 * to the vectors of every ball. If that leaves many, a second pass bounds them by their bisectors
 * with one pivot. Requires {@link DistanceEstimator#IS_VECTORIZED}. Not thread-safe.
 */
final class BallCodes {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = FLOATS.length();

  /** Bounding a candidate one at a time costs as much as this many balls in a pass over codes. */
  static final int CANDIDATE_COST = 32;

  /** Exceeds the effect of all underflows on a distance. */
  private static final double MIN_LENGTH = 1 / MAX_LENGTH;

  // These exceed the rounding of a value and of the few operations on it.
  private static final float UP = 1 + 0x1p-20f;
  private static final float DOWN = 1 - 0x1p-20f;

  /** The buffers of one query, which all blocks share. */
  static final class Scratch {
    private final CenterCodes.Scratch codes = new CenterCodes.Scratch();
    private final float[] pivotCenter;

    /** By ball: a lower bound on the distance of its center from the query. */
    private final float[] distances = new float[BallChain.BLOCK_SIZE];

    /** By ball: an upper bound on that from the pivot, and then the bound of its vectors. */
    private final float[] bounds = new float[BallChain.BLOCK_SIZE];

    /** One bit for each ball that may have a vector within the radius. */
    private final long[] masks = new long[BallChain.BLOCK_SIZE / Long.SIZE];

    Scratch(int dimension) {
      pivotCenter = new float[dimension];
    }
  }

  private final int firstBall;
  private final int ballCount;
  private final CenterCodes codes;

  // By ball, padded to whole tiles.
  private final float[] radii;
  private final int[] groupStarts;

  /** Whether the radii are neither too large nor too small for float32. */
  private final boolean hasModerateRadii;

  // The operands of one query.
  private float pivotSquaredDistance;
  private float pivotSquaredRadius;
  private float pivotExteriorDistance;
  private int pivotGroupStart;
  private float maxBound;

  /** A sibling of the pivot whose center is farther than this has no vector within the radius. */
  private float maxSiblingDistance;

  /** Encodes the balls from {@code firstBall} on, whose row-major centers are {@code centers}. */
  BallCodes(BallChain chain, int firstBall, float[] centers) {
    this.firstBall = firstBall;
    ballCount = centers.length / chain.getDimension();
    codes = new CenterCodes(centers, chain.getDimension());
    radii = new float[CenterCodes.padCount(ballCount)];
    groupStarts = new int[radii.length];
    // No comparison with NaN holds, so the padding is never a candidate.
    Arrays.fill(radii, Float.NaN);
    double maxRadius = 0;
    for (int index = 0; index < ballCount; index++) {
      double radius = chain.getRadius(firstBall + index);
      maxRadius = Math.max(maxRadius, radius);
      radii[index] = (float) (radius * UP + MIN_LENGTH);
      groupStarts[index] = chain.getGroupStart(firstBall + index);
    }
    hasModerateRadii =
        maxRadius <= MAX_LENGTH && (maxRadius == 0 || maxRadius > 0x1p10 * MIN_LENGTH);
  }

  /**
   * Adds the balls that may have a vector within {@code radius} of {@code vector} to {@code
   * candidates}, or returns false if the values do not suit float32.
   *
   * @param pivotBall any ball of the chain, or a negative value for none
   */
  boolean tryAddCandidates(
      BallChain chain, float[] vector, double radius, int pivotBall, BallCandidates candidates) {
    Scratch scratch = candidates.getCodeScratch(vector.length);
    if (!hasModerateRadii
        || !codes.tryComputeLowerBounds(vector, scratch.codes, scratch.distances, 0)) {
      return false;
    }
    maxBound = Math.nextUp((float) radius);
    pivotGroupStart = -1;
    if (pivotBall >= 0) {
      setPivot(chain, pivotBall, vector);
    }
    if (CANDIDATE_COST * filterByDistances(scratch) > ballCount && pivotBall >= 0) {
      chain.copyCenter(pivotBall, scratch.pivotCenter);
      if (codes.tryComputeUpperBounds(scratch.pivotCenter, scratch.codes, scratch.bounds, 0)) {
        filterByBisectors(scratch);
      }
    }
    for (int start = 0; start < ballCount; start += Long.SIZE) {
      for (long mask = scratch.masks[start / Long.SIZE]; mask != 0; mask &= mask - 1) {
        int index = start + Long.numberOfTrailingZeros(mask);
        double distance = scratch.distances[index];
        candidates.addFiltered(firstBall + index, distance * distance, scratch.bounds[index]);
      }
    }
    return true;
  }

  private void setPivot(BallChain chain, int ball, float[] vector) {
    double distance =
        Math.sqrt(chain.computeUpperBound(chain.estimateSquaredDistance(ball, vector))) * UP
            + MIN_LENGTH;
    double radius = Math.min(chain.getRadius(ball), MAX_LENGTH) * DOWN;
    pivotGroupStart = chain.getGroupStart(ball);
    pivotSquaredDistance = (float) (distance * distance);
    pivotSquaredRadius = (float) (radius * radius);
    pivotExteriorDistance = (float) (radius - distance);
    // If the query's ball is inside the pivot's, its vectors belong to no farther sibling.
    maxSiblingDistance =
        pivotExteriorDistance > maxBound
            ? (float) ((distance + 2.0 * maxBound) * UP)
            : Float.POSITIVE_INFINITY;
  }

  /** Sets the bounds by the spheres and the masks, and returns the number of candidates. */
  private int filterByDistances(Scratch scratch) {
    Arrays.fill(scratch.masks, 0);
    int count = 0;
    for (int start = 0; (start ^ radii.length) != 0; start += LANE_COUNT) {
      FloatVector distance = FloatVector.fromArray(FLOATS, scratch.distances, start);
      FloatVector bound = distance.sub(FloatVector.fromArray(FLOATS, radii, start));
      bound.intoArray(scratch.bounds, start);
      long mask =
          bound.compare(LE, maxBound).toLong()
              & (distance.compare(LE, maxSiblingDistance).toLong()
                  | ~IntVector.fromArray(INTS, groupStarts, start)
                      .compare(EQ, pivotGroupStart)
                      .toLong());
      scratch.masks[start >>> 6] |= mask << start;
      count += Long.bitCount(mask);
    }
    return count;
  }

  /** Replaces the separations with the bounds of {@link BallPivots}, and narrows the masks. */
  private void filterByBisectors(Scratch scratch) {
    // No branch depends on a bound, so that the processor overlaps their divisions.
    for (int start = 0; (start ^ radii.length) != 0; start += LANE_COUNT) {
      FloatVector distance = FloatVector.fromArray(FLOATS, scratch.distances, start);
      FloatVector radius = FloatVector.fromArray(FLOATS, radii, start);
      FloatVector factor =
          FloatVector.broadcast(FLOATS, DOWN / 2)
              .div(FloatVector.fromArray(FLOATS, scratch.bounds, start));
      FloatVector difference = distance.mul(distance).sub(pivotSquaredDistance);
      // The integer minimum and maximum are faster, and agree unless both values are negative.
      FloatVector offset =
          radius
              .mul(radius)
              .sub(pivotSquaredRadius)
              .reinterpretAsInts()
              .max(0)
              .reinterpretAsFloats();
      FloatVector bound =
          difference
              .mul(factor)
              .reinterpretAsInts()
              .min(Float.floatToRawIntBits(pivotExteriorDistance))
              .max(difference.sub(offset).mul(factor).reinterpretAsInts())
              .blend(0, IntVector.fromArray(INTS, groupStarts, start).compare(NE, pivotGroupStart))
              .max(distance.sub(radius).reinterpretAsInts())
              .max(0)
              .reinterpretAsFloats();
      bound.intoArray(scratch.bounds, start);
      long excluded = ~bound.compare(LE, maxBound).toLong() & ((1L << LANE_COUNT) - 1);
      scratch.masks[start >>> 6] &= ~(excluded << start);
    }
  }
}
