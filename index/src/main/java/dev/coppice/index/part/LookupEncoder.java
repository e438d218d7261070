package dev.coppice.index.part;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.BLOCK_WORD_COUNT;
import static dev.coppice.index.kernel.LookupKernels.LINE_WORD_COUNT;
import static dev.coppice.index.kernel.LookupKernels.STAGE_FEATURE_COUNT;

import dev.coppice.index.kernel.LookupKernels;
import java.util.Arrays;

/**
 * Builds the {@link LookupCodes} of one part. It works one feature at a time, so that its loops run
 * over rows, where the compiler vectorizes them without changing any result.
 */
final class LookupEncoder {
  private static final int MAX_LEVEL = BLOCK_SIZE - 1;

  /** Keeps the products of a step from being subnormal, which is slow. */
  private static final float MIN_STEP = 0x1p-40f;

  /** The levels cover at most this many standard deviations on each side of the mean. */
  private static final float CLIP_DEVIATIONS = 3;

  /** After adding this to a float32 below 128, its bits hold its integer part above 16 others. */
  private static final float FIXED_POINT_BIAS = 0x1p7f;

  private static final int SPREAD_SAMPLE_COUNT = 128;

  private final FeatureTable table;
  private final float[][] columns;
  private final int rowCount;
  private final int blockCount;
  private final float[] origins;
  private final float[] steps;
  private final byte[] boxes;

  /** By row: the level of the current feature. */
  private final int[] levels;

  /** By feature of a group of four: the levels of four rows in each word. */
  private final int[][] levelWords;

  /** Prepares to encode {@code columns}, the features of {@code table} in their stored order. */
  LookupEncoder(FeatureTable table, float[][] columns) {
    this.table = table;
    this.columns = columns;
    rowCount = table.rowCount();
    blockCount = LookupCodes.getBlockCount(rowCount);
    steps = new float[LookupCodes.getStageCount(table.featureCount()) * STAGE_FEATURE_COUNT];
    boxes = new byte[LookupCodes.getBoxBytes(rowCount)];
    origins = new float[table.featureCount()];
    levels = new int[blockCount * BLOCK_SIZE];
    levelWords = new int[4][blockCount * LINE_WORD_COUNT];
  }

  LookupCodes encodeRows() {
    int stageCount = steps.length / STAGE_FEATURE_COUNT;
    int[][] stages = new int[stageCount][blockCount * BLOCK_WORD_COUNT];
    for (int stage = 0; stage < stageCount; stage++) {
      for (int index = 0; index < STAGE_FEATURE_COUNT; index++) {
        encodeFeature(stage * STAGE_FEATURE_COUNT + index, levelWords[index % 4]);
        if (index % 4 == 3) {
          packLines(stages[stage], index / 4 * 3 * LINE_WORD_COUNT);
        }
      }
    }
    return new LookupCodes(origins, steps, measureBlockSpread(), boxes, stages);
  }

  private void encodeFeature(int feature, int[] words) {
    if (feature >= table.featureCount()) {
      steps[feature] = 1;
      Arrays.fill(words, 0);
      return;
    }
    float limit = CLIP_DEVIATIONS * (float) Math.sqrt(table.meanSquares()[feature]);
    origins[feature] = Math.max(table.minima()[feature], -limit);
    float range = Math.min(table.maxima()[feature], limit) - origins[feature];
    steps[feature] = Math.max(MIN_STEP, range / BLOCK_SIZE);
    computeLevels(columns[feature], origins[feature], 1 / steps[feature]);
    Arrays.fill(levels, rowCount, levels.length, levels[rowCount - 1]);
    for (int word = 0; word < words.length; word++) {
      int row = word * Integer.BYTES;
      words[word] =
          levels[row] | levels[row + 1] << 8 | levels[row + 2] << 16 | levels[row + 3] << 24;
    }
    if (feature < STAGE_FEATURE_COUNT && boxes.length > 0) {
      encodeBoxes(2 * feature * blockCount);
    }
  }

  private void computeLevels(float[] column, float origin, float inverseStep) {
    for (int row = 0; row < rowCount; row++) {
      float position = Math.min(Math.max((column[row] - origin) * inverseStep, 0), MAX_LEVEL);
      levels[row] = Float.floatToRawIntBits(position + FIXED_POINT_BIAS) >> 16 & MAX_LEVEL;
    }
  }

  private void encodeBoxes(int offset) {
    for (int block = 0; block < blockCount; block++) {
      long levelBits = 0;
      for (int row = block * BLOCK_SIZE; row < (block + 1) * BLOCK_SIZE; row++) {
        levelBits |= 1L << levels[row];
      }
      boxes[offset + block] = (byte) Long.numberOfTrailingZeros(levelBits);
      boxes[offset + blockCount + block] =
          (byte) (MAX_LEVEL - Long.numberOfLeadingZeros(levelBits));
    }
  }

  /** Each high bit of the three lines changes exactly one bit of the fourth feature. */
  private void packLines(int[] codes, int firstLineOffset) {
    for (int word = 0; word < levelWords[0].length; word++) {
      int first = levelWords[0][word];
      int second = levelWords[1][word];
      int third = levelWords[2][word];
      int wrongBits = LookupKernels.unpackFourth(first, second, third) ^ levelWords[3][word];
      int offset =
          word / LINE_WORD_COUNT * BLOCK_WORD_COUNT + firstLineOffset + word % LINE_WORD_COUNT;
      codes[offset] = first | (wrongBits & 0x0303_0303) << 6;
      codes[offset + LINE_WORD_COUNT] = second | (wrongBits & 0x0C0C_0C0C) << 4;
      codes[offset + 2 * LINE_WORD_COUNT] = third | (wrongBits & 0x3030_3030) << 2;
    }
  }

  private float measureBlockSpread() {
    double sum = 0;
    for (int index = 0; index < SPREAD_SAMPLE_COUNT; index++) {
      int row = index * rowCount / SPREAD_SAMPLE_COUNT;
      int otherRow = Math.min(rowCount - 1, row ^ BLOCK_SIZE / 2);
      for (int feature = 0; feature < table.featureCount(); feature++) {
        double difference = columns[feature][row] - columns[feature][otherRow];
        sum += difference * difference;
      }
    }
    return (float) (sum / SPREAD_SAMPLE_COUNT);
  }
}
