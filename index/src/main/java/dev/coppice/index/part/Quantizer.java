package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.ScoreKernels;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the features of one part into blocks of words. It works one feature at a time, so that
 * its loops run over rows, where the compiler vectorizes them without changing any result.
 */
final class Quantizer {
  /** By field width: the half range in standard deviations that is best for a normal feature. */
  private static final float[] CLIP_DEVIATIONS = {0, 0, 0, 0, 2.55f, 3.0f, 3.4f, 0, 4.5f};

  /**
   * The smallest step, relative to the largest norm. It keeps the norm of a row's codes at most
   * 512, which bounds the effect of rounding the query's weights.
   */
  private static final double MIN_RELATIVE_STEP = 1.0 / 256;

  /** Adding this rounds a small float32 to an integer, which the low bits then hold. */
  private static final float ROUNDING_BIAS = 0x1.8p23f;

  private final FeatureTable table;
  private final float[][] columns;
  private final List<CodeLayout> layouts;
  private final int rowCount;
  private final double roundoff;
  private final short[] words;
  private int wordOffset;

  // By row. The decoded norms cover all stages so far; the others cover the current stage or word.
  private final float[] squaredDecodedNorms;
  private final float[] squaredErrors;
  private final float[] squaredLevelNorms;
  private final float[] levels;
  private final int[] rowWords;

  /** Prepares to encode {@code columns}, the features of {@code table} in their stored order. */
  Quantizer(FeatureTable table, float[][] columns, List<CodeLayout> layouts) {
    this.table = table;
    this.columns = columns;
    this.layouts = layouts;
    rowCount = table.rowCount();
    roundoff = FloatKernels.getRelativeError(table.featureCount());
    int paddedRowCount = ScoreKernels.getBlockCount(rowCount) * BLOCK_SIZE;
    int wordCount = 0;
    for (CodeLayout layout : layouts) {
      wordCount += layout.getWordCount();
    }
    words = new short[paddedRowCount * wordCount];
    squaredDecodedNorms = new float[rowCount];
    squaredErrors = new float[rowCount];
    squaredLevelNorms = new float[rowCount];
    levels = new float[rowCount];
    rowWords = new int[paddedRowCount];
  }

  /** Returns the words that {@link #encodeRows} wrote, stage after stage. */
  short[] getWords() {
    return words;
  }

  /** Encodes all stages. */
  Codebook encodeRows() {
    float[] squaredNorms = new float[rowCount];
    float[][] stageSquaredNorms = new float[layouts.size()][rowCount];
    double[] normBases = new double[layouts.size()];
    double normBaseSum = 0;
    for (int stage = 0; stage < layouts.size(); stage++) {
      for (int feature : layouts.get(stage).features()) {
        addSquares(columns[feature], 1, stageSquaredNorms[stage]);
        addSquares(columns[feature], 1, squaredNorms);
      }
      normBases[stage] =
          Matrices.findMinimum(stageSquaredNorms[stage], 0, rowCount) * (1 - roundoff);
      normBaseSum += normBases[stage];
    }
    // The floor of 1 covers underflow, and parts whose features are all nearly zero.
    double maxNorm = Math.max(1, findMaxNorm(squaredNorms));
    double normStep = (maxNorm * maxNorm - normBaseSum) / CodeLayout.MAX_NORM_CODE;
    var stages = new CodeStage[layouts.size()];
    for (int stage = 0; stage < stages.length; stage++) {
      stages[stage] = encodeFeatures(layouts.get(stage), normBases[stage], maxNorm);
      encodeNormsAndErrors(stages[stage], stageSquaredNorms[stage], normStep, maxNorm);
      wordOffset += rowWords.length * layouts.get(stage).getWordCount();
    }
    return new Codebook(stages, normStep, findMaxNorm(squaredDecodedNorms));
  }

