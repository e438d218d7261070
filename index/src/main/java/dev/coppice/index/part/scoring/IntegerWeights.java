package dev.coppice.index.part.scoring;

import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;
import static dev.coppice.index.kernel.ScoreKernels.packPair;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.kernel.PairedCodeKernel;
import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.kernel.ShortCodeKernel;
import dev.coppice.index.part.CodeLayout;
import dev.coppice.index.part.CodeStage;

/**
 * A linear function of one stage's codes with integer weights, as the kernels take it. A shifted
 * word still holds its higher fields, so each multiplier cancels the one before it.
 */
final class IntegerWeights {
  /** Adding this rounds a float64 below 2^51 to an integer, which the low bits then hold. */
  private static final double ROUNDING_BIAS = 0x1.8p52;

  /** By field. An empty field holds 0, so its weight does not matter. */
  private final int[] fieldWeights;

  private final int[] terms;
  private short bias;

  IntegerWeights(int maxFeatureCount) {
    fieldWeights = new int[maxFeatureCount + CodeLayout.SHORT_FIELD_COUNT];
    terms = new int[(fieldWeights.length / 2 + 1) * TERM_STRIDE];
  }

  /** Sets the weights of the two fields of word 0, which are 0 at first. */
  void setRowWeights(int normWeight, int errorWeight) {
    terms[0] = packPair(normWeight);
    terms[1] = packPair(errorWeight - (normWeight << CodeLayout.NORM_BITS));
  }

  /**
   * Rounds {@code weights}, one per field, into the weights of the levels. Leaves the rounding
   * errors in {@code weights} and returns their norm.
   *
   * @param isOnHeap whether the weights are for {@link #scoreHeapBlocks}
   */
  double roundFeatureWeights(CodeStage stage, double[] weights, int constant, boolean isOnHeap) {
    int[] zeroCodes = stage.zeroCodes();
    double squaredError = 0;
    int biasSum = constant;
    for (int field = 0; field < zeroCodes.length; field++) {
      double biased = weights[field] + ROUNDING_BIAS;
      double error = weights[field] - (biased - ROUNDING_BIAS);
      weights[field] = error;
      squaredError += error * error;
      fieldWeights[field] = (int) Double.doubleToRawLongBits(biased);
      biasSum -= fieldWeights[field] * zeroCodes[field];
    }
    bias = (short) biasSum;
    if (isOnHeap || stage.layout().isShort()) {
      writeMultipliers(stage.layout());
    } else {
      writeTerms(stage.layout());
    }
    return Math.sqrt(squaredError);
  }

  /** Writes one multiplier per field of a layout without narrow words. */
  private void writeMultipliers(CodeLayout layout) {
    int wideEnd = 2 * layout.wideWordCount();
    for (int field = 0; field < wideEnd; field += 2) {
      terms[field + 2] = packPair(fieldWeights[field]);
      terms[field + 3] = packPair(fieldWeights[field + 1] - (fieldWeights[field] << 8));
    }
    for (int field = wideEnd; field < wideEnd + 3 * layout.mediumWordCount(); field += 3) {
      terms[field + 2] = packPair(fieldWeights[field]);
      terms[field + 3] = packPair(fieldWeights[field + 1] - (fieldWeights[field] << 6));
      terms[field + 4] = packPair(fieldWeights[field + 2] - (fieldWeights[field + 1] << 5));
    }
  }

  private void writeTerms(CodeLayout layout) {
    int wordCount = layout.getWordCount();
    terms[TERM_STRIDE - 1] = CodeLayout.NORM_BITS << 4;
    int field = 0;
    for (int word = 1; word < wordCount; word++) {
      int[] fieldBits = layout.getFieldBits(word);
      int shift = 0;
      int shifts = 0;
      int carried = 0;
      for (int index = 0; index < fieldBits.length; index++) {
        int weight = fieldWeights[field++];
        terms[word * TERM_STRIDE + index] = packPair(weight - carried);
        shifts |= shift << (4 * index);
        carried = weight << fieldBits[index];
        shift += fieldBits[index];
      }
      terms[(word + 1) * TERM_STRIDE - 1] = shifts;
    }
    terms[wordCount * TERM_STRIDE - 1] |= ScoreKernels.LAST_WORD_FLAG;
  }

  /** Evaluates the function on a short stage, as {@link ShortCodeKernel#scoreBlocks} describes. */
  int scoreShortBlocks(
      CheckedChunks codes,
      int[] blocks,
      int blockCount,
      boolean addsToScores,
      int threshold,
      short[] scores,
      int[] positions) {
    terms[ShortCodeKernel.BIAS_INDEX] = packPair(bias);
    terms[ShortCodeKernel.THRESHOLD_INDEX] = packPair(threshold);
    return ShortCodeKernel.scoreBlocks(
        codes, terms, blocks, blockCount, addsToScores, scores, positions);
  }

  /**
   * Evaluates the function on a copy of a stage, as {@link HeapCodeKernel#scoreBlocks} describes.
   */
  int scoreHeapBlocks(
      HeapCodeKernel.Stage codes,
      int[] blocks,
      int blockCount,
      boolean addsToScores,
      int threshold,
      short[] scores) {
    return HeapCodeKernel.scoreBlocks(
        codes, terms, bias, (short) threshold, addsToScores, blocks, blockCount, scores);
  }

  /** Evaluates the function on any other stage, as {@link ScoreKernels#scoreBlocks} describes. */
  boolean scoreLongBlocks(CheckedChunks codes, int[] blocks, int blockCount, short[] scores) {
    return ScoreKernels.scoreBlocks(codes, terms, bias, blocks, blockCount, scores);
  }

  /** Does as {@link #scoreLongBlocks} for this function and for another of the same stage. */
  boolean scoreLongBlocksWith(
      IntegerWeights other,
      CheckedChunks codes,
      int[] blocks,
      int blockCount,
      short[] scores,
      short[] otherScores) {
    return PairedCodeKernel.scoreBlocks(
        codes, blocks, blockCount, terms, bias, scores, other.terms, other.bias, otherScores);
  }
}
