package dev.coppice.geometry;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Centers with one byte per component, from which one pass bounds all their distances to a vector.
 * Requires the Vector API. Immutable.
 *
 * <p>A center and the vector are both taken relative to an origin, scaled and rounded to integers
 * whose norm in each <em>stage</em> of 64 components is at most 181. By the Cauchy-Schwarz
 * inequality their dot product then fits 16 bits, so it is exact although partial sums wrap around.
 * The triangle inequality adds the measured errors of both roundings. journal/center-codes.md
 * derives the margins.
 */
public final class CenterCodes {
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = FLOATS.length();

  /** The centers whose sums stay in registers together. A pass writes whole tiles. */
  public static final int TILE_SIZE = 2 * SHORTS.length();

  private static final int STAGE_LENGTH = 64;
  private static final float[] ZEROS = new float[STAGE_LENGTH];

  /** Rounding adds at most 4 to the norm of a stage. */
  private static final double MAX_CODE_NORM = 176;

  /** Adding and subtracting this rounds a small float32 to an integer. */
  private static final float ROUNDING_ADDEND = 0x1.8p23f;

  /** Between this length and its inverse, no float32 square overflows or underflows. */
  public static final double MAX_LENGTH = 0x1p50;

  /** Exceeds the float32 rounding of the scaled components, in code units. */
  private static final double SCALING_ERROR = 0x1p-8;

  /** The margin of a squared distance, relative to the sum of the two squared norms. */
  private static final float RELATIVE_MARGIN = 0x1p-17f;

  private static final int ORIGIN_SAMPLE_SIZE = 15;

  /** The codes of one vector. Each thread needs its own. */
  public static final class Scratch {
    /** By stage: the components, padded with zeros. */
    private float[][] stages = {};

    private final float[] rounded = new float[STAGE_LENGTH];

    /** By component: its factor in both halves. */
    private int[] weights = {};

    /** By stage: its initial sum in both halves. */
    private int[] biases = {};

    // The decoded vector is its codes times the scale.
    private float scale;
    private float squaredNorm;
    private float error;
  }

  private final int centerCount;
  private final float[] origin;

  /** The dimension, rounded up to an even number. */
  private final int componentCount;

  /**
   * By tile, then by pair of components, then by center. The low byte has the first code plus 128,
   * and the high byte the second.
   */
  private final short[] words;

  // By center.
  private final float[] scales;
  private final float[] squaredNorms;
  private final float[] errors;

  private final double maxError;

  /** Encodes one or more row-major centers. */
  public CenterCodes(float[] centers, int dimension) {
    centerCount = centers.length / dimension;
    origin = computeMedians(centers, dimension);
    componentCount = dimension + dimension % 2;
    int paddedCount = padCount(centerCount);
    words = new short[paddedCount * componentCount / 2];
    scales = new float[paddedCount];
    squaredNorms = new float[paddedCount];
    errors = new float[paddedCount];
    var scratch = new Scratch();
    double highestError = 0;
    for (int index = 0; index < centerCount; index++) {
      float[] center = Arrays.copyOfRange(centers, index * dimension, (index + 1) * dimension);
      highestError =
          Math.max(
              highestError,
              tryEncodeCenter(center, index, scratch) ? errors[index] : Double.POSITIVE_INFINITY);
    }
    maxError = highestError;
  }

  /** Rounds up to whole tiles. */
  public static int padCount(int centerCount) {
    return (centerCount + TILE_SIZE - 1) & -TILE_SIZE;
  }

  /** Returns the longest distance of a center from its codes; infinite if one is too large. */
  public double getMaxError() {
    return maxError;
  }

  /**
   * Writes a lower bound on the distance from {@code vector} to each center, from {@code offset}
   * on, and overwrites the rest of the last tile. The bounds have a relative margin of 2^-20.
   *
   * @return false, without bounds, if the vector or a center is too far from the origin
   */
  public boolean tryComputeLowerBounds(
      float[] vector, Scratch scratch, float[] bounds, int offset) {
    return tryComputeBounds(vector, -1, scratch, bounds, offset);
  }

  /** Does the same for upper bounds. */
  public boolean tryComputeUpperBounds(
      float[] vector, Scratch scratch, float[] bounds, int offset) {
    return tryComputeBounds(vector, 1, scratch, bounds, offset);
  }

