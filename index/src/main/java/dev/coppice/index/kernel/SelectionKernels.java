package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.EXCLUDED;
import static dev.coppice.index.kernel.ScoreKernels.LANES;
import static dev.coppice.index.kernel.ScoreKernels.SHORTS;
import static jdk.incubator.vector.VectorOperators.LE;

import jdk.incubator.vector.ShortVector;

/**
 * Selects 16-bit scores that are at most a threshold. Scores come in whole blocks, and a threshold
 * is between {@link Short#MIN_VALUE} and {@link ScoreKernels#MAX_THRESHOLD}.
 */
public final class SelectionKernels {
  private SelectionKernels() {}

  /** Returns one bit for each score of the block at {@code offset} that is selected. */
  private static int compareBlock(short[] scores, int offset, int threshold) {
    int mask = 0;
    for (int lane = 0; lane < BLOCK_SIZE; lane += LANES) {
      var block = ShortVector.fromArray(SHORTS, scores, offset + lane);
      mask |= (int) block.compare(LE, (short) threshold).toLong() << lane;
    }
    return mask;
  }

  /**
   * Moves the blocks that have a selected score to the front of {@code blocks} and {@code scores},
   * in order, and returns their number.
   */
  public static int retainBlocks(short[] scores, int[] blocks, int blockCount, int threshold) {
    int count = 0;
    for (int position = 0; position < blockCount; position++) {
      long mask = 0;
      for (int lane = 0; lane < BLOCK_SIZE; lane += LANES) {
        var block = ShortVector.fromArray(SHORTS, scores, position * BLOCK_SIZE + lane);
        mask |= block.compare(LE, (short) threshold).toLong();
        block.intoArray(scores, count * BLOCK_SIZE + lane);
      }
      blocks[count] = blocks[position];
      count += (int) (-mask >>> 63);
    }
    return count;
  }

  /**
   * Returns {@code threshold} if it selects about {@code limit} scores or fewer, and otherwise a
   * lower threshold that selects about {@code limit}, and no fewer.
   *
   * @param scratch as long as {@code scores}
   */
  public static int limitThreshold(
      short[] scores, int blockCount, int threshold, int limit, short[] scratch) {
    int tolerated = limit + limit / 2;
    if (blockCount * BLOCK_SIZE <= tolerated
        || countScores(scores, blockCount, threshold) <= tolerated) {
      return threshold;
    }
    // Each minimum is the score of a different item, and few of the best items share a minimum.
    int foldedCount = Math.min(blockCount, Math.ceilDiv(2 * limit, BLOCK_SIZE));
    foldMinima(scores, blockCount, foldedCount, scratch);
    int tooLow = Short.MIN_VALUE - 1;
    int sufficient = threshold;
    while (sufficient - tooLow > 1) {
      int middle = (tooLow + sufficient) >> 1;
      int isTooLow = (countScores(scratch, foldedCount, middle) - limit) >> 31;
      tooLow += (middle - tooLow) & isTooLow;
      sufficient += (middle - sufficient) & ~isTooLow;
    }
    return sufficient;
  }

  /**
   * Writes to block {@code i} of {@code minima} the minima of the blocks {@code i + n * stride}.
   */
  static void foldMinima(short[] scores, int blockCount, int stride, short[] minima) {
    int end = blockCount * BLOCK_SIZE;
    for (int start = 0; start < stride * BLOCK_SIZE; start += LANES) {
      ShortVector minimum = ShortVector.broadcast(SHORTS, EXCLUDED);
      for (int index = start; index < end; index += stride * BLOCK_SIZE) {
        // C2 knows the class of a loaded receiver. For a loop variable it needs a type profile.
        minimum = ShortVector.fromArray(SHORTS, scores, index).min(minimum);
      }
      minimum.intoArray(minima, start);
    }
  }

  /** Returns the number of selected scores. */
  public static int countScores(short[] scores, int blockCount, int threshold) {
    int count = 0;
    for (int block = 0; block < blockCount; block++) {
      count += Integer.bitCount(compareBlock(scores, block * BLOCK_SIZE, threshold));
    }
    return count;
  }

  /**
   * Writes the indexes of the selected scores to {@code target}, in order, and returns their
   * number. Overwrites up to three more elements.
   *
   * @param scratch one element per block
   */
  public static int findScores(
      short[] scores, int blockCount, int threshold, long[] scratch, int[] target) {
    int maskCount = findMasks(scores, blockCount, threshold, scratch);
    int count = 0;
    for (int index = 0; index < maskCount; index++) {
      int offset = (int) (scratch[index] >>> 32);
      int mask = (int) scratch[index];
      int position = count;
      count += Integer.bitCount(mask);
      // Four bits at a time, set or not: a branch per bit is mispredicted more often than not.
      do {
        target[position] = offset + Integer.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        target[position + 1] = offset + Integer.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        target[position + 2] = offset + Integer.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        target[position + 3] = offset + Integer.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        position += 4;
      } while (mask != 0);
    }
    return count;
  }

  /** Writes the offset and the mask of each block with a selected score; returns their number. */
  static int findMasks(short[] scores, int blockCount, int threshold, long[] masks) {
    int count = 0;
    for (int block = 0; block < blockCount; block++) {
      long mask = Integer.toUnsignedLong(compareBlock(scores, block * BLOCK_SIZE, threshold));
      masks[count] = ((long) block * BLOCK_SIZE) << 32 | mask;
      count += (int) (-mask >>> 63);
    }
    return count;
  }
}
