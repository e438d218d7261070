package dev.coppice.server.balancer;

/** An exponential backoff between attempts at one kind of operation on one group. */
final class Backoff {
  private int failureCount;
  private long nextAttemptNanos = ClusterModel.NEVER;

  boolean isElapsed(long nowNanos) {
    return nowNanos >= nextAttemptNanos;
  }

  int getFailureCount() {
    return failureCount;
  }

  void recordFailure(long nowNanos, long firstDelayNanos, long maxDelayNanos) {
    double delayNanos = Math.scalb((double) firstDelayNanos, failureCount);
    nextAttemptNanos = (long) (nowNanos + Math.min(delayNanos, (double) maxDelayNanos));
    failureCount++;
  }

  /** Clears the failures and allows the next attempt from {@code attemptNanos} on. */
  void reset(long attemptNanos) {
    failureCount = 0;
    nextAttemptNanos = attemptNanos;
  }
}
