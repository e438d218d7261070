package dev.coppice.index.part;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.ShortCodeKernel;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Loads the blocks of short stages into the cache, once for all the queries that share a part. The
 * scoring loop is too long to keep many cache misses in flight, and a sequential read takes half
 * the time of a scattered one (journal/scan-kernel.md). Affects only speed.
 */
public final class BlockPrefetcher {
  /** A stage is read whole if the queries are expected to score each block this many times. */
  private static final double MIN_STREAMED_SCORE_COUNT = 1.2;

  /** By stage and block: 1 until the block has been loaded. */
  private final byte[][] absentFlags = new byte[Codebook.MAX_STAGE_COUNT][0];

  private final boolean[] isStreamed = new boolean[Codebook.MAX_STAGE_COUNT];
  private int[] absentBlocks = IntArrays.EMPTY_ARRAY;
  private int partBlockCount;
  private int remainingQueryCount;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** Starts on a part of which nothing is assumed to be cached. */
  public void startPart(PartModel model) {
    partBlockCount = model.getBlockCount();
    absentBlocks = IntArrays.grow(absentBlocks, partBlockCount);
    for (int stage = 0; stage < model.codebook().stages().length; stage++) {
      absentFlags[stage] = ByteArrays.grow(absentFlags[stage], partBlockCount);
      Arrays.fill(absentFlags[stage], 0, partBlockCount, (byte) 1);
      isStreamed[stage] = false;
    }
  }

  /** Sets how many queries may still scan the part, including the next one. */
  public void setRemainingQueryCount(int queryCount) {
    remainingQueryCount = queryCount;
  }

  /** Loads {@code blocks[0..blockCount)} of a short stage, or all of its blocks. */
  void loadBlocks(int stage, CheckedChunks codes, int[] blocks, int blockCount) {
    if (isStreamed[stage]) {
      return;
    }
    int count = 0;
    if (blockCount * remainingQueryCount > MIN_STREAMED_SCORE_COUNT * partBlockCount) {
      isStreamed[stage] = true;
      for (; count < partBlockCount; count++) {
        absentBlocks[count] = count;
      }
    } else {
      byte[] flags = absentFlags[stage];
      for (int position = 0; position < blockCount; position++) {
        absentBlocks[count] = blocks[position];
        count += flags[blocks[position]];
        flags[blocks[position]] = 0;
      }
    }
    loadedSum += ShortCodeKernel.prefetchBlocks(codes, absentBlocks, count);
  }
}
