package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static dev.coppice.index.kernel.ScoreKernels.LANES;
import static dev.coppice.index.kernel.ScoreKernels.SHORTS;
import static dev.coppice.index.kernel.ScoreKernels.WORD_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;

/**
 * Scores codes of one shape: a word of 9 + 7 bits, then four words of 6 + 5 + 5 bits. All
 * multipliers stay in registers and all shifts are constants, so a block takes a third of the
 * instructions that it takes in {@link ScoreKernels#scoreBlocks}.
 */
public final class ShortCodeKernel {
  /** The number of words after the first. */
  public static final int FEATURE_WORD_COUNT = 4;

  /** The index of the bias in {@code multipliers}. C2 broadcasts an argument in every iteration. */
  public static final int BIAS_INDEX = 2 + 3 * FEATURE_WORD_COUNT;

  /** The index of the threshold in {@code multipliers}. */
  public static final int THRESHOLD_INDEX = BIAS_INDEX + 1;

  private static final long BLOCK_BYTES = (1 + FEATURE_WORD_COUNT) * WORD_BYTES;

  private ShortCodeKernel() {}

  /**
   * Does as {@link ScoreKernels#scoreBlocks} for {@code blocks[0..blockCount)}, and then moves the
   * blocks with a score of at most the threshold to the front. Returns their number.
   *
   * @param stage blocks that {@link CheckedChunks#areIntact} has accepted
   * @param multipliers one per field, then the bias and the threshold, in the form of {@link
   *     ScoreKernels#packPair}
   * @param addsToScores whether to add the scores that the call for the previous stage left
   * @param positions by retained block, where its scores are, in blocks from the start of {@code
   *     scores}. The next stage moves them to the front as it adds to them.
   */
  public static int scoreBlocks(
      CheckedChunks stage,
      int[] multipliers,
      int[] blocks,
      int blockCount,
      boolean addsToScores,
      short[] scores,
      int[] positions) {
    // No helper methods: a vector that crosses a call that C2 does not inline is allocated.
    var multiplier0 = IntVector.broadcast(INTS, multipliers[0]).reinterpretAsShorts();
    var multiplier1 = IntVector.broadcast(INTS, multipliers[1]).reinterpretAsShorts();
    var multiplier2 = IntVector.broadcast(INTS, multipliers[2]).reinterpretAsShorts();
    var multiplier3 = IntVector.broadcast(INTS, multipliers[3]).reinterpretAsShorts();
    var multiplier4 = IntVector.broadcast(INTS, multipliers[4]).reinterpretAsShorts();
    var multiplier5 = IntVector.broadcast(INTS, multipliers[5]).reinterpretAsShorts();
    var multiplier6 = IntVector.broadcast(INTS, multipliers[6]).reinterpretAsShorts();
    var multiplier7 = IntVector.broadcast(INTS, multipliers[7]).reinterpretAsShorts();
    var multiplier8 = IntVector.broadcast(INTS, multipliers[8]).reinterpretAsShorts();
    var multiplier9 = IntVector.broadcast(INTS, multipliers[9]).reinterpretAsShorts();
    var multiplier10 = IntVector.broadcast(INTS, multipliers[10]).reinterpretAsShorts();
    var multiplier11 = IntVector.broadcast(INTS, multipliers[11]).reinterpretAsShorts();
    var multiplier12 = IntVector.broadcast(INTS, multipliers[12]).reinterpretAsShorts();
    var multiplier13 = IntVector.broadcast(INTS, multipliers[13]).reinterpretAsShorts();
    MemorySegment codes = stage.data;
    var biases = IntVector.broadcast(INTS, multipliers[BIAS_INDEX]).reinterpretAsShorts();
    var thresholds = IntVector.broadcast(INTS, multipliers[THRESHOLD_INDEX]).reinterpretAsShorts();
    int count = 0;
    for (int position = 0; position < blockCount; position++) {
      int block = blocks[position];
      long mask = 0;
      for (int lane = 0; lane < BLOCK_SIZE; lane += LANES) {
        long start = block * BLOCK_BYTES + (long) lane * Short.BYTES;
        var word = ShortVector.fromMemorySegment(SHORTS, codes, start, LITTLE_ENDIAN);
        ShortVector low = word.mul(multiplier0).add(biases);
        ShortVector middle = word.lanewise(LSHR, 9).mul(multiplier1);
        word = ShortVector.fromMemorySegment(SHORTS, codes, start + WORD_BYTES, LITTLE_ENDIAN);
        low = word.mul(multiplier2).add(low);
        middle = word.lanewise(LSHR, 6).mul(multiplier3).add(middle);
        ShortVector high = word.lanewise(LSHR, 11).mul(multiplier4);
        word = ShortVector.fromMemorySegment(SHORTS, codes, start + 2 * WORD_BYTES, LITTLE_ENDIAN);
        low = word.mul(multiplier5).add(low);
        middle = word.lanewise(LSHR, 6).mul(multiplier6).add(middle);
        high = word.lanewise(LSHR, 11).mul(multiplier7).add(high);
        word = ShortVector.fromMemorySegment(SHORTS, codes, start + 3 * WORD_BYTES, LITTLE_ENDIAN);
        low = word.mul(multiplier8).add(low);
        middle = word.lanewise(LSHR, 6).mul(multiplier9).add(middle);
        high = word.lanewise(LSHR, 11).mul(multiplier10).add(high);
        word = ShortVector.fromMemorySegment(SHORTS, codes, start + 4 * WORD_BYTES, LITTLE_ENDIAN);
        low = word.mul(multiplier11).add(low);
        middle = word.lanewise(LSHR, 6).mul(multiplier12).add(middle);
        high = word.lanewise(LSHR, 11).mul(multiplier13).add(high);
        if (addsToScores) {
          high =
              ShortVector.fromArray(SHORTS, scores, positions[position] * BLOCK_SIZE + lane)
                  .add(high);
        }
        ShortVector sum = low.add(middle).add(high);
        sum.intoArray(scores, position * BLOCK_SIZE + lane);
        mask |= sum.compare(LE, thresholds).toLong();
      }
      blocks[count] = block;
      positions[count] = position;
      count += (int) (-mask >>> 63);
    }
    return count;
  }
}
