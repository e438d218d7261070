package dev.coppice.index.kernel;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Computes 16-bit scores. A block holds 32 items word by word: 32 first words, then 32 second
 * words, and so on. That layout is the same for every vector width.
 */
public final class ScoreKernels {
  /** The number of items in a block. */
  public static final int BLOCK_SIZE = 32;

  /** The size of one word of all items of a block. */
  public static final int WORD_BYTES = BLOCK_SIZE * Short.BYTES;

  /** The number of blocks that {@link #scoreBlocks} reads together. */
  static final int GROUP_SIZE = 4;

  /**
   * The number of elements of {@code terms} per word: four packed multipliers, then four 4-bit
   * shifts.
   */
  public static final int TERM_STRIDE = 5;

  /** Set in the shifts of the last word. */
  public static final int LAST_WORD_FLAG = 1 << 16;

  /** The score of an item that no threshold selects. */
  public static final short EXCLUDED = Short.MAX_VALUE;

  /** The largest threshold: it selects every item that is not {@link #EXCLUDED}. */
  public static final int MAX_THRESHOLD = EXCLUDED - 1;

  private static final short MAX_BOX_GAP = 127;
  private static final short MAX_BOX_SCORE = MAX_THRESHOLD - MAX_BOX_GAP * MAX_BOX_GAP;

  static final VectorSpecies<Short> SHORTS =
      ShortVector.SPECIES_PREFERRED.length() > BLOCK_SIZE
          ? ShortVector.SPECIES_512
          : ShortVector.SPECIES_PREFERRED;
  static final VectorSpecies<Integer> INTS = SHORTS.withLanes(int.class);
  static final int LANES = SHORTS.length();

  private ScoreKernels() {}

  /** Returns the number of blocks that hold {@code itemCount} items. */
  public static int getBlockCount(int itemCount) {
    return Math.ceilDiv(itemCount, BLOCK_SIZE);
  }

  /**
   * Returns the low 16 bits of {@code value} twice, since an int broadcasts straight from memory.
   */
  public static int packPair(int value) {
    return (value & 0xFFFF) * 0x10001;
  }

