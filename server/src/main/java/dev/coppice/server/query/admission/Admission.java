package dev.coppice.server.query.admission;

import static dev.coppice.protocol.message.Limits.MAX_PAUSE_NANOS;
import static dev.coppice.protocol.message.Limits.MAX_SCAN_DELAY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns a node's queueing delay into its reported load, the feedback that governs clients' credits,
 * and refusals.
 */
public final class Admission {
  /** The queueing delay of a query on saturated nodes. A longer one makes larger batches. */
  public static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(14);

  /** New queries are refused above this delay, which only a burst from many clients reaches. */
  public static final long MAX_QUERY_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /**
   * The share of the capacity that paused clients fill when they resume. The others fill the rest,
   * so the estimate of the capacity need not be exact.
   */
  private static final double RESUMED_SHARE = 0.25;

  /**
   * The queue holds this many more queries of a class above the cheapest. Each reads about half of
   * the cells, and its cost falls until about 16 share each pass.
   */
  private static final int EXPENSIVE_BATCH_SIZE = 32;

  /** What a reply tells the client's credit window; see {@code SearchReply}. */
  public record Feedback(int pauseMicros, float congestion, boolean isOverloaded, int costClass) {}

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

  private final List<DemandMeter> demandMeters =
      Stream.generate(DemandMeter::new).limit(CostClass.COUNT).toList();

  /** Most clients see the load only now and then, so it must outlast any one queue. */
  private final MovingAverage meanWaitNanos = new MovingAverage(0, (double) MAX_SCAN_DELAY_NANOS);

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
    meanWaitNanos.addSample((double) delayNanos, (double) (nowNanos - lastSampleNanos));
    lastSampleNanos = nowNanos;
    return (int) ((delayNanos + meanWaitNanos.getMean()) / 2e3);
  }

  public void recordDemand(SearchRequest request, long nowNanos) {
    getDemandMeter(request).recordRequest(request.demandCount(), nowNanos);
  }

  private DemandMeter getDemandMeter(SearchRequest request) {
    return demandMeters.get(CostClass.classify(0, request));
  }

  /** A refusal costs as much input as an answer, so only the queue counts. */
  public boolean shouldRefuseQuery(int costClass, long nowNanos) {
    return delays.getQueueDelayNanos(costClass, nowNanos)
        > (costClass == 0 ? 1 : 2) * MAX_QUERY_DELAY_NANOS;
  }

  public boolean shouldRefuseScan(ScanRequest scan, long nowNanos) {
    return delays.getQueueDelayNanos(scan.costClass(), nowNanos) > MAX_SCAN_DELAY_NANOS;
  }

  /**
   * Returns the feedback for a query of this cost that met {@code scanDelayNanos} in all rounds.
   */
  public Feedback createFeedback(
      SearchRequest request,
      long queryNanos,
      long scanDelayNanos,
      boolean isRefused,
      long nowNanos) {
    long delayNanos = Math.max(scanDelayNanos, delays.getDelayNanos(0, nowNanos));
    boolean isOverloaded = getDemandMeter(request).isOverloaded();
    float congestion = (float) delayNanos / getTargetNanos(request, queryNanos, isOverloaded);
    // As many clients pause as resume at the target delay, and none below half of it.
    double pauseProbability = RESUMED_SHARE * (2 * congestion - 1);
    boolean isPaused =
        isRefused
            || (pauseProbability > 0 && scheduler.getRandom().nextDouble() < pauseProbability);
    return new Feedback(
        isPaused ? issueCredit(queryNanos, delayNanos, request.isLastCredit(), nowNanos) : 0,
        // Only the slowest answers matter in an overload, so they weigh more.
        isOverloaded && congestion > 1 ? congestion * congestion : congestion,
        isOverloaded,
        CostClass.classify(queryNanos));
  }

  /**
   * Expensive queries need long queues for their batches, without which a short backlog lowers the
   * capacity below the demand. Only in an overload does a wait at the client save latency.
   */
  private static long getTargetNanos(SearchRequest request, long queryNanos, boolean isOverloaded) {
    int batchSize = isOverloaded ? 2 : request.costClass() > 0 ? EXPENSIVE_BATCH_SIZE : 10;
    return TARGET_DELAY_NANOS + Math.min(batchSize * queryNanos, TARGET_DELAY_NANOS);
  }

  /** Returns a positive pause. A client that has no other credit gets the next free time. */
  int issueCredit(long queryNanos, long delayNanos, boolean isLastCredit, long nowNanos) {
    int costClass = CostClass.classify(queryNanos);
    // No credit is valid before the queue that the query met has had time to drain.
    long drainNanos = Math.clamp(delayNanos - TARGET_DELAY_NANOS, 0, MAX_SCAN_DELAY_NANOS);
    long pauseNanos = Math.max(drainNanos, scheduleEndNanos[costClass] - nowNanos);
    if (pauseNanos > MAX_PAUSE_NANOS) {
      pauseNanos = scheduler.getRandom().nextLong(MAX_PAUSE_NANOS / 2, MAX_PAUSE_NANOS * 3 / 2);
    } else if (isLastCredit) {
      long costNanos = Math.max(queryNanos, delays.getServiceIntervalNanos());
      scheduleEndNanos[costClass] = nowNanos + pauseNanos + (long) (costNanos / RESUMED_SHARE);
    }
    return 1 + (int) NANOSECONDS.toMicros(pauseNanos);
  }
}
