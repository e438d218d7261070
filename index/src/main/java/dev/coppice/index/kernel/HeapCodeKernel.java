package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static dev.coppice.index.kernel.ScoreKernels.LANES;
import static dev.coppice.index.kernel.ScoreKernels.SHORTS;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;

/**
 * Scores a heap copy of a stage's codes with 256-bit vectors. At that width, verifying a block of a
 * file takes as long as scoring it, and the multipliers of {@link ShortCodeKernel} do not fit in
 * the registers.
 */
public final class HeapCodeKernel {
  /** Whether a word of a block is two vectors, which the kernel requires. */
  public static final boolean IS_SUPPORTED = 2 * LANES == BLOCK_SIZE;

  /**
   * The codes of a stage: a first word of two fields, then more words of two, and then words of
   * three. The shifts are no constants, because C2 would load a constant anew for each vector.
   *
   * @param firstShift the offset of the second field of the first word
   * @param wideShift the same of the other words of two fields
   * @param middleShift the offset of the second field of three
   * @param highShift the offset of the third
   */
  public record Stage(
      short[] codes,
      int wideWordCount,
      int mediumWordCount,
      int firstShift,
      int wideShift,
      int middleShift,
      int highShift) {}

  private HeapCodeKernel() {}

  /**
   * Reads the first five cache lines of {@code blocks[0..blockCount)}, and returns a meaningless
   * sum. Java has no prefetch instruction, but so short a loop keeps many cache misses in flight.
   */
  public static int loadBlocks(Stage stage, int[] blocks, int blockCount) {
    short[] codes = stage.codes;
    int blockLength = (1 + stage.wideWordCount + stage.mediumWordCount) * BLOCK_SIZE;
    int stride = Math.min(BLOCK_SIZE, blockLength / 5);
    int sum = 0;
    for (int position = 0; (position ^ blockCount) != 0; position++) {
      int start = blocks[position] * blockLength + stride - 1;
      sum +=
          codes[start]
              + codes[start + stride]
              + codes[start + 2 * stride]
              + codes[start + 3 * stride]
              + codes[start + 4 * stride];
    }
    return sum;
  }

