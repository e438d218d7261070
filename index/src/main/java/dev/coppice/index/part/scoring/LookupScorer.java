package dev.coppice.index.part.scoring;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.MAX_SCORE;
import static dev.coppice.index.kernel.LookupKernels.SCORES_OFFSET;
import static dev.coppice.index.kernel.LookupKernels.SLOT_COUNT;

import dev.coppice.index.kernel.LookupKernels;
import dev.coppice.index.part.LookupCodes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Scores the {@link LookupCodes} of one part for several queries, each of which has a slot. A block
 * is read once for all the queries that need it. A round is {@link #selectBlocks} for each slot,
 * then {@link #scoreBlocks}, {@link #selectRows}, and {@link #findRows} for each slot.
 */
public final class LookupScorer {
  /** The loaded lines of so many blocks stay in the L1 cache beside the tables. */
  private static final int LOADED_BLOCK_COUNT = 24;

  private static final int NO_PAIR = -1;

  private final LookupQuery[] queries = new LookupQuery[SLOT_COUNT];
  private byte[] workspace = new byte[SCORES_OFFSET];
  private byte[] boxScores = ByteArrays.EMPTY_ARRAY;

  /** A bit for each block that a slot has selected. */
  private long[] selectedBlocks = LongArrays.EMPTY_ARRAY;

  /** The result of the last comparison of scores. */
  private long[] masks = LongArrays.EMPTY_ARRAY;

  private int[] slotsByBlock = IntArrays.EMPTY_ARRAY;

  /**
   * The blocks that a slot still needs, ascending, as {@link LookupKernels#scoreBlocks} takes them.
   */
  private long[] blocks = LongArrays.EMPTY_ARRAY;

  /** The number of pairs of a block and a slot that needs it. */
  private int pairCount;

  private int selectedPairCount;

  // After the last stage, the pairs of each slot form a linked list.
  private final int[] firstPairsBySlot = new int[SLOT_COUNT];
  private int[] nextPairs = IntArrays.EMPTY_ARRAY;
  private int[] blocksByPair = IntArrays.EMPTY_ARRAY;

  /** Keeps the compiler from removing the loads that stand in for prefetches. */
  @SuppressWarnings("UnusedVariable")
  private int loadedBits;

  /** Creates a scorer whose buffers grow to fit the largest part. */
  public LookupScorer() {
    Arrays.setAll(queries, _ -> new LookupQuery());
  }

  public LookupQuery getQuery(int slot) {
    return queries[slot];
  }

  /**
   * Selects the blocks whose boxes meet the ball of a slot, and returns their number. If they are
   * more than {@code blockLimit}, it selects about that many, and the nearest.
   */
  public int selectBlocks(int rowCount, LookupCodes codes, int slot, int blockLimit) {
    findBlocks(rowCount, codes, slot, blockLimit);
    return selectFoundBlocks(rowCount, slot);
  }

  /**
   * The first half of {@link #selectBlocks}. It writes {@link #getFoundBlocks}, and returns a score
   * that every row of the other blocks exceeds.
   */
  public int findBlocks(int rowCount, LookupCodes codes, int slot, int blockLimit) {
    int blockCount = LookupCodes.getBlockCount(rowCount);
    int vectorCount = LookupCodes.getBlockCount(blockCount);
    ensureBlockCapacity(vectorCount);
    queries[slot].writeTables(codes, 0, workspace, slot);
    int threshold = MAX_SCORE - 1;
    if (codes.boxes().length == 0) {
      masks[0] = (1L << blockCount) - 1;
      return threshold;
    }
    LookupKernels.scoreBoxes(
        codes.boxes(),
        blockCount,
        queries[slot].findNearestLevels(codes),
        workspace,
        slot,
        boxScores);
    Arrays.fill(boxScores, blockCount, vectorCount * BLOCK_SIZE, (byte) MAX_SCORE);
    if (blockLimit < blockCount) {
      threshold =
          Math.min(
              threshold, LookupKernels.findNearThreshold(boxScores, 0, vectorCount, blockLimit));
    }
    LookupKernels.findNearScores(boxScores, 0, vectorCount, threshold, masks);
    return threshold;
  }

  /** Returns a bit for each block of the last {@link #findBlocks}. The caller may change them. */
  public long[] getFoundBlocks() {
    return masks;
  }

  /** The second half of {@link #selectBlocks}. */
  public int selectFoundBlocks(int rowCount, int slot) {
    int count = 0;
    for (int index = 0; index * Long.SIZE * BLOCK_SIZE < rowCount; index++) {
      count += addBlocks(slot, index, masks[index]);
    }
    return count;
  }

  private void ensureBlockCapacity(int vectorCount) {
    if (selectedBlocks.length < vectorCount) {
      selectedBlocks = new long[vectorCount];
      masks = LongArrays.grow(masks, vectorCount, 0);
      boxScores = new byte[vectorCount * BLOCK_SIZE];
      blocks = new long[boxScores.length];
      slotsByBlock = new int[boxScores.length];
    }
  }

  private int addBlocks(int slot, int index, long blockBits) {
    selectedBlocks[index] |= blockBits;
    LookupKernels.combineSlots(slotsByBlock, index * BLOCK_SIZE, blockBits, slot);
    selectedPairCount += Long.bitCount(blockBits);
    return Long.bitCount(blockBits);
  }

  /** Runs all stages on the selected blocks, and ends their selection. */
  public void scoreBlocks(int rowCount, LookupCodes codes) {
    int blockCount = listSelectedBlocks();
    int[][] stages = codes.stages();
    for (int stage = 0; stage < stages.length && blockCount > 0; stage++) {
      for (int slots = stage == 0 ? 0 : findSlots(blockCount); slots != 0; slots &= slots - 1) {
        int slot = Integer.numberOfTrailingZeros(slots);
        queries[slot].writeTables(codes, stage, workspace, slot);
      }
      blockCount = scoreStage(stages[stage], blockCount, stage == 0);
    }
    linkPairs(rowCount, blockCount);
  }

  private int listSelectedBlocks() {
    int count = 0;
    for (int index = 0; index < selectedBlocks.length; index++) {
      for (long bits = selectedBlocks[index]; bits != 0; bits &= bits - 1) {
        int block = index * BLOCK_SIZE + Long.numberOfTrailingZeros(bits);
        blocks[count++] =
            (long) block << Integer.SIZE | Integer.toUnsignedLong(slotsByBlock[block]);
        slotsByBlock[block] = 0;
      }
      selectedBlocks[index] = 0;
    }
    pairCount = selectedPairCount;
    selectedPairCount = 0;
    workspace = ByteArrays.grow(workspace, getScoreOffset(pairCount), SCORES_OFFSET);
    return count;
  }

  private static int getScoreOffset(int pair) {
    return SCORES_OFFSET + pair * BLOCK_SIZE;
  }

  private int findSlots(int blockCount) {
    long slots = 0;
    for (int position = 0; position < blockCount; position++) {
      slots |= blocks[position];
    }
    return (int) slots;
  }

  /** Returns the number of blocks that remain. */
  private int scoreStage(int[] words, int blockCount, boolean isFirst) {
    int previousOffset = SCORES_OFFSET;
    int endOffset = SCORES_OFFSET;
    for (int from = 0; from < blockCount; from += LOADED_BLOCK_COUNT) {
      int to = Math.min(blockCount, from + LOADED_BLOCK_COUNT);
      int previousPairCount = isFirst ? 0 : countPairs(from, to);
      loadedBits |= LookupKernels.loadBlocks(words, blocks, from, to);
      endOffset =
          LookupKernels.scoreBlocks(
              words, blocks, from, to, workspace, isFirst ? -1 : previousOffset, endOffset);
      previousOffset += previousPairCount * BLOCK_SIZE;
    }
    pairCount = (endOffset - SCORES_OFFSET) / BLOCK_SIZE;
    int count = 0;
    for (int position = 0; position < blockCount; position++) {
      int slots = (int) blocks[position];
      blocks[count] = blocks[position];
      count += (slots | -slots) >>> 31;
    }
    return count;
  }

  private int countPairs(int from, int to) {
    int count = 0;
    for (int position = from; position < to; position++) {
      count += Integer.bitCount((int) blocks[position]);
    }
    return count;
  }

  private void linkPairs(int rowCount, int blockCount) {
    Arrays.fill(firstPairsBySlot, NO_PAIR);
    nextPairs = IntArrays.grow(nextPairs, pairCount, 0);
    blocksByPair = IntArrays.grow(blocksByPair, pairCount, 0);
    int pair = 0;
    for (int position = 0; position < blockCount; position++) {
      for (int slots = (int) blocks[position]; slots != 0; slots &= slots - 1) {
        int slot = Integer.numberOfTrailingZeros(slots);
        nextPairs[pair] = firstPairsBySlot[slot];
        blocksByPair[pair] = (int) (blocks[position] >>> Integer.SIZE);
        firstPairsBySlot[slot] = pair++;
      }
    }
    // The padding of the last block must not count as rows.
    for (pair--; pair >= 0 && blocksByPair[pair] == rowCount / BLOCK_SIZE; pair--) {
      int start = getScoreOffset(pair);
      Arrays.fill(workspace, start + rowCount % BLOCK_SIZE, start + BLOCK_SIZE, (byte) MAX_SCORE);
    }
  }

  /**
   * After a round with one slot, returns the lowest threshold that selects {@code count} rows, or
   * {@link LookupKernels#MAX_SCORE} if there is none.
   */
  public int findThreshold(int count) {
    return LookupKernels.findNearThreshold(workspace, SCORES_OFFSET, pairCount, count);
  }

  /** Selects the rows of all slots whose score is unsaturated and at most {@code threshold}. */
  public void selectRows(int threshold) {
    masks = LongArrays.grow(masks, pairCount, 0);
    LookupKernels.findNearScores(
        workspace, SCORES_OFFSET, pairCount, Math.min(threshold, MAX_SCORE - 1), masks);
  }

  /**
   * Writes the selected rows of a slot and their scores, and returns their number. Both arrays must
   * hold all rows of the part and three more.
   */
  public int findRows(int slot, int[] rows, short[] scores) {
    int count = 0;
    for (int pair = firstPairsBySlot[slot]; pair != NO_PAIR; pair = nextPairs[pair]) {
      int offset = pair * BLOCK_SIZE;
      long mask = masks[pair];
      int position = count;
      count += Long.bitCount(mask);
      // Four bits at a time, set or not: a branch per bit is mispredicted more often than not.
      do {
        rows[position] = offset + Long.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        rows[position + 1] = offset + Long.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        rows[position + 2] = offset + Long.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        rows[position + 3] = offset + Long.numberOfTrailingZeros(mask);
        mask &= mask - 1;
        position += 4;
      } while (mask != 0);
    }
    for (int index = 0; index < count; index++) {
      int offset = rows[index];
      scores[index] = (short) Byte.toUnsignedInt(workspace[SCORES_OFFSET + offset]);
      rows[index] = blocksByPair[offset >>> 6] * BLOCK_SIZE + (offset & (BLOCK_SIZE - 1));
    }
    return count;
  }
}
