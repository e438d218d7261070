package dev.coppice.server.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.runtime.ClockTick;
import java.util.function.LongSupplier;

/**
 * Trades write latency for CPU time while a node serves queries.
 *
 * <p>Nearly all the cost of a small write is in its messages and syncs, which any number of writes
 * to any groups can share. A node with many scans therefore starts small writes, and syncs its WAL,
 * only at a {@link ClockTick}. Any other node starts both at once.
 */
public final class WritePacer {
  /** Leaves half of a write latency of 50 ms to the three commits. */
  public static final long WRITE_PERIOD_MILLIS = 24;

  /** Several periods, and long enough for a change of the write rate to show in the load. */
  public static final long SAMPLING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** About the skew of the nodes' ticks, so that one sync covers a step of all writes. */
  private static final long SYNC_PERIOD_MILLIS = 2;

  /** The cores that scans must use before the CPU time of writes matters. */
  private static final double MIN_SCAN_CORES = 0.05;

  private final Scheduler scheduler;
  private final LongSupplier scanClock;
  private final ClockTick syncTick;
  private long sampleStartNanos;
  private long startScanNanos;
  private double scanCores;
  private long lastWriteNanos;

  /** Creates a pacer. {@code scanClock} returns the total time of the node's scans. */
  public WritePacer(Scheduler scheduler, LongSupplier scanClock) {
    this.scheduler = scheduler;
    this.scanClock = scanClock;
    syncTick = new ClockTick(scheduler, SYNC_PERIOD_MILLIS);
    sampleStartNanos = scheduler.nanoTime();
  }

  /**
   * Records the arrival of a small write, and returns whether it starts at the next tick. An
   * isolated write does not, nor one whose timeout is less than a sampling interval.
   */
  public boolean shouldWaitForTick(int timeoutMillis) {
    long gapNanos = scheduler.nanoTime() - lastWriteNanos;
    lastWriteNanos += gapNanos;
    return isBusyWithScans()
        && gapNanos < SAMPLING_INTERVAL_NANOS
        && MILLISECONDS.toNanos(timeoutMillis) >= SAMPLING_INTERVAL_NANOS;
  }

  /** Starts a commit of the WAL at the end of the turn, or at the next sync tick. */
  public void scheduleCommit(Runnable commit) {
    if (isBusyWithScans()) {
      syncTick.add(commit);
    } else {
      scheduler.defer(commit);
    }
  }

  private boolean isBusyWithScans() {
    long elapsedNanos = scheduler.nanoTime() - sampleStartNanos;
    if (elapsedNanos >= SAMPLING_INTERVAL_NANOS) {
      long scanNanos = scanClock.getAsLong();
      scanCores = (double) (scanNanos - startScanNanos) / elapsedNanos;
      sampleStartNanos += elapsedNanos;
      startScanNanos = scanNanos;
    }
    return scanCores >= MIN_SCAN_CORES;
  }
}
