package dev.coppice.server.write.order;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the events of one run of a node: the arrival of a write, the append of a log entry, and
 * the receipt and issue of a token. A later event always gets a higher value. Thread-safe.
 */
final class WriteCounter {

  private final long runId;
  private final AtomicLong value = new AtomicLong();

  WriteCounter(Scheduler scheduler) {

    runId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  long getRunId() {
    return runId;
  }

  long nextValue() {
    return value.incrementAndGet();
  }
}