  private boolean tryComputeBounds(
      float[] vector, float sign, Scratch scratch, float[] bounds, int offset) {
    double maxNorm = subtractOrigin(vector, scratch);
    if (!(maxNorm <= MAX_LENGTH && maxError <= MAX_LENGTH)) {
      return false;
    }
    roundComponents(MAX_CODE_NORM / maxNorm, scratch);
    computeWeights(scratch);
    for (int start = 0; start < centerCount; start += TILE_SIZE) {
      computeProducts(start, scratch.weights, scratch.biases, bounds, offset + start);
    }
    convertProducts(sign, scratch, bounds, offset);
    return true;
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

  private boolean tryEncodeCenter(float[] center, int index, Scratch scratch) {
    double maxNorm = subtractOrigin(center, scratch);
    if (!(maxNorm <= MAX_LENGTH)) {
      return false;
    }
    double maxComponent = 0;
    for (float[] stage : scratch.stages) {
      for (float component : stage) {
        maxComponent = Math.max(maxComponent, Math.abs(component));
      }
    }
    roundComponents(Math.min(MAX_CODE_NORM / maxNorm, Byte.MAX_VALUE / maxComponent), scratch);
    // The even and the odd lanes of a sum are widened apart, into consecutive vectors.
    int firstWord =
        (index & -TILE_SIZE) * componentCount / 2
            + (index & SHORTS.length())
            + 2 * (index % LANE_COUNT)
            + index / LANE_COUNT % 2;
    for (int axis = 0; axis < componentCount; axis += 2) {
      float[] stage = scratch.stages[axis / STAGE_LENGTH];
      words[firstWord + axis / 2 * TILE_SIZE] =
          (short) (stage[axis % STAGE_LENGTH] + 128 + 256 * stage[axis % STAGE_LENGTH + 1]);
    }
    scales[index] = scratch.scale;
    squaredNorms[index] = scratch.squaredNorm;
    errors[index] = scratch.error;
    return true;
  }

  /** Fills the stages, and returns the largest of their norms, or at least a tiny length. */
  private double subtractOrigin(float[] vector, Scratch scratch) {
    if (scratch.weights.length != componentCount) {
      scratch.weights = new int[componentCount];
      scratch.biases = new int[Math.ceilDiv(componentCount, STAGE_LENGTH)];
      scratch.stages = new float[scratch.biases.length][STAGE_LENGTH];
    }
    double maxSquaredNorm = 1 / (MAX_LENGTH * MAX_LENGTH);
    for (int from = 0; from < origin.length; from += STAGE_LENGTH) {
      float[] stage = scratch.stages[from / STAGE_LENGTH];
      int length = Math.min(STAGE_LENGTH, origin.length - from);
      for (int index = 0; index < length; index++) {
        stage[index] = vector[from + index] - origin[from + index];
      }
      Arrays.fill(stage, length, STAGE_LENGTH, 0);
      maxSquaredNorm =
          Math.max(maxSquaredNorm, DistanceEstimator.estimateSquaredDistance(stage, ZEROS, 0));
    }
    return Math.sqrt(maxSquaredNorm);
  }

  /** Replaces the components with their codes. */
  private static void roundComponents(double maxFactor, Scratch scratch) {
    float factor = (float) maxFactor;
    float[] rounded = scratch.rounded;
    double squaredNorm = 0;
    double squaredError = 0;
    for (float[] stage : scratch.stages) {
      for (int index = 0; index < STAGE_LENGTH; index++) {
        float scaled = stage[index] * factor;
        stage[index] = scaled;
        rounded[index] = (scaled + ROUNDING_ADDEND) - ROUNDING_ADDEND;
      }
      squaredNorm += DistanceEstimator.estimateSquaredDistance(rounded, ZEROS, 0);
      squaredError += DistanceEstimator.estimateSquaredDistance(rounded, stage, 0);
      System.arraycopy(rounded, 0, stage, 0, STAGE_LENGTH);
    }
    double scale = 1.0 / factor;
    scratch.scale = (float) scale;
    scratch.squaredNorm = (float) (squaredNorm * scale * scale);
    scratch.error = (float) ((Math.sqrt(squaredError) + SCALING_ERROR) * scale);
  }

  /**
   * The first weight of a pair multiplies a whole word, which saves extracting its low byte. The
   * second weight and the bias cancel what the high byte and the offset of 128 add to that.
   */
  private void computeWeights(Scratch scratch) {
    for (int from = 0; from < componentCount; from += STAGE_LENGTH) {
      float[] stage = scratch.stages[from / STAGE_LENGTH];
      int length = Math.min(STAGE_LENGTH, componentCount - from);
      int sum = 0;
      for (int index = 0; index < length; index += 2) {
        // The low 16 bits of these sums are the codes.
        int first = Float.floatToRawIntBits(stage[index] + ROUNDING_ADDEND);
        int second = Float.floatToRawIntBits(stage[index + 1] + ROUNDING_ADDEND);
        scratch.weights[from + index] = duplicateLowHalf(first);
        scratch.weights[from + index + 1] = duplicateLowHalf(second - 256 * first);
        sum += first;
      }
      scratch.biases[from / STAGE_LENGTH] = duplicateLowHalf(-128 * sum);
    }
  }

  private static int duplicateLowHalf(int value) {
    return (value & 0xFFFF) * 0x1_0001;
  }

  /** Writes the dot products of the codes of one tile. */
  private void computeProducts(int start, int[] weights, int[] biases, float[] target, int offset) {
    int word = start * (componentCount / 2);
    IntVector first = IntVector.zero(INTS);
    IntVector second = first;
    IntVector third = first;
    IntVector fourth = first;
    // A helper method that is not inlined would allocate its vectors.
    for (int stage = 0; stage < biases.length; stage++) {
      ShortVector low = IntVector.broadcast(INTS, biases[stage]).reinterpretAsShorts();
      ShortVector high = low;
      int end = Math.min(weights.length, (stage + 1) * STAGE_LENGTH);
      // Not a counted loop: C2 would split that in three, which costs more than it saves here.
      for (int axis = stage * STAGE_LENGTH; (axis ^ end) != 0; axis += 2, word += TILE_SIZE) {
        ShortVector byteWeight = IntVector.broadcast(INTS, weights[axis + 1]).reinterpretAsShorts();
        ShortVector wordWeight = IntVector.broadcast(INTS, weights[axis]).reinterpretAsShorts();
        ShortVector highWords = ShortVector.fromArray(SHORTS, words, word + TILE_SIZE / 2);
        ShortVector lowWords = ShortVector.fromArray(SHORTS, words, word);
        low = lowWords.lanewise(ASHR, 8).mul(byteWeight).add(lowWords.mul(wordWeight)).add(low);
        high = highWords.lanewise(ASHR, 8).mul(byteWeight).add(highWords.mul(wordWeight)).add(high);
      }
      first = low.reinterpretAsInts().lanewise(LSHL, 16).lanewise(ASHR, 16).add(first);
      second = low.reinterpretAsInts().lanewise(ASHR, 16).add(second);
      third = high.reinterpretAsInts().lanewise(LSHL, 16).lanewise(ASHR, 16).add(third);
      fourth = high.reinterpretAsInts().lanewise(ASHR, 16).add(fourth);
    }
    ((FloatVector) first.convert(I2F, 0)).intoArray(target, offset);
    ((FloatVector) second.convert(I2F, 0)).intoArray(target, offset + LANE_COUNT);
    ((FloatVector) third.convert(I2F, 0)).intoArray(target, offset + 2 * LANE_COUNT);
    ((FloatVector) fourth.convert(I2F, 0)).intoArray(target, offset + 3 * LANE_COUNT);
  }

  /** Converts dot products to lower bounds if {@code sign} is -1, and upper bounds if it is 1. */
  private void convertProducts(float sign, Scratch scratch, float[] values, int offset) {
    float productFactor = -2 * scratch.scale;
    float normFactor = 1 + sign * RELATIVE_MARGIN;
    float squaredNorm = scratch.squaredNorm;
    float error = scratch.error;
    for (int index = 0; (index ^ scales.length) != 0; index += LANE_COUNT) {
      // An integer maximum clamps a float32 at 0 in one instruction instead of five.
      FloatVector.fromArray(FLOATS, scales, index)
          .mul(productFactor)
          .mul(FloatVector.fromArray(FLOATS, values, offset + index))
          .add(FloatVector.fromArray(FLOATS, squaredNorms, index).add(squaredNorm).mul(normFactor))
          .reinterpretAsInts()
          .max(0)
          .reinterpretAsFloats()
          .sqrt()
          .add(FloatVector.fromArray(FLOATS, errors, index).add(error).mul(sign))
          .reinterpretAsInts()
          .max(0)
          .reinterpretAsFloats()
          .intoArray(values, offset + index);
    }
  }
}
