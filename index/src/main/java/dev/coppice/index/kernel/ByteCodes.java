package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;

import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One byte per component for any number of rows. The codes need no training and no weights, so they
 * filter buffered rows, outliers and centroids. Immutable.
 *
 * <p>The components are ordered by descending variance, and divided into stages of eight. A block
 * of rows is dropped after any stage, so a distant row costs about eight bytes.
 *
 * <p>A word holds four components of one row. The code of its component {@code j} is the integer
 * {@code word << 8 * j}, of which the lower bytes are a known fraction.
 */
public final class ByteCodes {
  /** The number of rows in a block. */
  public static final int BLOCK_SIZE = 16;

  static final int STAGE_COMPONENT_COUNT = 2 * Integer.BYTES;
  static final int BLOCK_WORD_COUNT = 2 * BLOCK_SIZE;
  private static final int HEADER_WORD_COUNT = 2 * STAGE_COMPONENT_COUNT;

  private static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_PREFERRED.length() > BLOCK_SIZE
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
  private static final int LANES = FLOATS.length();

  /** The value of one unit in the top byte of a code. */
  private static final int STEP = 1 << 24;

  /** Leaves room in the top byte for the fraction. */
  private static final double MAX_CODE = 126.0 * STEP;

  /** Half a step, and the float32 rounding of the code and of the scaled query. */
  private static final double MAX_COMPONENT_ERROR = STEP / 2.0 + 0x1p11;

  /** Within this magnitude and its inverse, neither the scale nor a difference overflows. */
  private static final float MAX_MAGNITUDE = 0x1p60f;

  /** The buffers of one thread. */
  public static final class Scratch {
    /** The scaled components of the query for one stage, and then the limit. */
    final float[] operands = new float[STAGE_COMPONENT_COUNT + 1];

    int[] blocks = IntArrays.EMPTY_ARRAY;
    float[] estimates = FloatArrays.EMPTY_ARRAY;

    private long[] candidates = LongArrays.EMPTY_ARRAY;

    /**
     * Returns the result of {@link #findCandidates}: each row in the low half, and its score in the
     * high half. Nearer rows tend to have lower scores. The caller may modify the array.
     */
    public long[] getCandidates() {
      return candidates;
    }

    void ensureCapacity(int blockCount) {
      if (blocks.length < blockCount) {
        blocks = new int[2 * blockCount];
        estimates = new float[blocks.length * BLOCK_SIZE];
        candidates = new long[estimates.length];
      }
    }
  }

  private final int rowCount;
  private final int dimension;

  /**
   * Each stage has the index and the center of each of its components, and then its blocks. A block
   * has the first word of each row, and then the second.
   */
  private final int[] words;

  /**
   * Code units per unit of a component, or 0 if every row is a candidate: the rows are too large to
   * encode, or the processor lacks an instruction of the kernel.
   */
  private final float scale;

  private final double maxCodeError;

  /** Encodes one or more row-major vectors. Copies of the last one fill its block. */
  public ByteCodes(float[] vectors, int dimension) {
    this.dimension = dimension;
    rowCount = vectors.length / dimension;
    maxCodeError = Math.sqrt(dimension) * MAX_COMPONENT_ERROR;
    float[] first = Arrays.copyOf(vectors, dimension);
    float[] minima = first.clone();
    float[] maxima = first.clone();
    float[] sums = new float[dimension];
    float[] squareSums = new float[dimension];
    float[] vector = new float[dimension];
    for (int offset = 0; offset < vectors.length; offset += dimension) {
      System.arraycopy(vectors, offset, vector, 0, dimension);
      for (int index = 0; index < dimension; index++) {
        minima[index] = Math.min(minima[index], vector[index]);
        maxima[index] = Math.max(maxima[index], vector[index]);
        float difference = vector[index] - first[index];
        sums[index] += difference;
        squareSums[index] += difference * difference;
      }
    }
    float[] center = new float[dimension];
    long[] order = new long[dimension];
    double maxDeviation = 1 / MAX_MAGNITUDE;
    float magnitude = 0;
    for (int index = 0; index < dimension; index++) {
      center[index] = minima[index] / 2 + maxima[index] / 2;
      double middle = center[index];
      maxDeviation =
          Math.max(maxDeviation, Math.max(maxima[index] - middle, middle - minima[index]));
      magnitude = Math.max(magnitude, Math.max(maxima[index], -minima[index]));
      // The order affects only speed, so overflow does no harm.
      float spread = squareSums[index] - sums[index] * sums[index] / rowCount;
      order[index] = (long) ~Float.floatToIntBits(spread) << 32 | index;
    }
    Arrays.sort(order);
    scale =
        magnitude > MAX_MAGNITUDE || !FloatKernels.HAS_FUSED_MULTIPLY_ADD
            ? 0
            : (float) (MAX_CODE / maxDeviation);
    words = new int[Math.ceilDiv(dimension, STAGE_COMPONENT_COUNT) * getStageWordCount()];
    for (int field = dimension - 1; field >= 0; field--) {
      encodeComponent(vectors, field, (int) order[field], center[(int) order[field]]);
    }
  }

