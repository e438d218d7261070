package dev.coppice.server.balancer;

/** An exponential backoff between attempts at one kind of operation on one group. */
final class Backoff {
  private static final int MAX_DOUBLING_COUNT = 12;

  private int failureCount;
  private long nextAttemptNanos = ClusterModel.NEVER;

  boolean isElapsed(long nowNanos) {
    return nowNanos >= nextAttemptNanos;
  }

  int getFailureCount() {
    return failureCount;
  }

  void recordFailure(long nowNanos, long firstDelayNanos, long maxDelayNanos) {
    double delayNanos =
        Math.scalb((double) firstDelayNanos, Math.min(failureCount, MAX_DOUBLING_COUNT));
    nextAttemptNanos = nowNanos + Math.min((long) delayNanos, maxDelayNanos);
    failureCount++;
  }

  /** Clears the failures and allows the next attempt from {@code attemptNanos} on. */
  void reset(long attemptNanos) {
    failureCount = 0;
    nextAttemptNanos = attemptNanos;
  }
}
