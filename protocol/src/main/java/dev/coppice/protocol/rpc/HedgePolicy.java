package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a slow read is repeated on another replica.
 *
 * <p>The delay follows the recent latencies as TCP's retransmission timeout does (RFC 6298), so it
 * suits any round-trip time and grows under load. A token bucket, filled only by answers, keeps
 * hedges from feeding an overload.
 */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final double DEVIATION_FACTOR = 4;

  /** Far below TCP's weights, because replies arrive in batches with similar latencies. */
  private static final double SMOOTHING = 1.0 / 128;

  private static final double TOKENS_PER_ANSWER = 0.05;
  private static final double MAX_TOKENS = 20;

  private double meanLatencyNanos;
  private double deviationNanos;
  private double tokens = MAX_TOKENS;
  private long hedgeCount;

  /**
   * Records an answered attempt. An outlier counts as twice the delay, so one has little effect.
   */
  void recordAnswer(long latencyNanos) {
    tokens = Math.min(MAX_TOKENS, tokens + TOKENS_PER_ANSWER);
    double errorNanos = Math.min(latencyNanos, 2 * getDelayNanos()) - meanLatencyNanos;
    meanLatencyNanos += SMOOTHING * errorNanos;
    deviationNanos += SMOOTHING * (Math.abs(errorNanos) - deviationNanos);
  }

  long getDelayNanos() {
    return Math.max(MIN_DELAY_NANOS, (long) (meanLatencyNanos + DEVIATION_FACTOR * deviationNanos));
  }

  boolean tryAcquireToken() {
    if (tokens < 1) {
      return false;
    }
    tokens--;
    hedgeCount++;
    return true;
  }

  long getHedgeCount() {
    return hedgeCount;
  }
}
