package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.protocol.runtime.TokenBucket;

/**
 * Decides when a slow read is repeated on another replica.
 *
 * <p>The delay follows the recent latencies as TCP's retransmission timeout does (RFC 6298), so it
 * suits any round-trip time and grows under load. A token bucket, filled only by answers, keeps
 * hedges from feeding an overload. It does not limit the hedges from a node that has stopped.
 */
public final class HedgePolicy {
  static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** Far above TCP's, because replies arrive in batches with similar latencies. */
  private static final double WINDOW_ANSWER_COUNT = 128;

  /** An answer adds the reciprocal of this to the bucket, which holds this many tokens. */
  private static final double ANSWERS_PER_HEDGE = 20;

  /** A busy peer keeps answering some of this many calls, so they test it as well as a ping. */
  private static final int STOPPED_CALL_COUNT = 8;

  private final Rpc rpc;
  private final MovingAverage latencyNanos = new MovingAverage(0, WINDOW_ANSWER_COUNT);
  private final MovingAverage deviationNanos = new MovingAverage(0, WINDOW_ANSWER_COUNT);
  private final TokenBucket tokens = new TokenBucket(ANSWERS_PER_HEDGE);
  private long hedgeCount;

  public HedgePolicy(Rpc rpc) {
    this.rpc = rpc;
  }

  /**
   * Records an answered attempt. An outlier counts as twice the delay, so one has little effect.
   */
  public void recordAnswer(long elapsedNanos) {
    tokens.addTokens(1 / ANSWERS_PER_HEDGE);
    double sampleNanos = (double) Math.min(elapsedNanos, 2 * getDelayNanos());
    deviationNanos.addSample(Math.abs(sampleNanos - latencyNanos.getMean()), 1);
    latencyNanos.addSample(sampleNanos, 1);
  }

  public long getDelayNanos() {
    return Math.max(
        MIN_DELAY_NANOS, (long) (latencyNanos.getMean() + 4 * deviationNanos.getMean()));
  }

  /**
   * Returns the time until the next check of a read that has been open for {@code elapsedNanos}.
   */
  public static long getBackoffNanos(long elapsedNanos) {
    return Math.clamp(elapsedNanos / 2, MIN_DELAY_NANOS, PeerState.UNRESPONSIVE_NANOS);
  }

  /**
   * Returns whether {@code peer} has stopped answering, so that repeating a read from it adds no
   * load. A few slow calls prove nothing, so a peer that has only those gets a ping.
   */
  public boolean isStopped(PeerState peer, long nowNanos) {
    return peer.isUnresponsive(nowNanos)
        || (peer.calls.size() >= STOPPED_CALL_COUNT
            && peer.getUnansweredNanos(nowNanos)
                > getDelayNanos() * 3 / 2 + rpc.sharedDelay.getNanos(nowNanos))
        || rpc.watcher.testStopped(peer, getDelayNanos(), nowNanos);
  }

  public boolean tryAcquireToken() {
    boolean isAcquired = tokens.tryAcquireToken();
    hedgeCount += isAcquired ? 1 : 0;
    return isAcquired;
  }

  long getHedgeCount() {
    return hedgeCount;
  }
}
