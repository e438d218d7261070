package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;

/** Estimates how long a new scan would wait on this node, and decides what to shed. */
public final class LoadMeter {
  /** The CPU time of a scan's messages and coordination. */
  public static final double OVERHEAD_NANOS = 10_000;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final double MAX_UTILIZATION = 0.97;
  private static final double TYPICAL_SERVICE_MICROS = 300;

  private static final double WAIT_SMOOTHING = 1.0 / 32;

  /**
   * An overload starts when more than this many queries per core wait for their first scan, for
   * {@link #BURST_WAIT_NANOS}. A burst, or a fixed number of callers, stays below one of the two.
   */
  private static final int BURST_QUERY_COUNT = 256;

  private static final double BURST_WAIT_NANOS = MILLISECONDS.toNanos(250);

  /** No query is admitted beyond this backlog, however few queries it consists of. */
  private static final double MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(1000);

  /** The limit during an overload. It leaves room for full batches, so the goodput stays high. */
  private static final double OVERLOAD_BACKLOG_NANOS = MILLISECONDS.toNanos(8);

  /**
   * An overload ends when no query has been shed for this long, which is less than the usual
   * interval of pauses that exceed the limit.
   */
  private static final long OVERLOAD_END_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A new process is slow until the JIT compiler has seen some queries. It adds a falling amount to
   * its load for this long, so that its share of the queries grows gradually.
   */
  private static final double SLOW_START_NANOS = SECONDS.toNanos(20);

  private static final double SLOW_START_WAIT_NANOS = MILLISECONDS.toNanos(10);

  /** It also overstates its queue, because busy peers report more than the added amount. */
  private static final double SLOW_START_WAIT_FACTOR = 10;

  /** The load that keeps queries away from a replica that cannot answer yet, and its duration. */
  private static final long UNREADY_WAIT_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final int parallelism;
  private final long startNanos;
  private double queuedNanos;
  private int queuedQueryCount;
  private long overloadEndNanos;
  private long unreadyEndNanos;

  /** The scans that wait for a read barrier, and the last time at which that queue advanced. */
  private int blockedScanCount;

  private long barrierProgressNanos;
  private long windowStartNanos;
  private double windowBusyNanos;
  private double utilization;

  /** The measured wait of recent scans. Unlike the backlog, it reflects all other work too. */
  private double recentWaitNanos;

  public LoadMeter(Scheduler scheduler, int parallelism) {
    this.scheduler = scheduler;
    this.parallelism = parallelism;
    startNanos = scheduler.nanoTime();
    windowStartNanos = startNanos;
  }

  /**
   * Returns the expected wait in microseconds: the present or recent queue, plus what the
   * utilization predicts.
   */
  public int getLoad() {
    long elapsedNanos = scheduler.nanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double weight = elapsedNanos / (elapsedNanos + 2.0 * WINDOW_NANOS);
      utilization +=
          weight
              * (Math.min(MAX_UTILIZATION, windowBusyNanos / elapsedNanos / parallelism)
                  - utilization);
      if (windowBusyNanos == 0) {
        recentWaitNanos = 0;
      }
      windowStartNanos += elapsedNanos;
      windowBusyNanos = 0;
    }
    double coldShare = Math.max(0, 1 - (scheduler.nanoTime() - startNanos) / SLOW_START_NANOS);
    return (int)
        ((getWaitNanos() * (1 + SLOW_START_WAIT_FACTOR * coldShare)
                    + getBlockedNanos()
                    + SLOW_START_WAIT_NANOS * coldShare * coldShare)
                / 1e3
            + TYPICAL_SERVICE_MICROS * utilization / (1 - utilization));
  }

  /** Returns whether a query that has done no work yet should be refused. */
  boolean shouldShedQuery() {
    if (getBacklogNanos() <= OVERLOAD_BACKLOG_NANOS) {
      return false;
    }
    long nowNanos = scheduler.nanoTime();
    if (nowNanos < overloadEndNanos
        || (queuedQueryCount > BURST_QUERY_COUNT * parallelism
            && getWaitNanos() > BURST_WAIT_NANOS)) {
      overloadEndNanos = nowNanos + OVERLOAD_END_NANOS;
      return true;
    }
    return getBacklogNanos() > MAX_BACKLOG_NANOS;
  }

  /** A scan belongs to a query that was admitted, so it is refused only to bound the queue. */
  boolean shouldShedScan() {
    return getBacklogNanos() > 2 * MAX_BACKLOG_NANOS;
  }

  /**
   * A replica that is being copied or lags behind has no queue. Without this term it would look
   * idle, and attract the queries of an overloaded cell.
   */
  private long getBlockedNanos() {
    long nowNanos = scheduler.nanoTime();
    long stalledNanos = blockedScanCount == 0 ? 0 : nowNanos - barrierProgressNanos;
    return nowNanos < unreadyEndNanos || stalledNanos > UNREADY_WAIT_NANOS ? UNREADY_WAIT_NANOS : 0;
  }

  /** Notes a scan for a replica that is still being copied. */
  void recordUnreadyReplica() {
    unreadyEndNanos = scheduler.nanoTime() + UNREADY_WAIT_NANOS;
  }

  void recordBarrierStart() {
    if (blockedScanCount++ == 0) {
      barrierProgressNanos = scheduler.nanoTime();
    }
  }

  void recordBarrierEnd() {
    blockedScanCount--;
    barrierProgressNanos = scheduler.nanoTime();
  }

  private double getWaitNanos() {
    return Math.max(getBacklogNanos(), recentWaitNanos);
  }

  void recordWait(long waitNanos) {
    recentWaitNanos += WAIT_SMOOTHING * (waitNanos - recentWaitNanos);
  }

  double getBacklogNanos() {
    return queuedNanos / parallelism;
  }

  void addWork(QueuedScan scan) {
    queuedNanos += scan.estimatedNanos();
    queuedQueryCount += scan.message().isFirstScan() ? 1 : 0;
  }

  void removeWork(QueuedScan scan, double actualNanos) {
    queuedNanos = Math.max(0, queuedNanos - scan.estimatedNanos());
    queuedQueryCount -= scan.message().isFirstScan() ? 1 : 0;
    windowBusyNanos += actualNanos;
  }
}
