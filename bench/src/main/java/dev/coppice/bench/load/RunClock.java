package dev.coppice.bench.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A monotonic clock that is aligned with the epoch once, so that machines can compare its times.
 */
final class RunClock {
  static final long NANOS_PER_SECOND = 1_000_000_000;

  /** At high rates a sender wakes once for several requests. The delay counts as latency. */
  private static final long MIN_SLEEP_NANOS = 100_000;

  @SuppressWarnings("TimeInStaticInitializer") // The offset must not change during a run.
  private static final long OFFSET_NANOS =
      ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();

  private RunClock() {}

  static long getNanos() {
    return System.nanoTime() + OFFSET_NANOS;
  }

  static void sleepUntil(long deadlineNanos) {
    for (long now = getNanos(); now < deadlineNanos; now = getNanos()) {
      LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, deadlineNanos - now));
    }
  }

  static long toNanos(double seconds) {
    return Math.round(seconds * NANOS_PER_SECOND);
  }

  static double toSeconds(long nanos) {
    return (double) nanos / NANOS_PER_SECOND;
  }
}
