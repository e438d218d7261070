package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;

import dev.coppice.index.kernel.ScoreKernels;
import java.lang.foreign.MemorySegment;

/** A linear function of a row's codes with integer weights, in the form that the kernel takes. */
final class IntegerWeights {
  private final int[] terms;
  private int wordCount;
  private short bias;

  IntegerWeights(int maxFeatureCount) {
    terms = new int[(maxFeatureCount / 2 + 2) * TERM_STRIDE];
    terms[TERM_STRIDE - 1] = CodeLayout.NORM_BITS << 4;
  }

  /** Sets the weights of the two fields of word 0, which are 0 at first. */
  void setRowWeights(int normWeight, int errorWeight) {
    terms[0] = ScoreKernels.packMultiplier(normWeight);
    terms[1] = ScoreKernels.packMultiplier(errorWeight - (normWeight << CodeLayout.NORM_BITS));
  }

  /**
   * Rounds {@code weights}, one per feature, into the weights of the levels. Leaves the rounding
   * errors in {@code weights} and returns their norm.
   */
  double roundFeatureWeights(Codebook codebook, double[] weights, int constant) {
    CodeLayout layout = codebook.layout();
    int[] order = layout.features();
    wordCount = layout.getWordCount();
    double squaredError = 0;
    int biasSum = constant;
    int field = 0;
    for (int word = 1; word < wordCount; word++) {
      int[] fieldBits = layout.getFieldBits(word);
      int term = word * TERM_STRIDE;
      int shift = 0;
      int shifts = word == wordCount - 1 ? ScoreKernels.LAST_WORD_FLAG : 0;
      // A shifted word still holds its higher fields, so each multiplier cancels the one before.
      int carried = 0;
      terms[term] = 0;
      terms[term + 1] = 0;
      for (int index = 0; index < fieldBits.length && field < order.length; index++) {
        int feature = order[field++];
        double rounded = Math.rint(weights[feature]);
        weights[feature] -= rounded;
        squaredError += weights[feature] * weights[feature];
        int weight = (int) (long) rounded;
        biasSum -= weight * codebook.zeroCodes()[feature];
        terms[term + index] = ScoreKernels.packMultiplier(weight - carried);
        shifts |= shift << (4 * index);
        carried = weight << fieldBits[index];
        shift += fieldBits[index];
      }
      terms[term + TERM_STRIDE - 1] = shifts;
    }
    bias = (short) biasSum;
    return Math.sqrt(squaredError);
  }

  /** Evaluates the function modulo 2^16 on the rows of {@code blocks[from..to)}. */
  void scoreBlocks(MemorySegment codes, int[] blocks, int from, int to, short[] scores) {
    ScoreKernels.scoreBlocks(codes, wordCount, terms, bias, blocks, from, to, scores);
  }
}
