package dev.coppice.server.write.order;

import dev.coppice.protocol.runtime.Scheduler;

/**
 * What a node knows of the order of recent writes, for all its ID shards. It has the last accepted
 * write of each id. The writes that leave no version in a row are also in tables of their own,
 * which other writes do not displace.
 */
public final class RecentWrites {
  /** The table of all writes takes at most a quarter of the write memory, as do the two others. */
  private static final int GENERATION_DIVISOR = 8;

  /** The share of the write memory for all shards' tokens, and that for their versions. */
  private static final int HISTORY_DIVISOR = 16;

  final WriteTable allWrites;
  final WriteTable deletes;
  final WriteTable unchangedUpserts;

  private final WriteCounter counter;
  private final ShardTokenHistory shardTokens;

  public RecentWrites(Scheduler scheduler, long writeMemoryBytes, int shardCount) {
    long maxGenerationBytes = writeMemoryBytes / GENERATION_DIVISOR;
    counter = new WriteCounter(scheduler);
    allWrites = new WriteTable(counter, maxGenerationBytes);
    deletes = new WriteTable(counter, maxGenerationBytes / 2);
    unchangedUpserts = new WriteTable(counter, maxGenerationBytes / 2);
    shardTokens = new ShardTokenHistory(counter, writeMemoryBytes / HISTORY_DIVISOR, shardCount);
  }

  /** Returns a random number that identifies this run of the node. */
  public long getRunId() {
    return counter.getRunId();
  }

  /** Returns the size of the tables, which are most of the heap that this takes. */
  public long getHeapBytes() {
    return allWrites.getHeapBytes() + deletes.getHeapBytes() + unchangedUpserts.getHeapBytes();
  }

  WriteCounter getCounter() {
    return counter;
  }

  ShardTokenHistory getShardTokens() {
    return shardTokens;
  }
}
