package dev.coppice.protocol.runtime;

import java.util.random.RandomGenerator;

/** A delay between attempts that doubles with each consecutive failure. */
public final class Backoff {
  private final long firstDelayNanos;
  private final long maxDelayNanos;
  private int failureCount;

  public Backoff(long firstDelayNanos, long maxDelayNanos) {
    this.firstDelayNanos = firstDelayNanos;
    this.maxDelayNanos = maxDelayNanos;
  }

  /** Returns the delay after a failure that follows {@code earlierFailureCount} others. */
  public static long computeDelayNanos(
      int earlierFailureCount, long firstDelayNanos, long maxDelayNanos) {
    return Math.min(
        (long) Math.scalb((double) firstDelayNanos, earlierFailureCount), maxDelayNanos);
  }

  /** Counts a failure, and returns the delay before the next attempt. */
  public long recordFailure() {
    return computeDelayNanos(failureCount++, firstDelayNanos, maxDelayNanos);
  }

  /** The same with jitter, between half of the delay and all of it, for many concurrent callers. */
  public long recordFailure(RandomGenerator random) {
    long delayNanos = recordFailure();
    return random.nextLong(delayNanos / 2, delayNanos + 1);
  }

  public int getFailureCount() {
    return failureCount;
  }

  public void reset() {
    failureCount = 0;
  }
}