  /**
   * Scores the items of {@code blocks[0..blockCount)} into {@code scores}. A score is {@code bias}
   * plus, for each word and each of its four terms, {@code (word >>> shift) * multiplier}, modulo
   * 2^16. The first shift of a word is 0; a third or fourth term with shift 0 is omitted.
   *
   * @param stage one chunk per block
   * @return whether the blocks match their checksums
   */
  public static boolean scoreBlocks(
      CheckedChunks stage, int[] terms, short bias, int[] blocks, int blockCount, short[] scores) {
    MemorySegment codes = stage.data;
    long blockBytes = stage.chunkBytes;
    boolean isIntact = true;
    // The four blocks come from the four quarters of the list: four sequential streams keep more
    // cache misses in flight than one. Positions past the end repeat the last block.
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
        ShortVector sum0 = ShortVector.broadcast(SHORTS, bias);
        ShortVector sum1 = sum0;
        ShortVector sum2 = sum0;
        ShortVector sum3 = sum0;
        long step = 0;
        int term = 0;
        int shifts;
        // Not a counted loop: C2 would split that in three, which costs more than it saves here.
        do {
          ShortVector word0 =
              ShortVector.fromMemorySegment(SHORTS, codes, offset0 + step, LITTLE_ENDIAN);
          ShortVector word1 =
              ShortVector.fromMemorySegment(SHORTS, codes, offset1 + step, LITTLE_ENDIAN);
          ShortVector word2 =
              ShortVector.fromMemorySegment(SHORTS, codes, offset2 + step, LITTLE_ENDIAN);
          ShortVector word3 =
              ShortVector.fromMemorySegment(SHORTS, codes, offset3 + step, LITTLE_ENDIAN);
          shifts = terms[term + 4];
          ShortVector multiplier = IntVector.broadcast(INTS, terms[term]).reinterpretAsShorts();
          sum0 = word0.mul(multiplier).add(sum0);
          sum1 = word1.mul(multiplier).add(sum1);
          sum2 = word2.mul(multiplier).add(sum2);
          sum3 = word3.mul(multiplier).add(sum3);
          // Unrolled by hand: as a loop, each field gets its own range checks.
          multiplier = IntVector.broadcast(INTS, terms[term + 1]).reinterpretAsShorts();
          int shift = (shifts >>> 4) & 15;
          sum0 = word0.lanewise(LSHR, shift).mul(multiplier).add(sum0);
          sum1 = word1.lanewise(LSHR, shift).mul(multiplier).add(sum1);
          sum2 = word2.lanewise(LSHR, shift).mul(multiplier).add(sum2);
          sum3 = word3.lanewise(LSHR, shift).mul(multiplier).add(sum3);
          shift = (shifts >>> 8) & 15;
          if (shift != 0) {
            multiplier = IntVector.broadcast(INTS, terms[term + 2]).reinterpretAsShorts();
            sum0 = word0.lanewise(LSHR, shift).mul(multiplier).add(sum0);
            sum1 = word1.lanewise(LSHR, shift).mul(multiplier).add(sum1);
            sum2 = word2.lanewise(LSHR, shift).mul(multiplier).add(sum2);
            sum3 = word3.lanewise(LSHR, shift).mul(multiplier).add(sum3);
          }
          shift = (shifts >>> 12) & 15;
          if (shift != 0) {
            multiplier = IntVector.broadcast(INTS, terms[term + 3]).reinterpretAsShorts();
            sum0 = word0.lanewise(LSHR, shift).mul(multiplier).add(sum0);
            sum1 = word1.lanewise(LSHR, shift).mul(multiplier).add(sum1);
            sum2 = word2.lanewise(LSHR, shift).mul(multiplier).add(sum2);
            sum3 = word3.lanewise(LSHR, shift).mul(multiplier).add(sum3);
          }
          step += WORD_BYTES;
          term += TERM_STRIDE;
        } while ((shifts & LAST_WORD_FLAG) == 0);
        sum0.intoArray(scores, position0 * BLOCK_SIZE + lane);
        sum1.intoArray(scores, position1 * BLOCK_SIZE + lane);
        sum2.intoArray(scores, position2 * BLOCK_SIZE + lane);
        sum3.intoArray(scores, position3 * BLOCK_SIZE + lane);
      }
      isIntact &=
          stage.isIntact(blocks[position0])
              && stage.isIntact(blocks[position1])
              && stage.isIntact(blocks[position2])
              && stage.isIntact(blocks[position3]);
    }
    return isIntact;
  }

  /**
   * Scores all {@code blockCount} blocks of boxes. A word holds the lower edge of a box on one axis
   * in its low byte and the upper edge in its high byte. A score is at most the squared distance
   * from the box to the query box, whose edges are {@code queryEdges[2 * axis]} and the next
   * element, in the form of {@link #packPair}.
   */
  public static void scoreBoxes(
      short[] boxes, int axisCount, int[] queryEdges, int blockCount, short[] scores) {
    var zero = ShortVector.zero(SHORTS);
    var lowByte = ShortVector.broadcast(SHORTS, (short) 0xFF);
    var maxGap = ShortVector.broadcast(SHORTS, MAX_BOX_GAP);
    var maxScore = ShortVector.broadcast(SHORTS, MAX_BOX_SCORE);
    for (int item = 0; item < blockCount * BLOCK_SIZE; item += LANES) {
      int offset = item / BLOCK_SIZE * axisCount * BLOCK_SIZE + item % BLOCK_SIZE;
      ShortVector sum = zero;
      for (int axis = 0; axis < axisCount; axis++) {
        ShortVector edges = ShortVector.fromArray(SHORTS, boxes, offset + axis * BLOCK_SIZE);
        var lower = IntVector.broadcast(INTS, queryEdges[2 * axis]).reinterpretAsShorts();
        var upper = IntVector.broadcast(INTS, queryEdges[2 * axis + 1]).reinterpretAsShorts();
        ShortVector below = edges.and(lowByte).sub(upper);
        ShortVector above = lower.sub(edges.lanewise(LSHR, 8));
        ShortVector gap = below.max(above).max(zero).min(maxGap);
        sum = gap.mul(gap).add(sum).min(maxScore);
      }
      sum.intoArray(scores, item);
    }
  }
}
