package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;

/** Estimates how long a new scan would wait on this node, and decides what to shed. */
public final class LoadMeter {
  /** The CPU time of a scan's messages and coordination. */
  public static final double OVERHEAD_NANOS = 20_000;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final double MAX_UTILIZATION = 0.97;
  private static final double TYPICAL_SERVICE_MICROS = 300;

  /** A burst may queue this much work. */
  private static final double BURST_BACKLOG_NANOS = MILLISECONDS.toNanos(250);

  /**
   * Once the queue has not drained for {@link #STANDING_QUEUE_NANOS}, new queries get this limit.
   */
  private static final double OVERLOAD_BACKLOG_NANOS = MILLISECONDS.toNanos(8);

  private static final double DRAINED_BACKLOG_NANOS = MILLISECONDS.toNanos(2);
  private static final long STANDING_QUEUE_NANOS = MILLISECONDS.toNanos(700);

  private final Scheduler scheduler;
  private final int parallelism;
  private double queuedNanos;
  private long lastDrainedNanos;
  private long windowStartNanos;
  private double windowBusyNanos;
  private double utilization;

  public LoadMeter(Scheduler scheduler, int parallelism) {
    this.scheduler = scheduler;
    this.parallelism = parallelism;
    windowStartNanos = scheduler.nanoTime();
    lastDrainedNanos = windowStartNanos;
  }

  /**
   * Returns the expected wait in microseconds: the present queue, plus what the utilization
   * predicts.
   */
  public int getLoad() {
    long elapsedNanos = scheduler.nanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double weight = elapsedNanos / (elapsedNanos + 2.0 * WINDOW_NANOS);
      utilization +=
          weight
              * (Math.min(MAX_UTILIZATION, windowBusyNanos / elapsedNanos / parallelism)
                  - utilization);
      windowStartNanos += elapsedNanos;
      windowBusyNanos = 0;
    }
    return (int)
        (getBacklogNanos() / 1e3 + TYPICAL_SERVICE_MICROS * utilization / (1 - utilization));
  }

  /** Returns whether a query that has done no work yet should be refused. */
  boolean shouldShedQuery() {
    double backlogNanos = getBacklogNanos();
    return backlogNanos > BURST_BACKLOG_NANOS
        || (backlogNanos > OVERLOAD_BACKLOG_NANOS
            && scheduler.nanoTime() - lastDrainedNanos > STANDING_QUEUE_NANOS);
  }

  /** A scan belongs to a query that was admitted, so it is refused only to bound the queue. */
  boolean shouldShedScan() {
    return getBacklogNanos() > 2 * BURST_BACKLOG_NANOS;
  }

  double getBacklogNanos() {
    return queuedNanos / parallelism;
  }

  void addWork(double estimatedNanos) {
    if (getBacklogNanos() < DRAINED_BACKLOG_NANOS) {
      lastDrainedNanos = scheduler.nanoTime();
    }
    queuedNanos += estimatedNanos;
  }

  void removeWork(double estimatedNanos, double actualNanos) {
    queuedNanos = Math.max(0, queuedNanos - estimatedNanos);
    windowBusyNanos += actualNanos;
  }
}
