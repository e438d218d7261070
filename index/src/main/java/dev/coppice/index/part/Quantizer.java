package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.ScoreKernels;

/** Encodes the features of one part into blocks of words. */
final class Quantizer {
  /** By field width: the half range in standard deviations that is best for a normal feature. */
  private static final float[] CLIP_DEVIATIONS = {0, 0, 0, 0, 2.55f, 3.0f, 3.4f, 0, 4.5f};

  /**
   * The smallest step, relative to the largest norm. It keeps the norm of a row's codes at most
   * 512, which bounds the effect of rounding the query's weights.
   */
  private static final double MIN_RELATIVE_STEP = 1.0 / 256;

  /** Adding this and subtracting it again rounds a small float32 to an integer. */
  private static final float ROUNDING_BIAS = 0x1.8p23f;

  private final FeatureTable table;
  private final CodeLayout layout;
  private final int featureCount;
  private final float[] steps;
  private final int[] zeroCodes;
  private final float[] minLevels;
  private final float[] maxLevels;
  private final short[] words;

  Quantizer(FeatureTable table, CodeLayout layout) {
    this.table = table;
    this.layout = layout;
    featureCount = table.featureCount();
    steps = new float[featureCount];
    zeroCodes = new int[featureCount];
    minLevels = new float[featureCount];
    maxLevels = new float[featureCount];
    int blockCount = ScoreKernels.getBlockCount(table.rowCount());
    words = new short[blockCount * layout.getWordCount() * BLOCK_SIZE];
  }

  /** Returns the words that {@link #encodeRows} wrote. */
  short[] getWords() {
    return words;
  }

  /** Encodes the rows of the table in the given order. */
  Codebook encodeRows(int[] order) {
    int rowCount = order.length;
    double roundoff = FloatKernels.getRelativeError(featureCount);
    float[] squaredNorms = new float[rowCount];
    float minSquaredNorm = Float.POSITIVE_INFINITY;
    float maxSquaredNorm = 0;
    for (int row = 0; row < rowCount; row++) {
      squaredNorms[row] =
          Matrices.computeSquaredNorm(table.values(), row * featureCount, featureCount);
      minSquaredNorm = Math.min(minSquaredNorm, squaredNorms[row]);
      maxSquaredNorm = Math.max(maxSquaredNorm, squaredNorms[row]);
    }
    // The floor of 1 covers underflow, and parts whose features are all nearly zero.
    double maxNorm = Math.max(1, Math.sqrt(maxSquaredNorm * (1 + roundoff)));
    chooseSteps((float) (MIN_RELATIVE_STEP * maxNorm));

    float[] features = new float[featureCount];
    float[] levels = new float[featureCount];
    float[] decoded = new float[featureCount];
    double[] errors = new double[rowCount];
    double maxError = 0;
    double errorSum = 0;
    float maxSquaredLevelNorm = 0;
    float maxSquaredDecodedNorm = 0;
    for (int position = 0; position < rowCount; position++) {
      System.arraycopy(table.values(), order[position] * featureCount, features, 0, featureCount);
      quantizeRow(features, levels, decoded);
      packRow(position, levels);
      errors[position] =
          Math.sqrt(Matrices.computeSquaredNorm(features, 0, featureCount) * (1 + roundoff))
              + 4 * FloatKernels.UNIT_ROUNDOFF * maxNorm;
      maxError = Math.max(maxError, errors[position]);
      errorSum += errors[position];
      maxSquaredLevelNorm =
          Math.max(maxSquaredLevelNorm, Matrices.computeSquaredNorm(levels, 0, featureCount));
      maxSquaredDecodedNorm =
          Math.max(maxSquaredDecodedNorm, Matrices.computeSquaredNorm(decoded, 0, featureCount));
    }

    double normBase = minSquaredNorm * (1 - roundoff);
    double normStep = (maxNorm * maxNorm - normBase) / CodeLayout.MAX_NORM_CODE;
    double errorStep = maxError / (CodeLayout.MAX_ERROR_CODE - 0.01);
    for (int position = 0; position < rowCount; position++) {
      int normCode = (int) ((squaredNorms[order[position]] * (1 - roundoff) - normBase) / normStep);
      int errorCode = (int) (errors[position] / errorStep) + 1;
      words[getWordIndex(position)] = (short) (normCode | errorCode << CodeLayout.NORM_BITS);
    }
    return new Codebook(
        layout,
        steps,
        zeroCodes,
        normBase,
        normStep,
        errorStep,
        Math.sqrt(maxSquaredDecodedNorm * (1 + roundoff)),
        Math.sqrt(maxSquaredLevelNorm * (1 + roundoff)),
        errorSum / rowCount);
  }

  private void chooseSteps(float minStep) {
    int field = 0;
    for (int word = 1; word < layout.getWordCount(); word++) {
      for (int bits : layout.getFieldBits(word)) {
        if (field < featureCount) {
          int feature = layout.features()[field++];
          int maxCode = (1 << bits) - 1;
          float limit = CLIP_DEVIATIONS[bits] * (float) Math.sqrt(table.meanSquares()[feature]);
          float low = Math.clamp(table.minima()[feature], -limit, 0);
          float high = Math.clamp(table.maxima()[feature], 0, limit);
          float step = Math.max(minStep, (high - low) / maxCode);
          steps[feature] = step;
          zeroCodes[feature] =
              Math.clamp(Math.round((maxCode - (low + high) / step) / 2), 0, maxCode);
          minLevels[feature] = (float) -zeroCodes[feature];
          maxLevels[feature] = (float) (maxCode - zeroCodes[feature]);
        }
      }
    }
  }

  /** Writes the levels and their decoded values, and leaves the errors in {@code features}. */
  private void quantizeRow(float[] features, float[] levels, float[] decoded) {
    for (int feature = 0; feature < featureCount; feature++) {
      float level = features[feature] / steps[feature] + ROUNDING_BIAS - ROUNDING_BIAS;
      levels[feature] = Math.min(Math.max(level, minLevels[feature]), maxLevels[feature]);
      decoded[feature] = levels[feature] * steps[feature];
      features[feature] -= decoded[feature];
    }
  }

  private void packRow(int position, float[] levels) {
    int wordIndex = getWordIndex(position);
    int field = 0;
    for (int word = 1; word < layout.getWordCount(); word++) {
      int packed = 0;
      int shift = 0;
      for (int bits : layout.getFieldBits(word)) {
        if (field < featureCount) {
          int feature = layout.features()[field++];
          packed |= ((int) levels[feature] + zeroCodes[feature]) << shift;
          shift += bits;
        }
      }
      words[wordIndex + word * BLOCK_SIZE] = (short) packed;
    }
  }

  private int getWordIndex(int position) {
    return position / BLOCK_SIZE * layout.getWordCount() * BLOCK_SIZE + position % BLOCK_SIZE;
  }
}