  /** Requires that the later fields of the same words are encoded. */
  private void encodeComponent(float[] vectors, int field, int index, float center) {
    int header = field / STAGE_COMPONENT_COUNT * getStageWordCount();
    int position = field % STAGE_COMPONENT_COUNT;
    words[header + 2 * position] = index;
    words[header + 2 * position + 1] = Float.floatToRawIntBits(center);
    int firstWord = header + HEADER_WORD_COUNT + position / Integer.BYTES * BLOCK_SIZE;
    int shift = Byte.SIZE * (position % Integer.BYTES);
    for (int row = 0; row < getBlockCount() * BLOCK_SIZE; row++) {
      int offset = firstWord + (row & -BLOCK_SIZE) + row;
      float component = vectors[Math.min(row, rowCount - 1) * dimension + index];
      int code = (int) (((double) component - center) * scale);
      words[offset] |= ((code - (words[offset] << shift) + STEP / 2) & -STEP) >>> shift;
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  private int getBlockCount() {
    return (rowCount + BLOCK_SIZE - 1) / BLOCK_SIZE;
  }

  private int getStageWordCount() {
    return HEADER_WORD_COUNT + getBlockCount() * BLOCK_WORD_COUNT;
  }

  /**
   * Writes the rows that may lie within the radius to {@link Scratch#getCandidates}, ascending, and
   * returns their number.
   */
  public int findCandidates(float[] query, double squaredRadius, Scratch scratch) {
    int maxScore = getMaxScore(squaredRadius);
    int blockCount = findNearBlocks(query, Float.intBitsToFloat(maxScore), scratch);
    int count = 0;
    for (int position = 0; position < blockCount; position++) {
      int firstRow = scratch.blocks[position] * BLOCK_SIZE;
      for (int row = firstRow; row < Math.min(rowCount, firstRow + BLOCK_SIZE); row++) {
        int score = Float.floatToRawIntBits(scratch.estimates[row]);
        scratch.candidates[count] = (long) score << 32 | row;
        count += (score - maxScore - 1) >>> 31;
      }
    }
    return count;
  }

  /** Returns the highest score of a row within the radius: the bits of a float32 estimate. */
  public int getMaxScore(double squaredRadius) {
    if (scale == 0) {
      return 0;
    }
    double radius = Math.sqrt(squaredRadius) * scale * (1 + 0x1p-20) + maxCodeError;
    return Float.floatToRawIntBits(FloatKernels.getMaxEstimate(radius * radius, dimension));
  }

  /** Returns the most that the codes can add to the distance of a row. It may be infinite. */
  public double getMaxError() {
    return maxCodeError / scale;
  }

  /**
   * Writes a lower bound on the squared distance of each row to {@code target}, from {@code offset}
   * on, and fills the last block. {@link #getMaxError} must be finite.
   */
  public void computeLowerBounds(float[] query, Scratch scratch, float[] target, int offset) {
    int blockCount = findNearBlocks(query, Float.POSITIVE_INFINITY, scratch);
    estimateLowerBounds(
        scratch.estimates,
        blockCount * BLOCK_SIZE,
        (float) (1 - FloatKernels.getRelativeError(dimension) - 0x1p-20),
        (float) (maxCodeError * (1 + 0x1p-20)),
        (float) ((1 - 0x1p-19) / scale),
        target,
        offset);
  }

  /** Converts squared distances in code units to lower bounds in real units. */
  static void estimateLowerBounds(
      float[] estimates,
      int count,
      float factor,
      float codeError,
      float unit,
      float[] target,
      int offset) {
    for (int row = 0; row < count; row += LANES) {
      FloatVector distances =
          FloatVector.fromArray(FLOATS, estimates, row)
              .min(Float.MAX_VALUE)
              .mul(factor)
              .sqrt()
              .sub(codeError)
              .max(0)
              .mul(unit);
      distances.mul(distances).intoArray(target, offset + row);
    }
  }

  /**
   * Finds the blocks with a row whose float32 squared distance in code units is within the limit,
   * and returns their number. It leaves them and those distances in {@code scratch}.
   */
  private int findNearBlocks(float[] query, float maxEstimate, Scratch scratch) {
    int count = getBlockCount();
    scratch.ensureCapacity(count);
    for (int block = 0; block < count; block++) {
      scratch.blocks[block] = block;
    }
    Arrays.fill(scratch.estimates, 0, count * BLOCK_SIZE, 0);
    float[] operands = scratch.operands;
    operands[STAGE_COMPONENT_COUNT] = maxEstimate;
    for (int stage = 0;
        stage * STAGE_COMPONENT_COUNT < dimension && count > 0 && scale != 0;
        stage++) {
      scaleQuery(query, stage, operands);
      count = estimateStage(words, stage * getStageWordCount() + HEADER_WORD_COUNT, count, scratch);
    }
    return count;
  }

  /** Writes the components of one stage in code units. Those past the dimension are 0. */
  private void scaleQuery(float[] query, int stage, float[] target) {
    int header = stage * getStageWordCount();
    int count = dimension - stage * STAGE_COMPONENT_COUNT;
    for (int position = 0; position < STAGE_COMPONENT_COUNT; position++) {
      float center = Float.intBitsToFloat(words[header + 2 * position + 1]);
      target[position] =
          position < count ? (query[words[header + 2 * position]] - center) * scale : 0;
    }
  }

  /** Adds one stage to the estimates of the first blocks, and retains those within the limit. */
  static int estimateStage(int[] words, int stageOffset, int blockCount, Scratch scratch) {
    float[] operands = scratch.operands;
    var component0 = FloatVector.broadcast(FLOATS, operands[0]);
    var component1 = FloatVector.broadcast(FLOATS, operands[1]);
    var component2 = FloatVector.broadcast(FLOATS, operands[2]);
    var component3 = FloatVector.broadcast(FLOATS, operands[3]);
    var component4 = FloatVector.broadcast(FLOATS, operands[4]);
    var component5 = FloatVector.broadcast(FLOATS, operands[5]);
    var component6 = FloatVector.broadcast(FLOATS, operands[6]);
    var component7 = FloatVector.broadcast(FLOATS, operands[7]);
    var limits = FloatVector.broadcast(FLOATS, operands[STAGE_COMPONENT_COUNT]);
    int[] blocks = scratch.blocks;
    float[] estimates = scratch.estimates;
    int count = 0;
    // Not a counted loop: C2 would split that in three, which costs more than it saves here.
    for (int position = 0; (position ^ blockCount) != 0; position++) {
      int block = blocks[position];
      long mask = 0;
      for (int lane = 0; lane < BLOCK_SIZE; lane += LANES) {
        int offset = stageOffset + block * BLOCK_WORD_COUNT + lane;
        IntVector word = IntVector.fromArray(INTS, words, offset);
        FloatVector gap = component0.sub(word.convert(I2F, 0));
        FloatVector first =
            gap.fma(gap, FloatVector.fromArray(FLOATS, estimates, block * BLOCK_SIZE + lane));
        gap = component1.sub(word.lanewise(LSHL, 8).convert(I2F, 0));
        first = gap.fma(gap, first);
        gap = component2.sub(word.lanewise(LSHL, 16).convert(I2F, 0));
        first = gap.fma(gap, first);
        gap = component3.sub(word.lanewise(LSHL, 24).convert(I2F, 0));
        first = gap.fma(gap, first);
        word = IntVector.fromArray(INTS, words, offset + BLOCK_SIZE);
        gap = component4.sub(word.convert(I2F, 0));
        FloatVector second = gap.mul(gap);
        gap = component5.sub(word.lanewise(LSHL, 8).convert(I2F, 0));
        second = gap.fma(gap, second);
        gap = component6.sub(word.lanewise(LSHL, 16).convert(I2F, 0));
        second = gap.fma(gap, second);
        gap = component7.sub(word.lanewise(LSHL, 24).convert(I2F, 0));
        FloatVector sums = gap.fma(gap, second).add(first);
        sums.intoArray(estimates, block * BLOCK_SIZE + lane);
        mask |= sums.compare(LE, limits).toLong();
      }
      blocks[count] = block;
      count += (int) (-mask >>> 63);
    }
    return count;
  }
}
