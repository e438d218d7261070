package dev.coppice.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;

/**
 * Samples the load of a query loop while it receives queries, for the owner thread's replies, write
 * admission and load reports.
 */
final class LoopSampler {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final NodeContext context;
  private final Admission admission;
  private volatile int load;
  private volatile long inputDelayNanos;
  private long lastMessageNanos;
  private boolean isRunning;
  private boolean hasNewRequest;

  LoopSampler(NodeContext context, Admission admission) {
    this.context = context;
    this.admission = admission;
  }

  /** See {@link Admission#getLoad}. Thread-safe. */
  int getLoad() {
    return load;
  }

  /** Returns how long the requests of clients wait before the loop reads them. Thread-safe. */
  long getInputDelayNanos() {
    return inputDelayNanos;
  }

  void recordRequest() {
    hasNewRequest = true;
    if (!isRunning) {
      isRunning = true;
      // The earlier busy time was spent on other messages, such as those of an import.
      lastMessageNanos = readMessageNanos();
      context.scheduler().schedule(INTERVAL_NANOS, this::takeSample);
    }
  }

  private void takeSample() {
    long messageNanos = readMessageNanos();
    context
        .counters()
        .add(Counter.QUERY_LOOP_MESSAGE_NANOS, Math.max(0, messageNanos - lastMessageNanos));
    lastMessageNanos = Math.max(lastMessageNanos, messageNanos);
    inputDelayNanos = context.rpc().getInputDelayNanos();
    isRunning = hasNewRequest || inputDelayNanos > 0;
    hasNewRequest = false;
    load = isRunning ? admission.getLoad() : 0;
    if (isRunning) {
      context.scheduler().schedule(INTERVAL_NANOS, this::takeSample);
    }
  }

  private long readMessageNanos() {
    return context.workers().getLoopBusyNanos() - context.counters().get(Counter.SCAN_NANOS);
  }
}
