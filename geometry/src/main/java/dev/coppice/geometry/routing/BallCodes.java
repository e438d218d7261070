package dev.coppice.geometry.routing;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.NE;

import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.VectorRowKernel;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A block of balls with one byte per component of their centers. One pass over the codes bounds the
 * distance from a query to the vectors of every ball, by its sphere and by its bisector with one
 * pivot. Requires {@link DistanceEstimator#IS_VECTORIZED}. Not thread-safe.
 *
 * <p>All float32 values are relative to an origin among the centers, in units of the largest
 * deviation from it, or of the first radius. A ball stores how far its decoded center is from the
 * true one, so the bounds hold whatever the codes are.
 *
 * <p>Let u be 2^-24, d the dimension, and N the sum of the squared norms of the query and a decoded
 * center. The rounding errors of a squared distance add up to less than (2 d + 15) u N, and the
 * kernel allows (4 d + 64) u N. The rest covers the root and the differences that follow.
 */
final class BallCodes {
  private static final VectorSpecies<Float> FLOATS = VectorRowKernel.SPECIES;
  private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
  private static final int LANE_COUNT = FLOATS.length();

  /** The balls whose sums stay in registers together. */
  private static final int TILE_SIZE = 2 * LANE_COUNT;

  /** The value of one unit in the top byte of a code. */
  private static final int STEP = 1 << 24;

  /** Leaves room in the top byte for the lower ones. */
  private static final double MAX_CODE = 126.0 * STEP;

  /** No sum of squares of values up to this overflows. */
  private static final double MAX_LENGTH = 0x1p50;

  /** Exceeds the effect of all underflows on a distance. */
  private static final double MIN_LENGTH = 0x1p-50;

  // These exceed the rounding of a value and of the few operations on it.
  private static final float UP = 1 + 0x1p-20f;
  private static final float DOWN = 1 - 0x1p-20f;

  private static final int ORIGIN_SAMPLE_SIZE = 15;

  /** The buffers of one pass, which all blocks share. */
  static final class Scratch {
    /** Padded with zeros to whole words. */
    private final float[] query;

    private final float[] pivot;
    private final float[] pivotCenter;

    // By ball: first the dot products with the query and the pivot, and then the bounds.
    private final float[] distances = new float[BallChain.BLOCK_SIZE];
    private final float[] bounds = new float[BallChain.BLOCK_SIZE];

    /** One bit for each ball whose bound is within the radius. */
    private final long[] masks = new long[BallChain.BLOCK_SIZE / Long.SIZE];

    Scratch(int dimension) {
      query = new float[Math.ceilDiv(dimension, Integer.BYTES) * Integer.BYTES];
      pivot = new float[query.length];
      pivotCenter = new float[dimension];
    }
  }

  private final int firstBall;
  private final int rowWordCount;
  private final int ballCount;
  private final float[] origin;
  private final double unit;

  /** The rounding error of a squared distance, relative to the sum of the two squared norms. */
  private final float relativeError;

  /**
   * By tile, then by four components, then by ball. The code of component {@code j} of a word is
   * the integer {@code word << 8 * j}, whose lower bytes are a known fraction.
   */
  private final int[] words;

  // By ball. A decoded center is its codes times its scale.
  private final float[] scales;
  private final float[] squaredNorms;
  private final float[] codeErrors;
  private final float[] radii;
  private final int[] groupStarts;
  private final boolean hasFiniteRadii;

  // The operands of one pass.
  private float querySquaredNorm;
  private float pivotSquaredNorm;
  private float pivotSquaredDistance;
  private float pivotSquaredRadius;
  private float pivotExteriorDistance;
  private int pivotGroupStart;
  private float maxBound;

  /** Encodes the balls from {@code firstBall} on, whose row-major centers are {@code centers}. */
  BallCodes(BallChain chain, int firstBall, float[] centers) {
    int dimension = chain.getDimension();
    this.firstBall = firstBall;
    ballCount = centers.length / dimension;
    relativeError = (dimension + 16) * 0x1p-22f;
    origin = computeMedians(centers, dimension);
    double maxDeviation = Float.MIN_VALUE;
    for (int offset = 0; offset < centers.length; offset += dimension) {
      maxDeviation = Math.max(maxDeviation, computeDeviation(centers, offset));
    }
    // The only center of a block has no deviation, and its queries would be too large for float32.
    unit = Math.max(maxDeviation, Math.min(chain.getRadius(firstBall), Float.MAX_VALUE));
    int paddedCount = Math.ceilDiv(ballCount, TILE_SIZE) * TILE_SIZE;
    rowWordCount = Math.ceilDiv(dimension, Integer.BYTES);
    words = new int[paddedCount * rowWordCount];
    scales = new float[paddedCount];
    squaredNorms = new float[paddedCount];
    codeErrors = new float[paddedCount];
    radii = new float[paddedCount];
    groupStarts = new int[paddedCount];
    double maxRadius = 0;
    for (int index = 0; index < ballCount; index++) {
      encodeCenter(centers, index);
      double radius = chain.getRadius(firstBall + index) / unit;
      maxRadius = Math.max(maxRadius, radius);
      radii[index] = (float) (radius * UP + MIN_LENGTH);
      groupStarts[index] = chain.getGroupStart(firstBall + index);
    }
    hasFiniteRadii = maxRadius <= MAX_LENGTH;
  }

  /** Unlike a mean, the median of a sample does not follow a far outlier. */
  private static float[] computeMedians(float[] centers, int dimension) {
    float[] medians = new float[dimension];
    float[] sample = new float[ORIGIN_SAMPLE_SIZE];
    int count = centers.length / dimension;
    for (int axis = 0; axis < dimension; axis++) {
      for (int index = 0; index < sample.length; index++) {
        sample[index] = centers[index * count / sample.length * dimension + axis];
      }
      Arrays.sort(sample);
      medians[axis] = sample[sample.length / 2];
    }
    return medians;
  }

  private double computeDeviation(float[] centers, int offset) {
    double deviation = 0;
    for (int axis = 0; axis < origin.length; axis++) {
      deviation = Math.max(deviation, Math.abs((double) centers[offset + axis] - origin[axis]));
    }
    return deviation;
  }

  private void encodeCenter(float[] centers, int index) {
    int offset = index * origin.length;
    float scale =
        (float) (Math.max(MIN_LENGTH, computeDeviation(centers, offset) / unit) / MAX_CODE);
    int firstWord = (index - index % TILE_SIZE) * rowWordCount + index % TILE_SIZE;
    double squaredNorm = 0;
    double squaredError = 0;
    // The code of a component includes the later ones of its word, so those come first.
    for (int axis = origin.length - 1; axis >= 0; axis--) {
      int word = firstWord + axis / Integer.BYTES * TILE_SIZE;
      int shift = Byte.SIZE * (axis % Integer.BYTES);
      double component = ((double) centers[offset + axis] - origin[axis]) / unit;
      int code = (int) (component / scale);
      words[word] |= ((code - (words[word] << shift) + STEP / 2) & -STEP) >>> shift;
      double decoded = (double) (float) (words[word] << shift) * scale;
      squaredNorm += decoded * decoded;
      squaredError += (decoded - component) * (decoded - component);
    }
    scales[index] = scale;
    squaredNorms[index] = (float) squaredNorm;
    codeErrors[index] =
        (float) ((Math.sqrt(squaredError) + Math.sqrt(squaredNorm) * 0x1p-40) * UP + MIN_LENGTH);
  }

  /**
   * Adds the balls that may have a vector within {@code radius} of {@code vector} to {@code
   * candidates}, or returns false if the values are too large for float32.
   *
   * @param pivotBall any ball of the chain, or a negative value for none
   */
  boolean tryAddCandidates(
      BallChain chain, float[] vector, double radius, int pivotBall, BallCandidates candidates) {
    Scratch scratch = candidates.getCodeScratch(vector.length);
    querySquaredNorm = convertVector(vector, scratch.query);
    pivotGroupStart = -1;
    if (pivotBall >= 0) {
      setPivot(chain, pivotBall, vector, scratch);
    }
    if (!hasFiniteRadii || !(querySquaredNorm <= MAX_LENGTH * MAX_LENGTH)) {
      return false;
    }
    maxBound = Math.nextUp((float) (radius / unit));
    for (int start = 0; start < ballCount; start += TILE_SIZE) {
      computeProducts(start, scratch);
    }
    // No branch depends on a bound, so that the processor overlaps their roots and divisions.
    Arrays.fill(scratch.masks, 0);
    for (int start = 0; start < ballCount; start += LANE_COUNT) {
      scratch.masks[start / Long.SIZE] |= computeBounds(start, scratch) << (start % Long.SIZE);
    }
    for (int start = 0; start < ballCount; start += Long.SIZE) {
      for (long mask = scratch.masks[start / Long.SIZE]; mask != 0; mask &= mask - 1) {
        int index = start + Long.numberOfTrailingZeros(mask);
        if (index < ballCount) {
          double distance = scratch.distances[index] * unit;
          candidates.addFiltered(
              firstBall + index, distance * distance, scratch.bounds[index] * unit);
        }
      }
    }
    return true;
  }

  private void setPivot(BallChain chain, int ball, float[] vector, Scratch scratch) {
    chain.copyCenter(ball, scratch.pivotCenter);
    pivotSquaredNorm = convertVector(scratch.pivotCenter, scratch.pivot);
    if (pivotSquaredNorm <= MAX_LENGTH * MAX_LENGTH) {
      double distance =
          Math.sqrt(chain.computeUpperBound(chain.estimateSquaredDistance(ball, vector)))
                  / unit
                  * UP
              + MIN_LENGTH;
      double radius = Math.min(chain.getRadius(ball) / unit, MAX_LENGTH) * DOWN;
      pivotGroupStart = chain.getGroupStart(ball);
      pivotSquaredDistance = (float) (distance * distance);
      pivotSquaredRadius = (float) (radius * radius);
      pivotExteriorDistance = (float) (radius - distance);
    }
  }

  /** Writes {@code vector} in the units of this block, and returns its squared norm. */
  private float convertVector(float[] vector, float[] target) {
    double inverseUnit = 1 / unit;
    for (int axis = 0; axis < vector.length; axis++) {
      target[axis] = (float) (((double) vector[axis] - origin[axis]) * inverseUnit);
    }
    return (float)
        (DistanceEstimator.estimateSquaredDistance(vector, origin, 0) * inverseUnit * inverseUnit);
  }

  /** Sets the dot products of the codes of one tile with the query and with the pivot. */
  private void computeProducts(int start, Scratch scratch) {
    float[] query = scratch.query;
    float[] pivot = scratch.pivot;
    int firstWord = start * rowWordCount;
    FloatVector queryLow = FloatVector.zero(FLOATS);
    FloatVector queryHigh = queryLow;
    FloatVector pivotLow = queryLow;
    FloatVector pivotHigh = queryLow;
    FloatVector oddQueryLow = queryLow;
    FloatVector oddQueryHigh = queryLow;
    FloatVector oddPivotLow = queryLow;
    FloatVector oddPivotHigh = queryLow;
    // A helper method that is not inlined would allocate its vectors.
    for (int axis = 0; axis < query.length; axis += Integer.BYTES) {
      int word = firstWord + axis * (TILE_SIZE / Integer.BYTES);
      IntVector lowWords = IntVector.fromArray(INTS, words, word);
      IntVector highWords = IntVector.fromArray(INTS, words, word + LANE_COUNT);

      FloatVector low = (FloatVector) lowWords.convert(I2F, 0);
      FloatVector high = (FloatVector) highWords.convert(I2F, 0);
      FloatVector component = FloatVector.broadcast(FLOATS, query[axis]);
      queryLow = low.fma(component, queryLow);
      queryHigh = high.fma(component, queryHigh);
      component = FloatVector.broadcast(FLOATS, pivot[axis]);
      pivotLow = low.fma(component, pivotLow);
      pivotHigh = high.fma(component, pivotHigh);

      low = (FloatVector) lowWords.lanewise(LSHL, 8).convert(I2F, 0);
      high = (FloatVector) highWords.lanewise(LSHL, 8).convert(I2F, 0);
      component = FloatVector.broadcast(FLOATS, query[axis + 1]);
      oddQueryLow = low.fma(component, oddQueryLow);
      oddQueryHigh = high.fma(component, oddQueryHigh);
      component = FloatVector.broadcast(FLOATS, pivot[axis + 1]);
      oddPivotLow = low.fma(component, oddPivotLow);
      oddPivotHigh = high.fma(component, oddPivotHigh);

      low = (FloatVector) lowWords.lanewise(LSHL, 16).convert(I2F, 0);
      high = (FloatVector) highWords.lanewise(LSHL, 16).convert(I2F, 0);
      component = FloatVector.broadcast(FLOATS, query[axis + 2]);
      queryLow = low.fma(component, queryLow);
      queryHigh = high.fma(component, queryHigh);
      component = FloatVector.broadcast(FLOATS, pivot[axis + 2]);
      pivotLow = low.fma(component, pivotLow);
      pivotHigh = high.fma(component, pivotHigh);

      low = (FloatVector) lowWords.lanewise(LSHL, 24).convert(I2F, 0);
      high = (FloatVector) highWords.lanewise(LSHL, 24).convert(I2F, 0);
      component = FloatVector.broadcast(FLOATS, query[axis + 3]);
      oddQueryLow = low.fma(component, oddQueryLow);
      oddQueryHigh = high.fma(component, oddQueryHigh);
      component = FloatVector.broadcast(FLOATS, pivot[axis + 3]);
      oddPivotLow = low.fma(component, oddPivotLow);
      oddPivotHigh = high.fma(component, oddPivotHigh);
    }
    queryLow.add(oddQueryLow).intoArray(scratch.distances, start);
    queryHigh.add(oddQueryHigh).intoArray(scratch.distances, start + LANE_COUNT);
    pivotLow.add(oddPivotLow).intoArray(scratch.bounds, start);
    pivotHigh.add(oddPivotHigh).intoArray(scratch.bounds, start + LANE_COUNT);
  }

  /**
   * Sets lower bounds on the distances to the centers and to the vectors of the balls from {@code
   * start} on, as {@link BallPivots} computes them. Returns the mask of those within the radius.
   */
  private long computeBounds(int start, Scratch scratch) {
    FloatVector scale = FloatVector.fromArray(FLOATS, scales, start).mul(-2f);
    FloatVector squaredNorm = FloatVector.fromArray(FLOATS, squaredNorms, start);
    FloatVector codeError = FloatVector.fromArray(FLOATS, codeErrors, start);
    FloatVector radius = FloatVector.fromArray(FLOATS, radii, start);
    FloatVector distance =
        FloatVector.fromArray(FLOATS, scratch.distances, start)
            .fma(scale, squaredNorm.add(querySquaredNorm).mul(1 - relativeError))
            .max(0f)
            .sqrt()
            .sub(codeError)
            .max(0f);
    FloatVector separation =
        FloatVector.fromArray(FLOATS, scratch.bounds, start)
            .fma(scale, squaredNorm.add(pivotSquaredNorm).mul(1 + relativeError))
            .abs()
            .sqrt()
            .add(codeError);
    FloatVector factor = FloatVector.broadcast(FLOATS, DOWN / 2).div(separation);
    FloatVector difference = distance.mul(distance).sub(pivotSquaredDistance);
    FloatVector offset = radius.mul(radius).sub(pivotSquaredRadius).max(0f);
    FloatVector bound =
        difference
            .mul(factor)
            .min(pivotExteriorDistance)
            .max(difference.sub(offset).mul(factor))
            .blend(
                0f,
                IntVector.fromArray(INTS, groupStarts, start)
                    .compare(NE, pivotGroupStart)
                    .cast(FLOATS))
            .max(distance.sub(radius));
    distance.intoArray(scratch.distances, start);
    bound.intoArray(scratch.bounds, start);
    return bound.compare(LE, maxBound).toLong();
  }
}
