package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a slow read is repeated on another replica.
 *
 * <p>The delay follows the recent latencies as TCP's retransmission timeout does (RFC 6298), so it
 * suits any round-trip time and grows under load. A token bucket, filled only by answers, keeps
 * hedges from feeding an overload.
 */
public final class HedgePolicy {
  static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** The longest interval between two checks of a slow read. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Far below TCP's weights, because replies arrive in batches with similar latencies. */
  private static final double SMOOTHING = 1.0 / 128;

  /** An answer adds the reciprocal of this to the bucket, which holds this many tokens. */
  private static final double ANSWERS_PER_HEDGE = 20;

  private static final int STOPPED_CALL_COUNT = 8;

  private double meanLatencyNanos;
  private double deviationNanos;
  private double tokens = ANSWERS_PER_HEDGE;
  private long hedgeCount;

  /**
   * Records an answered attempt. An outlier counts as twice the delay, so one has little effect.
   */
  public void recordAnswer(long latencyNanos) {
    tokens = Math.min(ANSWERS_PER_HEDGE, tokens + 1 / ANSWERS_PER_HEDGE);
    double errorNanos = Math.min(latencyNanos, 2 * getDelayNanos()) - meanLatencyNanos;
    meanLatencyNanos += SMOOTHING * errorNanos;
    deviationNanos += SMOOTHING * (Math.abs(errorNanos) - deviationNanos);
  }

  public long getDelayNanos() {
    return Math.max(MIN_DELAY_NANOS, (long) (meanLatencyNanos + 4 * deviationNanos));
  }

  /**
   * Returns the time until the next check of a read that has been open for {@code elapsedNanos}.
   */
  public static long getBackoffNanos(long elapsedNanos) {
    return Math.clamp(elapsedNanos / 2, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }

  /**
   * Returns whether {@code peer} has stopped answering. A busy peer keeps answering some of many
   * calls, whereas a few slow calls prove nothing. Repeating a read from it adds no load.
   */
  public boolean isStopped(PeerState peer, long nowNanos) {
    return peer.isUnresponsive(nowNanos)
        || (peer.calls.size() >= STOPPED_CALL_COUNT
            && peer.getUnansweredNanos(nowNanos) > getDelayNanos() * 3 / 2);
  }

  public boolean tryAcquireToken() {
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
