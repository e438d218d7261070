package dev.coppice.planner.model;

import static dev.coppice.protocol.runtime.Backoff.computeDelayNanos;

/** An exponential backoff between attempts at one kind of operation on one group. */
public final class Backoff {
  private int failureCount;
  private long nextAttemptNanos = ClusterModel.NEVER;

  public boolean isElapsed(long nowNanos) {
    return nowNanos >= nextAttemptNanos;
  }

  public int getFailureCount() {
    return failureCount;
  }

  public void recordFailure(long nowNanos, long firstDelayNanos, long maxDelayNanos) {
    nextAttemptNanos = nowNanos + computeDelayNanos(failureCount++, firstDelayNanos, maxDelayNanos);
  }

  /** Clears the failures and allows the next attempt from {@code attemptNanos} on. */
  public void reset(long attemptNanos) {
    failureCount = 0;
    nextAttemptNanos = attemptNanos;
  }
}
