package dev.coppice.index.part.scoring;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.part.Codebook;
import dev.coppice.index.part.PartModel;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Verifies the blocks of short stages, once for all the queries that share a part. That also loads
 * them into the cache: the scoring loop is too long to keep many cache misses in flight, and a
 * sequential read takes half the time of a scattered one.
 */
public final class BlockVerifier {
  /** A stage is read whole if the queries are expected to score each block this many times. */
  private static final double MIN_STREAMED_SCORE_COUNT = 1.2;

  private static final double MIN_DENSE_FRACTION = 0.75;

  /** By stage and block: 1 until the block has been verified. */
  private final byte[][] pendingFlags = new byte[Codebook.MAX_STAGE_COUNT][0];

  private final boolean[] isStarted = new boolean[Codebook.MAX_STAGE_COUNT];
  private final boolean[] isStreamed = new boolean[Codebook.MAX_STAGE_COUNT];
  private int[] pendingBlocks = IntArrays.EMPTY_ARRAY;
  private int partBlockCount;
  private int remainingQueryCount;

  /** Keeps the compiler from removing the loads that stand in for prefetches. */
  @SuppressWarnings("UnusedVariable")
  private int loadedBits;

  /** Starts on a part of which nothing has been verified. Its bounds often exclude it next. */
  public void startPart(PartModel model) {
    partBlockCount = model.getBlockCount();
    Arrays.fill(isStarted, false);
  }

  /** Sets how many queries may still scan the part, including the next one. */
  public void setRemainingQueryCount(int queryCount) {
    remainingQueryCount = queryCount;
  }

  /** Verifies {@code blocks[0..blockCount)} of a short stage, or more; returns false on damage. */
  boolean verifyBlocks(int stage, CheckedChunks codes, int[] blocks, int blockCount) {
    ensureStarted(stage);
    return codes.areIntact(pendingBlocks, 0, takePendingBlocks(stage, blocks, blockCount));
  }

  /**
   * Does the same for a copy on the heap, which needs only loading. The processor prefetches dense
   * blocks by itself, while it scores the earlier ones.
   */
  void loadBlocks(int stage, HeapCodeKernel.Stage codes, int[] blocks, int blockCount) {
    ensureStarted(stage);
    isStreamed[stage] |= blockCount > MIN_DENSE_FRACTION * partBlockCount;
    loadedBits +=
        HeapCodeKernel.loadBlocks(
            codes, pendingBlocks, takePendingBlocks(stage, blocks, blockCount));
  }

  /** Writes the blocks to read to {@link #pendingBlocks}, and returns their number. */
  private int takePendingBlocks(int stage, int[] blocks, int blockCount) {
    if (isStreamed[stage]) {
      return 0;
    }
    int count = 0;
    if (blockCount * remainingQueryCount > MIN_STREAMED_SCORE_COUNT * partBlockCount) {
      isStreamed[stage] = true;
      for (; count < partBlockCount; count++) {
        pendingBlocks[count] = count;
      }
    } else {
      byte[] flags = pendingFlags[stage];
      for (int position = 0; position < blockCount; position++) {
        pendingBlocks[count] = blocks[position];
        count += flags[blocks[position]];
        flags[blocks[position]] = 0;
      }
    }
    return count;
  }

  private void ensureStarted(int stage) {
    if (isStarted[stage]) {
      return;
    }
    pendingBlocks = IntArrays.grow(pendingBlocks, partBlockCount);
    pendingFlags[stage] = ByteArrays.grow(pendingFlags[stage], partBlockCount);
    Arrays.fill(pendingFlags[stage], 0, partBlockCount, (byte) 1);
    isStarted[stage] = true;
    isStreamed[stage] = false;
  }
}
