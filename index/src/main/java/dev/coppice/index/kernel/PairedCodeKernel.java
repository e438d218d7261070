package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.GROUP_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static dev.coppice.index.kernel.ScoreKernels.LANES;
import static dev.coppice.index.kernel.ScoreKernels.LAST_WORD_FLAG;
import static dev.coppice.index.kernel.ScoreKernels.SHORTS;
import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;
import static dev.coppice.index.kernel.ScoreKernels.WORD_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;

/**
 * Evaluates two sets of weights on the same blocks. They share the loads, the shifts and the
 * checksums, which saves a third of the time of two calls of {@link ScoreKernels#scoreBlocks}.
 */
public final class PairedCodeKernel {
  private PairedCodeKernel() {}

  /**
   * Does as {@link ScoreKernels#scoreBlocks} for each of two sets of terms with equal shifts.
   *
   * @return whether the blocks match their checksums
   */
  public static boolean scoreBlocks(
      CheckedChunks stage,
      int[] blocks,
      int blockCount,
      int[] firstTerms,
      short firstBias,
      short[] firstScores,
      int[] secondTerms,
      short secondBias,
      short[] secondScores) {
    // No helper methods: a vector that crosses a call that C2 does not inline is allocated.
    MemorySegment codes = stage.data;
    long blockBytes = stage.chunkBytes;
    boolean isIntact = true;
    int quarter = Math.ceilDiv(blockCount, GROUP_SIZE);
    for (int position0 = 0; position0 < quarter; position0++) {
      int position1 = Math.min(position0 + quarter, blockCount - 1);
      int position2 = Math.min(position1 + quarter, blockCount - 1);
      int position3 = Math.min(position2 + quarter, blockCount - 1);
      for (int lane = 0; lane < BLOCK_SIZE; lane += LANES) {
        long offset0 = blocks[position0] * blockBytes + (long) lane * Short.BYTES;
        long offset1 = blocks[position1] * blockBytes + (long) lane * Short.BYTES;
        long offset2 = blocks[position2] * blockBytes + (long) lane * Short.BYTES;
        long offset3 = blocks[position3] * blockBytes + (long) lane * Short.BYTES;
        ShortVector first0 = ShortVector.broadcast(SHORTS, firstBias);
        ShortVector first1 = first0;
        ShortVector first2 = first0;
        ShortVector first3 = first0;
        ShortVector second0 = ShortVector.broadcast(SHORTS, secondBias);
        ShortVector second1 = second0;
        ShortVector second2 = second0;
        ShortVector second3 = second0;
        long step = 0;
        int term = 0;
        int shifts;
        do {
          var word0 = ShortVector.fromMemorySegment(SHORTS, codes, offset0 + step, LITTLE_ENDIAN);
          var word1 = ShortVector.fromMemorySegment(SHORTS, codes, offset1 + step, LITTLE_ENDIAN);
          var word2 = ShortVector.fromMemorySegment(SHORTS, codes, offset2 + step, LITTLE_ENDIAN);
          var word3 = ShortVector.fromMemorySegment(SHORTS, codes, offset3 + step, LITTLE_ENDIAN);
          shifts = firstTerms[term + 4];
          ShortVector multiplier =
              IntVector.broadcast(INTS, firstTerms[term]).reinterpretAsShorts();
          first0 = word0.mul(multiplier).add(first0);
          first1 = word1.mul(multiplier).add(first1);
          first2 = word2.mul(multiplier).add(first2);
          first3 = word3.mul(multiplier).add(first3);
          multiplier = IntVector.broadcast(INTS, secondTerms[term]).reinterpretAsShorts();
          second0 = word0.mul(multiplier).add(second0);
          second1 = word1.mul(multiplier).add(second1);
          second2 = word2.mul(multiplier).add(second2);
          second3 = word3.mul(multiplier).add(second3);
          int shift = (shifts >>> 4) & 15;
          ShortVector field0 = word0.lanewise(LSHR, shift);
          ShortVector field1 = word1.lanewise(LSHR, shift);
          ShortVector field2 = word2.lanewise(LSHR, shift);
          ShortVector field3 = word3.lanewise(LSHR, shift);
          multiplier = IntVector.broadcast(INTS, firstTerms[term + 1]).reinterpretAsShorts();
          first0 = field0.mul(multiplier).add(first0);
          first1 = field1.mul(multiplier).add(first1);
          first2 = field2.mul(multiplier).add(first2);
          first3 = field3.mul(multiplier).add(first3);
          multiplier = IntVector.broadcast(INTS, secondTerms[term + 1]).reinterpretAsShorts();
          second0 = field0.mul(multiplier).add(second0);
          second1 = field1.mul(multiplier).add(second1);
          second2 = field2.mul(multiplier).add(second2);
          second3 = field3.mul(multiplier).add(second3);
          shift = (shifts >>> 8) & 15;
          if (shift != 0) {
            field0 = word0.lanewise(LSHR, shift);
            field1 = word1.lanewise(LSHR, shift);
            field2 = word2.lanewise(LSHR, shift);
            field3 = word3.lanewise(LSHR, shift);
            multiplier = IntVector.broadcast(INTS, firstTerms[term + 2]).reinterpretAsShorts();
            first0 = field0.mul(multiplier).add(first0);
            first1 = field1.mul(multiplier).add(first1);
            first2 = field2.mul(multiplier).add(first2);
            first3 = field3.mul(multiplier).add(first3);
            multiplier = IntVector.broadcast(INTS, secondTerms[term + 2]).reinterpretAsShorts();
            second0 = field0.mul(multiplier).add(second0);
            second1 = field1.mul(multiplier).add(second1);
            second2 = field2.mul(multiplier).add(second2);
            second3 = field3.mul(multiplier).add(second3);
          }
          shift = (shifts >>> 12) & 15;
          if (shift != 0) {
            field0 = word0.lanewise(LSHR, shift);
            field1 = word1.lanewise(LSHR, shift);
            field2 = word2.lanewise(LSHR, shift);
            field3 = word3.lanewise(LSHR, shift);
            multiplier = IntVector.broadcast(INTS, firstTerms[term + 3]).reinterpretAsShorts();
            first0 = field0.mul(multiplier).add(first0);
            first1 = field1.mul(multiplier).add(first1);
            first2 = field2.mul(multiplier).add(first2);
            first3 = field3.mul(multiplier).add(first3);
            multiplier = IntVector.broadcast(INTS, secondTerms[term + 3]).reinterpretAsShorts();
            second0 = field0.mul(multiplier).add(second0);
            second1 = field1.mul(multiplier).add(second1);
            second2 = field2.mul(multiplier).add(second2);
            second3 = field3.mul(multiplier).add(second3);
          }
          step += WORD_BYTES;
          term += TERM_STRIDE;
        } while ((shifts & LAST_WORD_FLAG) == 0);
        first0.intoArray(firstScores, position0 * BLOCK_SIZE + lane);
        first1.intoArray(firstScores, position1 * BLOCK_SIZE + lane);
        first2.intoArray(firstScores, position2 * BLOCK_SIZE + lane);
        first3.intoArray(firstScores, position3 * BLOCK_SIZE + lane);
        second0.intoArray(secondScores, position0 * BLOCK_SIZE + lane);
        second1.intoArray(secondScores, position1 * BLOCK_SIZE + lane);
        second2.intoArray(secondScores, position2 * BLOCK_SIZE + lane);
        second3.intoArray(secondScores, position3 * BLOCK_SIZE + lane);
      }
      isIntact &=
          stage.isIntact(blocks[position0])
              && stage.isIntact(blocks[position1])
              && stage.isIntact(blocks[position2])
              && stage.isIntact(blocks[position3]);
    }
    return isIntact;
  }
}
