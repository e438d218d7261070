package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.raft.RaftOptions;

/**
 * The sizes and intervals of a node. Production uses the defaults; the simulator shrinks them so
 * that a small run reaches flushes, snapshots and log truncation.
 *
 * @param raft the options of all groups
 * @param minWalBytes the WAL size above which old checkpoints are rewritten
 * @param chunkBytes the size of one message of a snapshot, a handoff or a batch of writes
 * @param writeMemoryBytes the limit of each kind of heap that writes take on a node: buffered rows,
 *     open intents and retained log entries
 * @param cacheFanOut the caches that pull from one follower or relay, each of which costs it the
 *     cell's write bandwidth
 * @param maxPullBytes the size of the entries in one reply to a cache
 * @param offHeapBytes the memory that the machine or container has for caches
 */
public record NodeTuning(
    RaftOptions raft,
    StoreOptions store,
    long walFileBytes,
    long minWalBytes,
    int chunkBytes,
    long scrubIntervalNanos,
    long writeMemoryBytes,
    int cacheFanOut,
    int maxPullBytes,
    long offHeapBytes) {
  /** The JVM's code, threads and tables. */
  private static final long JVM_BYTES = 192 << 20;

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
        CacheSet.FAN_OUT,
        chunkBytes,
        Long.MAX_VALUE);
  }

  public NodeTuning withCacheFanOut(int newFanOut) {
    return new NodeTuning(
        raft,
        store,
        walFileBytes,
        minWalBytes,
        chunkBytes,
        scrubIntervalNanos,
        writeMemoryBytes,
        newFanOut,
        maxPullBytes,
        offHeapBytes);
  }

  public NodeTuning withMaxPullBytes(int newMaxPullBytes) {
    return new NodeTuning(
        raft,
        store,
        walFileBytes,
        minWalBytes,
        chunkBytes,
        scrubIntervalNanos,
        writeMemoryBytes,
        cacheFanOut,
        newMaxPullBytes,
        offHeapBytes);
  }

  /**
   * Fits the caches into the memory limit of the process. A quarter of the heap size is left to the
   * collector and to network buffers.
   */
  public NodeTuning withMemoryLimit(long totalBytes, long heapBytes) {
    return new NodeTuning(
        raft,
        store,
        walFileBytes,
        minWalBytes,
        chunkBytes,
        scrubIntervalNanos,
        writeMemoryBytes,
        cacheFanOut,
        maxPullBytes,
        Math.max(0, totalBytes - heapBytes - heapBytes / 4 - JVM_BYTES));
  }

  /** Returns the size of the WAL records on the heap, not yet durable, that stops new entries. */
  public long getMaxPendingWalBytes() {
    return Math.clamp(writeMemoryBytes / 2, 16 << 20, 128 << 20);
  }

  /** Returns the memory that the caches of hot cells may take, mostly outside the heap. */
  public long getMaxCacheBytes() {
    return Math.min(4 * writeMemoryBytes, offHeapBytes);
  }

  /** Returns the part of that memory which new caches may fill. The rest is for their growth. */
  public long getNewCacheLimitBytes() {
    return getMaxCacheBytes() * 3 / 4;
  }

  /**
   * Returns the cost of writing a row, relative to one of dimension 64. Half of that cost grows
   * with the dimension.
   */
  public static double computeRowCost(int dimension) {
    return (1 + dimension / 64.0) / 2;
  }

  public static NodeTuning createDefault() {
    return createDefault(Runtime.getRuntime().maxMemory());
  }

  /** The WAL follows the heap too, because a start holds its entries there. */
  static NodeTuning createDefault(long heapBytes) {
    return new NodeTuning(
        RaftOptions.createDefault()
            .withElectionTimeout(MILLISECONDS.toNanos(400), MILLISECONDS.toNanos(600)),
        StoreOptions.DEFAULT,
        32 << 20,
        Math.min(96 << 20, heapBytes / 16 * 3),
        512 << 10,
        SECONDS.toNanos(30),
        Math.min(256 << 20, heapBytes / 8));
  }

  /**
   * Returns sizes with which a fault test of some minutes truncates the WAL, copies in chunks and
   * has relays among its caches.
   */
  public static NodeTuning createAccelerated() {
    return new NodeTuning(
            createDefault().raft(),
            new StoreOptions(512, 4096),
            256 << 10,
            1 << 20,
            16 << 10,
            SECONDS.toNanos(1),
            16 << 20)
        .withCacheFanOut(1);
  }
}
