package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.NodeMessage.ScanRequest;

/**
 * Turns a node's queueing delay into its reported load, the marks that govern clients' credits, and
 * refusals (journal/admission.md).
 */
public final class Admission {
  /** Replies are marked above this delay. A query's two rounds then still take under 25 ms. */
  static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** New queries are refused above this delay, which only a burst from many clients reaches. */
  static final long MAX_QUERY_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /** Refusing a later scan wastes the query's earlier work, so it only bounds the queue. */
  private static final long MAX_SCAN_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Clients learn within this time that a congestion has ended. */
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);

  /** The smoothing of the reported load, which most clients see only now and then. */
  private static final double LOAD_SMOOTHING_NANOS = MILLISECONDS.toNanos(200);

  /** The delays of a node, by cost class. */
  public interface Delays {
    /** Returns how long a cheap query waits, for whatever reason. */
    long getWaitNanos(long nowNanos);

    /** Returns the wait in the socket and in the queue, as far as queries cause it. */
    long getDelayNanos(int costClass, long nowNanos);

    long getQueueDelayNanos(int costClass, long nowNanos);

    /** Returns the time between two completed scans of a saturated node. */
    long getServiceIntervalNanos();
  }

  private final Scheduler scheduler;
  private final Delays delays;

  /** For each cost class, when the last credit that was issued becomes valid. */
  private final long[] scheduleEndNanos = new long[CostClass.COUNT];

  private double meanDelayNanos;
  private long lastSampleNanos;

  public Admission(Scheduler scheduler, Delays delays) {
    this.scheduler = scheduler;
    this.delays = delays;
  }

  /** Returns the expected wait of a cheap query in microseconds. */
  public int getLoad() {
    long nowNanos = scheduler.nanoTime();
    long delayNanos = Math.min(MAX_SCAN_DELAY_NANOS, delays.getWaitNanos(nowNanos));
    // Expensive queries barely delay cheap ones, but callers must see that the node is saturated.
    delayNanos =
        Math.max(delayNanos, Math.min(TARGET_DELAY_NANOS, delays.getQueueDelayNanos(1, nowNanos)));
    long elapsedNanos = nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    meanDelayNanos +=
        (delayNanos - meanDelayNanos) * elapsedNanos / (elapsedNanos + LOAD_SMOOTHING_NANOS);
    return (int) ((delayNanos + meanDelayNanos) / 2e3);
  }

  /** A refusal costs as much input as an answer, so only the queue counts. */
  boolean shouldRefuseQuery(int costClass, long nowNanos) {
    return delays.getQueueDelayNanos(costClass, nowNanos) > MAX_QUERY_DELAY_NANOS;
  }

  boolean shouldRefuseScan(ScanRequest scan, long nowNanos) {
    return delays.getQueueDelayNanos(scan.costClass(), nowNanos) > MAX_SCAN_DELAY_NANOS;
  }

  /** Returns whether a query that met {@code scanDelayNanos} at its scans gets a marked reply. */
  boolean isCongested(long scanDelayNanos, long nowNanos) {
    return Math.max(scanDelayNanos, delays.getDelayNanos(0, nowNanos)) > TARGET_DELAY_NANOS;
  }

  /**
   * Returns the positive pause of a marked reply. A client that has no other credit gets the next
   * free time. These times fill at most half of the capacity, and less while the delay is above its
   * target, which corrects an underestimated cost. Clients with unmarked replies fill the rest.
   */
  int issueCredit(long queryNanos, long scanDelayNanos, boolean isLastCredit, long nowNanos) {
    int costClass = CostClass.classify(queryNanos);
    // No credit is valid before the queue that the query met has had time to drain.
    long drainNanos = Math.clamp(scanDelayNanos - TARGET_DELAY_NANOS, 0, MAX_SCAN_DELAY_NANOS);
    long pauseNanos = Math.max(drainNanos, scheduleEndNanos[costClass] - nowNanos);
    if (pauseNanos > MAX_PAUSE_NANOS) {
      pauseNanos = scheduler.getRandom().nextLong(MAX_PAUSE_NANOS / 2, MAX_PAUSE_NANOS * 3 / 2);
    } else if (isLastCredit) {
      long delayNanos = Math.max(scanDelayNanos, delays.getDelayNanos(0, nowNanos));
      double spacingFactor = 2 * Math.clamp((double) delayNanos / TARGET_DELAY_NANOS, 1, 8);
      long costNanos = Math.max(queryNanos, delays.getServiceIntervalNanos());
      scheduleEndNanos[costClass] = nowNanos + pauseNanos + (long) (spacingFactor * costNanos);
    }
    return 1 + (int) NANOSECONDS.toMicros(pauseNanos);
  }
}
