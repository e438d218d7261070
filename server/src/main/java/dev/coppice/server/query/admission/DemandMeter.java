package dev.coppice.server.query.admission;

import static dev.coppice.protocol.message.Limits.MIN_EXCESS_RATIO;

import dev.coppice.protocol.runtime.MovingAverage;

/**
 * Determines whether the clients start more queries than their credits let them send to this node.
 *
 * <p>That distinguishes an overload from the other causes of a backlog. A stall or a batch shows an
 * excess in one interval only, and a fixed number of callers in none.
 */
final class DemandMeter {
  private static final long INTERVAL_NANOS = Admission.TARGET_DELAY_NANOS;

  private static final double SMOOTHING_INTERVAL_COUNT = 5;

  private final MovingAverage excessRatio = new MovingAverage(0, SMOOTHING_INTERVAL_COUNT);
  private long intervalStartNanos;
  private long demandCount;
  private int requestCount;

  /** Counts a request that stands for {@code requestDemandCount} queries of its client. */
  void recordRequest(int requestDemandCount, long nowNanos) {
    demandCount += requestDemandCount;
    requestCount++;
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    if (intervalCount > 0) {
      excessRatio.addSample(0, (double) (intervalCount - 1));
      // One interval alone cannot reach the threshold, and two in succession can.
      double maxRatio = SMOOTHING_INTERVAL_COUNT * MIN_EXCESS_RATIO;
      excessRatio.addSample(Math.clamp((double) demandCount / requestCount - 1, 0, maxRatio), 1);
      intervalStartNanos = nowNanos;
      demandCount = 0;
      requestCount = 0;
    }
  }

  boolean isOverloaded() {
    return excessRatio.getMean() > MIN_EXCESS_RATIO;
  }
}