  private CodeStage encodeFeatures(CodeLayout layout, double normBase, double maxNorm) {
    int[] features = layout.features();
    float[] steps = new float[features.length];
    int[] zeroCodes = new int[features.length];
    Arrays.fill(squaredErrors, 0);
    Arrays.fill(squaredLevelNorms, 0);
    int field = 0;
    for (int word = 1; word < layout.getWordCount(); word++) {
      int shift = 0;
      for (int bits : layout.getFieldBits(word)) {
        if (field < features.length) {
          int feature = features[field];
          int maxCode = (1 << bits) - 1;
          float limit = CLIP_DEVIATIONS[bits] * (float) Math.sqrt(table.meanSquares()[feature]);
          float low = Math.clamp(table.minima()[feature], -limit, 0);
          float high = Math.clamp(table.maxima()[feature], 0, limit);
          float step = Math.max((float) (MIN_RELATIVE_STEP * maxNorm), (high - low) / maxCode);
          int zeroCode = Math.clamp(Math.round((maxCode - (low + high) / step) / 2), 0, maxCode);
          computeLevels(columns[feature], step, (float) -zeroCode, (float) (maxCode - zeroCode));
          addSquaredErrors(columns[feature], step);
          addSquares(levels, 1, squaredLevelNorms);
          addSquares(levels, step, squaredDecodedNorms);
          packLevels(zeroCode, shift);
          steps[field] = step;
          zeroCodes[field++] = zeroCode;
          shift += bits;
        }
      }
      storeWord(layout, word);
    }
    double maxError = boundError(Matrices.findMaximum(squaredErrors, 0, rowCount), maxNorm);
    return new CodeStage(
        layout,
        steps,
        zeroCodes,
        normBase,
        maxError / (CodeLayout.MAX_ERROR_CODE - 0.01),
        findMaxNorm(squaredLevelNorms),
        computeMeanError());
  }

  private void encodeNormsAndErrors(
      CodeStage stage, float[] squaredNorms, double normStep, double maxNorm) {
    for (int row = 0; row < rowCount; row++) {
      int normCode =
          (int) ((squaredNorms[row] * (1 - roundoff) - stage.minSquaredNorm()) / normStep);
      int errorCode = (int) (boundError(squaredErrors[row], maxNorm) / stage.errorStep()) + 1;
      rowWords[row] = normCode | errorCode << CodeLayout.NORM_BITS;
    }
    storeWord(stage.layout(), 0);
  }

  private double boundError(float squaredError, double maxNorm) {
    return Math.sqrt(squaredError * (1 + roundoff)) + 4 * FloatKernels.UNIT_ROUNDOFF * maxNorm;
  }

  private double findMaxNorm(float[] squaredNorms) {
    return Math.sqrt(Matrices.findMaximum(squaredNorms, 0, rowCount) * (1 + roundoff));
  }

  private double computeMeanError() {
    double sum = 0;
    for (float squaredError : squaredErrors) {
      sum += Math.sqrt(squaredError);
    }
    return sum / rowCount;
  }

  private void computeLevels(float[] column, float step, float minLevel, float maxLevel) {
    float inverseStep = 1 / step;
    for (int row = 0; row < levels.length; row++) {
      float level = column[row] * inverseStep + ROUNDING_BIAS - ROUNDING_BIAS;
      levels[row] = Math.min(Math.max(level, minLevel), maxLevel);
    }
  }

  private void addSquaredErrors(float[] column, float step) {
    for (int row = 0; row < levels.length; row++) {
      float error = column[row] - levels[row] * step;
      squaredErrors[row] += error * error;
    }
  }

  private static void addSquares(float[] values, float factor, float[] sums) {
    for (int row = 0; row < sums.length; row++) {
      float value = values[row] * factor;
      sums[row] += value * value;
    }
  }

  private void packLevels(int zeroCode, int shift) {
    float bias = ROUNDING_BIAS + (float) zeroCode;
    for (int row = 0; row < levels.length; row++) {
      rowWords[row] |= (Float.floatToRawIntBits(levels[row] + bias) & 0xFF) << shift;
    }
  }

  /** Moves {@code rowWords} to one word of the current stage. */
  private void storeWord(CodeLayout layout, int word) {
    int blockStride = layout.getWordCount() * BLOCK_SIZE;
    int start = wordOffset + word * BLOCK_SIZE;
    for (int row = 0; row < rowWords.length; row++) {
      words[start + row / BLOCK_SIZE * blockStride + row % BLOCK_SIZE] = (short) rowWords[row];
    }
    Arrays.fill(rowWords, 0);
  }
}
