package dev.coppice.server.write.order;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the events of one run of a node: the arrival of a write, the append of a log entry, and
 * the receipt and issue of a token. A later event always gets a higher value. Thread-safe.
 *
 * <p>Gateways of release 0.6.0 subtract two values and take the result as nanoseconds. Until all of
 * them are upgraded, the counter therefore also skips ahead to the monotonic clock.
 */
final class WriteCounter {
  private final Scheduler scheduler;
  private final long runId;
  private final AtomicLong value = new AtomicLong();
  private volatile boolean followsClock = true;

  WriteCounter(Scheduler scheduler) {
    this.scheduler = scheduler;
    runId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  long getRunId() {
    return runId;
  }

  long nextValue() {
    return followsClock
        ? value.accumulateAndGet(scheduler.nanoTime(), (last, nanos) -> Math.max(last + 1, nanos))
        : value.incrementAndGet();
  }

  void stopFollowingClock() {
    followsClock = false;
  }
}
