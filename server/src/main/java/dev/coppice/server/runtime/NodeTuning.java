package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.StoreOptions;
import dev.coppice.raft.RaftOptions;

/**
 * The sizes and intervals of a node. Production uses the defaults; the simulator shrinks them so
 * that a small run reaches flushes, snapshots and log truncation.
 *
 * @param raft the options of cells; other groups differ only in having no leases
 * @param minWalBytes the WAL size above which old checkpoints are rewritten
 * @param chunkBytes the size of one message of a snapshot, a handoff or a batch of writes
 * @param writeMemoryBytes the limit of each kind of heap that writes take on a node: buffered rows,
 *     open intents and retained log entries
 */
public record NodeTuning(
    RaftOptions raft,
    StoreOptions store,
    long walFileBytes,
    long minWalBytes,
    int chunkBytes,
    long scrubIntervalNanos,
    long writeMemoryBytes,
    RetentionLimits retention) {
  /** Creates a tuning whose {@code retention} is proportional to {@code writeMemoryBytes}. */
  public NodeTuning(
      RaftOptions raft,
      StoreOptions store,
      long walFileBytes,
      long minWalBytes,
      int chunkBytes,
      long scrubIntervalNanos,
      long writeMemoryBytes) {
    this(
        raft,
        store,
        walFileBytes,
        minWalBytes,
        chunkBytes,
        scrubIntervalNanos,
        writeMemoryBytes,
        new RetentionLimits(2 * writeMemoryBytes, writeMemoryBytes));
  }

  /** Returns the size of the WAL records on the heap, not yet durable, that stops new entries. */
  public long getMaxPendingWalBytes() {
    return Math.clamp(writeMemoryBytes / 2, 16 << 20, 128 << 20);
  }

  public static NodeTuning createDefault() {
    return createDefault(Runtime.getRuntime().maxMemory());
  }

  /**
   * Returns limits that fit {@code heapBytes} together with those of requests; see
   * journal/request-memory.md. The WAL follows the heap too, because a start holds its entries
   * there.
   */
  public static NodeTuning createDefault(long heapBytes) {
    return new NodeTuning(
        RaftOptions.createDefault()
            .withElectionTimeout(MILLISECONDS.toNanos(400), MILLISECONDS.toNanos(600)),
        StoreOptions.DEFAULT,
        32 << 20,
        Math.min(96 << 20, heapBytes / 16 * 3),
        512 << 10,
        SECONDS.toNanos(30),
        Math.clamp(heapBytes / 32, 8 << 20, 256 << 20),
        RetentionLimits.createDefault(heapBytes));
  }

  /**
   * Returns sizes with which a fault test of some minutes truncates the WAL and copies in chunks.
   */
  public static NodeTuning createAccelerated() {
    return new NodeTuning(
        createDefault().raft(),
        new StoreOptions(512, 4096),
        256 << 10,
        1 << 20,
        16 << 10,
        SECONDS.toNanos(1),
        16 << 20);
  }
}
