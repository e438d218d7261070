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
 * filter buffered rows and outliers. Immutable.
 *
 * <p>A stage has eight consecutive components, and the stages are ordered by descending variance. A
 * block of rows is dropped after any stage, so a distant row costs about eight bytes.
 *
 * <p>A word holds four components of one row. The code of its component {@code j} is the integer
 * {@code word << 8 * j}, of which the lower bytes are a known fraction.
 */
public final class ByteCodes {
  /** The number of rows in a block. */
  public static final int BLOCK_SIZE = 16;

  static final int STAGE_COMPONENT_COUNT = 2 * Integer.BYTES;
  static final int BLOCK_WORD_COUNT = 2 * BLOCK_SIZE;

  /** The first stages of a few blocks. The processor prefetches a longer stage by itself. */
  private static final int LOADED_WORD_COUNT = 20 * BLOCK_SIZE;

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
    /** The query in code units, padded with zeros to whole stages. */
    float[] scaledQuery = FloatArrays.EMPTY_ARRAY;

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
   * The center, the first component of each stage, and then the blocks of each stage. A block has
   * the first word of each row, and then the second.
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
    int stageCount = Math.ceilDiv(dimension, STAGE_COMPONENT_COUNT);
    float[] spreads = new float[stageCount];
    double maxDeviation = 1 / MAX_MAGNITUDE;
    float magnitude = 0;
    for (int index = 0; index < dimension; index++) {
      center[index] = minima[index] / 2 + maxima[index] / 2;
      double middle = center[index];
      maxDeviation =
          Math.max(maxDeviation, Math.max(maxima[index] - middle, middle - minima[index]));
      magnitude = Math.max(magnitude, Math.max(maxima[index], -minima[index]));
      // The order affects only speed, so overflow does no harm.
      spreads[index / STAGE_COMPONENT_COUNT] +=
          squareSums[index] - sums[index] * sums[index] / rowCount;
    }
    long[] order = new long[stageCount];
    Arrays.setAll(order, stage -> (long) ~Float.floatToIntBits(spreads[stage]) << 32 | stage);
    Arrays.sort(order);
    scale =
        magnitude > MAX_MAGNITUDE || !FloatKernels.HAS_FUSED_MULTIPLY_ADD
            ? 0
            : (float) (MAX_CODE / maxDeviation);
    int stageWordCount = getBlockCount() * BLOCK_WORD_COUNT;
    words = new int[dimension + stageCount * (1 + stageWordCount)];
    for (int stage = 0; stage < stageCount; stage++) {
      words[dimension + stage] = (int) order[stage] * STAGE_COMPONENT_COUNT;
    }
    for (int index = 0; index < dimension; index++) {
      words[index] = Float.floatToRawIntBits(center[index]);
    }
    int[] codes = new int[stageCount * STAGE_COMPONENT_COUNT];
    for (int row = 0; row < getBlockCount() * BLOCK_SIZE; row++) {
      System.arraycopy(vectors, Math.min(row, rowCount - 1) * dimension, vector, 0, dimension);
      scaleComponents(vector, center, scale, codes);
      int offset = dimension + stageCount + (row & -BLOCK_SIZE) + row;
      for (int stage = 0; stage < stageCount; stage++, offset += stageWordCount) {
        int from = words[dimension + stage];
        words[offset] = packWord(codes, from);
        words[offset + BLOCK_SIZE] = packWord(codes, from + Integer.BYTES);
      }
    }
  }

  private static void scaleComponents(float[] vector, float[] center, float scale, int[] codes) {
    for (int index = 0; index < vector.length; index++) {
      codes[index] = (int) (((double) vector[index] - center[index]) * scale);
    }
  }

  /** Rounds four codes, the last one first, because it is the fraction of those before it. */
  private static int packWord(int[] codes, int from) {
    int word = (codes[from + 3] + STEP / 2) >>> 24;
    word |= ((codes[from + 2] - (word << 16) + STEP / 2) & -STEP) >>> 16;
    word |= ((codes[from + 1] - (word << 8) + STEP / 2) & -STEP) >>> 8;
    return word | ((codes[from] - word + STEP / 2) & -STEP);
  }

  public int getRowCount() {
    return rowCount;
  }

  private int getBlockCount() {
    return (rowCount + BLOCK_SIZE - 1) / BLOCK_SIZE;
  }

  /** Reads the first cache lines that a scan needs, and returns a meaningless value. */
  public int prefetch() {
    int sum = 0;
    for (int index = Math.min(words.length, LOADED_WORD_COUNT) - 1;
        index >= 0;
        index -= BLOCK_SIZE) {
      sum += words[index];
    }
    return sum;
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
    if (scale == 0) {
      return count;
    }
    scratch.scaledQuery =
        FloatArrays.grow(scratch.scaledQuery, dimension + STAGE_COMPONENT_COUNT, 0);
    estimateScaledQuery(query, words, scale, scratch.scaledQuery);
    int stageCount = (dimension + STAGE_COMPONENT_COUNT - 1) / STAGE_COMPONENT_COUNT;
    int stageWordCount = count * BLOCK_WORD_COUNT;
    for (int stage = 0; stage < stageCount && count > 0; stage++) {
      int offset = dimension + stageCount + stage * stageWordCount;
      count = estimateStage(words, offset, words[dimension + stage], count, maxEstimate, scratch);
    }
    return count;
  }

  /** Writes the query in code units, and zeros to the end of the last stage. */
  static void estimateScaledQuery(float[] query, int[] centerBits, float scale, float[] target) {
    int vectorEnd = FLOATS.loopBound(query.length);
    int index = 0;
    for (; (index ^ vectorEnd) != 0; index += LANES) {
      FloatVector.fromArray(FLOATS, query, index)
          .sub(IntVector.fromArray(INTS, centerBits, index).reinterpretAsFloats())
          .mul(scale)
          .intoArray(target, index);
    }
    for (; index < query.length; index++) {
      target[index] = (query[index] - Float.intBitsToFloat(centerBits[index])) * scale;
    }
    for (; index % STAGE_COMPONENT_COUNT != 0; index++) {
      target[index] = 0;
    }
  }

  /** Adds one stage to the estimates of the first blocks, and retains those within the limit. */
  static int estimateStage(
      int[] words,
      int stageOffset,
      int firstComponent,
      int blockCount,
      float maxEstimate,
      Scratch scratch) {
    float[] query = scratch.scaledQuery;
    var component7 = FloatVector.broadcast(FLOATS, query[firstComponent + 7]);
    var component0 = FloatVector.broadcast(FLOATS, query[firstComponent]);
    var component1 = FloatVector.broadcast(FLOATS, query[firstComponent + 1]);
    var component2 = FloatVector.broadcast(FLOATS, query[firstComponent + 2]);
    var component3 = FloatVector.broadcast(FLOATS, query[firstComponent + 3]);
    var component4 = FloatVector.broadcast(FLOATS, query[firstComponent + 4]);
    var component5 = FloatVector.broadcast(FLOATS, query[firstComponent + 5]);
    var component6 = FloatVector.broadcast(FLOATS, query[firstComponent + 6]);
    var limits = FloatVector.broadcast(FLOATS, maxEstimate);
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
