package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Trades write latency for CPU time while a node serves queries.
 *
 * <p>Nearly all the cost of a small write is in its messages and syncs, which any number of writes
 * to any groups can share. A node with many scans and many writes therefore starts small writes,
 * and syncs its WAL, only at a {@link ClockTick}. Any other node starts both at once. See
 * journal/write-ticks.md.
 */
final class WritePacer {
  /** The periods of the write tick are this times a power of two, so that ticks coincide. */
  private static final long MIN_WRITE_PERIOD_MILLIS = 12;

  /** Longer than the skew of the nodes' ticks, so that one sync covers a step of all writes. */
  private static final long SYNC_PERIOD_MILLIS = 4;

  /** At the shortest write period, the writes of several ticks overlap and fill each sync. */
  private static final long SHORT_SYNC_PERIOD_MILLIS = 2;

  /** The period grows until the whole cluster starts about this many writes per tick. */
  private static final double TARGET_WRITES_PER_TICK = 32;

  /** The cores that scans must use before the CPU time of writes matters. */
  private static final double MIN_SCAN_CORES = 0.05;

  /** The cores that scans must use to justify the longest period. */
  private static final double BUSY_SCAN_CORES = 0.25;

  /** Below this rate on one node, a tick has nothing to combine. */
  private static final double MIN_REQUESTS_PER_SECOND = 40;

  /** A request with more rows amortizes its own messages. */
  private static final int MAX_PACED_ROW_COUNT = 64;

  /** A request waits only if its timeout is at least this many periods. */
  private static final int MIN_TIMEOUT_PERIODS = 10;

  private static final long MEASUREMENT_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final int shardCount;
  private final LongSupplier scanClock;
  private final ClockTick syncTick;
  private final BitSet writtenShards = new BitSet();
  private long measurementStartNanos;
  private long startScanNanos;
  private int requestCount;

  /** The period of the write tick, or 0 while writes start at once. */
  private long periodMillis;

  /** Creates a pacer. {@code scanClock} returns the total time of the node's scans. */
  WritePacer(Scheduler scheduler, int shardCount, LongSupplier scanClock) {
    this.scheduler = scheduler;
    this.shardCount = shardCount;
    this.scanClock = scanClock;
    syncTick = new ClockTick(scheduler, this::getSyncPeriodMillis);
    measurementStartNanos = scheduler.nanoTime();
  }

  /** Returns the period of the write tick, or 0 while writes start at once. */
  long getPeriodMillis() {
    return periodMillis;
  }

  /** Records the arrival of {@code request}, and returns whether it starts at the next tick. */
  boolean shouldWaitForTick(WriteRequest request) {
    updatePeriod();
    requestCount++;
    writtenShards.set(request.shardIndex());
    return periodMillis > 0
        && request.ids().length <= MAX_PACED_ROW_COUNT
        && request.timeoutMillis() >= MIN_TIMEOUT_PERIODS * periodMillis;
  }

  /** Starts a commit of the WAL at the end of the turn, or at the next sync tick. */
  void scheduleCommit(Runnable commit) {
    updatePeriod();
    if (periodMillis == 0) {
      scheduler.defer(commit);
    } else {
      syncTick.add(commit);
    }
  }

  private long getSyncPeriodMillis() {
    return periodMillis == MIN_WRITE_PERIOD_MILLIS ? SHORT_SYNC_PERIOD_MILLIS : SYNC_PERIOD_MILLIS;
  }

  private void updatePeriod() {
    long elapsedNanos = scheduler.nanoTime() - measurementStartNanos;
    if (elapsedNanos >= MEASUREMENT_NANOS) {
      long scanNanos = scanClock.getAsLong();
      periodMillis =
          choosePeriodMillis(
              (double) (scanNanos - startScanNanos) / elapsedNanos,
              (double) requestCount * SECONDS.toNanos(1) / elapsedNanos);
      measurementStartNanos += elapsedNanos;
      startScanNanos = scanNanos;
      requestCount = 0;
      writtenShards.clear();
    }
  }

  private long choosePeriodMillis(double scanCores, double requestRate) {
    if (scanCores < MIN_SCAN_CORES || requestRate < MIN_REQUESTS_PER_SECOND) {
      return 0;
    }
    // Ids spread evenly over the shards.
    double clusterRate = requestRate * shardCount / writtenShards.cardinality();
    long maxPeriodMillis = (scanCores < BUSY_SCAN_CORES ? 2 : 4) * MIN_WRITE_PERIOD_MILLIS;
    long chosenMillis = MIN_WRITE_PERIOD_MILLIS;
    while (chosenMillis < maxPeriodMillis
        && clusterRate * chosenMillis / 1e3 < TARGET_WRITES_PER_TICK) {
      chosenMillis *= 2;
    }
    return chosenMillis;
  }
}