  /**
   * Does as {@link ScoreKernels#scoreBlocks} for {@code blocks[0..blockCount)}. It moves the blocks
   * with a score of at most the threshold, and their scores, to the front, and returns their
   * number.
   *
   * @param multipliers one per field, in the form of {@link ScoreKernels#packPair}
   * @param addsToScores whether to add the scores that the call for the previous stage left
   */
  public static int scoreBlocks(
      Stage stage,
      int[] multipliers,
      short bias,
      short threshold,
      boolean addsToScores,
      int[] blocks,
      int blockCount,
      short[] scores) {
    short[] codes = stage.codes;
    int wideEnd = (1 + stage.wideWordCount) * BLOCK_SIZE;
    int blockLength = wideEnd + stage.mediumWordCount * BLOCK_SIZE;
    int middleShift = stage.middleShift;
    int highShift = stage.highShift;
    int count = 0;
    // Two blocks at a time; the last may be paired with itself. The loops over the words keep C2
    // from loading all words first and spilling them. None is a counted loop, which it would split.
    for (int position = 0; (position ^ (blockCount + 1 & -2)) != 0; position += 2) {
      int nextPosition = Math.min(position + 1, blockCount - 1);
      int block = blocks[position];
      int nextBlock = blocks[nextPosition];
      int start = block * blockLength;
      int nextStart = nextBlock * blockLength;
      ShortVector sum0 = ShortVector.broadcast(SHORTS, bias);
      ShortVector sum1 = sum0;
      ShortVector sum2 = sum0;
      ShortVector sum3 = sum0;
      int field = 0;
      int step = 0;
      int shift = stage.firstShift;
      do {
        var high = IntVector.broadcast(INTS, multipliers[field + 1]).reinterpretAsShorts();
        var low = IntVector.broadcast(INTS, multipliers[field]).reinterpretAsShorts();
        var word = ShortVector.fromArray(SHORTS, codes, start + step + LANES);
        sum1 = word.mul(low).add(word.lanewise(LSHR, shift).mul(high)).add(sum1);
        word = ShortVector.fromArray(SHORTS, codes, start + step);
        sum0 = word.mul(low).add(word.lanewise(LSHR, shift).mul(high)).add(sum0);
        word = ShortVector.fromArray(SHORTS, codes, nextStart + step + LANES);
        sum3 = word.mul(low).add(word.lanewise(LSHR, shift).mul(high)).add(sum3);
        word = ShortVector.fromArray(SHORTS, codes, nextStart + step);
        sum2 = word.mul(low).add(word.lanewise(LSHR, shift).mul(high)).add(sum2);
        shift = stage.wideShift;
        field += 2;
        step += BLOCK_SIZE;
      } while ((step ^ wideEnd) != 0);
      for (; (step ^ blockLength) != 0; step += BLOCK_SIZE) {
        var high = IntVector.broadcast(INTS, multipliers[field + 2]).reinterpretAsShorts();
        var low = IntVector.broadcast(INTS, multipliers[field]).reinterpretAsShorts();
        var middle = IntVector.broadcast(INTS, multipliers[field + 1]).reinterpretAsShorts();
        var word = ShortVector.fromArray(SHORTS, codes, start + step + LANES);
        sum1 =
            word.mul(low)
                .add(word.lanewise(LSHR, middleShift).mul(middle))
                .add(word.lanewise(LSHR, highShift).mul(high))
                .add(sum1);
        word = ShortVector.fromArray(SHORTS, codes, start + step);
        sum0 =
            word.mul(low)
                .add(word.lanewise(LSHR, middleShift).mul(middle))
                .add(word.lanewise(LSHR, highShift).mul(high))
                .add(sum0);
        word = ShortVector.fromArray(SHORTS, codes, nextStart + step + LANES);
        sum3 =
            word.mul(low)
                .add(word.lanewise(LSHR, middleShift).mul(middle))
                .add(word.lanewise(LSHR, highShift).mul(high))
                .add(sum3);
        word = ShortVector.fromArray(SHORTS, codes, nextStart + step);
        sum2 =
            word.mul(low)
                .add(word.lanewise(LSHR, middleShift).mul(middle))
                .add(word.lanewise(LSHR, highShift).mul(high))
                .add(sum2);
        field += 3;
      }
      if (addsToScores) {
        sum3 = ShortVector.fromArray(SHORTS, scores, nextPosition * BLOCK_SIZE + LANES).add(sum3);
        sum2 = ShortVector.fromArray(SHORTS, scores, nextPosition * BLOCK_SIZE).add(sum2);
        sum1 = ShortVector.fromArray(SHORTS, scores, position * BLOCK_SIZE + LANES).add(sum1);
        sum0 = ShortVector.fromArray(SHORTS, scores, position * BLOCK_SIZE).add(sum0);
      }
      // C2 knows the class of a constant receiver. For a loop variable it needs a type profile.
      var zero = ShortVector.zero(SHORTS);
      var limits = ShortVector.broadcast(SHORTS, threshold);
      ShortVector upper = zero.add(sum1);
      ShortVector lower = zero.add(sum0);
      upper.intoArray(scores, count * BLOCK_SIZE + LANES);
      lower.intoArray(scores, count * BLOCK_SIZE);
      blocks[count] = block;
      count += (int) (-lower.min(upper).compare(LE, limits).toLong() >>> 63);
      int target = Math.min(count, nextPosition);
      upper = zero.add(sum3);
      lower = zero.add(sum2);
      upper.intoArray(scores, target * BLOCK_SIZE + LANES);
      lower.intoArray(scores, target * BLOCK_SIZE);
      blocks[target] = nextBlock;
      count +=
          (int) (-lower.min(upper).compare(LE, limits).toLong() >>> 63) & nextPosition - position;
    }
    return count;
  }
}
