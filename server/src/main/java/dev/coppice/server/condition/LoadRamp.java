package dev.coppice.server.condition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.rpc.Rpc;

/**
 * The share of its reads that a node takes while it catches up and compiles its code. The share
 * doubles while the node answers promptly, and halves while it does not.
 */
final class LoadRamp {
  private static final double MIN_SHARE = 1.0 / 32;

  /** Callers learn of a change within this time. */
  private static final long STEP_NANOS = Rpc.AVOIDED_PING_INTERVAL_NANOS;

  private static final long MAX_PROMPT_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MIN_HARMFUL_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /** In an overloaded cluster no node is prompt, and all are needed. */
  private static final long MAX_DURATION_NANOS = SECONDS.toNanos(30);

  private double share = 1;
  private long startNanos;
  private long stepStartNanos;
  private long maxDelayNanos;

  double getShare() {
    return share;
  }

  void restart(long nowNanos) {
    share = 0;
    startNanos = nowNanos;
    stepStartNanos = nowNanos;
    maxDelayNanos = 0;
  }

  /** Takes the time that a request would have waited on this node just now. */
  void recordDelay(long delayNanos, long nowNanos) {
    maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
    if (share == 1 || nowNanos - stepStartNanos < STEP_NANOS) {
      return;
    }
    if (maxDelayNanos <= MAX_PROMPT_DELAY_NANOS) {
      share = Math.max(MIN_SHARE, 2 * share);
    } else if (maxDelayNanos >= MIN_HARMFUL_DELAY_NANOS) {
      share /= 2;
    }
    double elapsedShare = (double) (nowNanos - startNanos) / MAX_DURATION_NANOS;
    share = Math.min(1, Math.max(share, elapsedShare * elapsedShare));
    stepStartNanos = nowNanos;
    maxDelayNanos = 0;
  }
}
