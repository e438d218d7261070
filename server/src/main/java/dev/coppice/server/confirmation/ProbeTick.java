package dev.coppice.server.confirmation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;

/**
 * Decides when an event loop may send probes again. An idle loop sends them at once, for the lowest
 * latency. A busy one spaces them, so that many queries share each message.
 */
final class ProbeTick {
  /** The time that a busy loop leaves for each message that it has sent. */
  private static final long MESSAGE_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** Bounds the wait for a tick, however many nodes the previous one has probed. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** A tick may make up for this much lateness of the previous one, such as that of its timer. */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(1);

  // The interval grows from 0 to its full length between these utilizations.
  private static final double IDLE_UTILIZATION = 0.4;
  private static final double BUSY_UTILIZATION = 0.7;

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private long nextTickNanos;
  private double intervalShare;
  private long sampleNanos;
  private long loopNanosAtSample;
  private long scanNanosAtSample;

  ProbeTick(NodeContext context) {
    this.context = context;
  }

  long getNextTickNanos() {
    return nextTickNanos;
  }

  boolean isLoopIdle() {
    return intervalShare == 0;
  }

  void recordTick(int messageCount, long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleUtilization(nowNanos);
    }
    long intervalNanos = Math.min(messageCount * MESSAGE_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    nextTickNanos =
        Math.max(nextTickNanos, nowNanos - MAX_CREDIT_NANOS)
            + (long) (intervalShare * intervalNanos);
  }

  /** The owner thread of a node with several cores is also busy when its workers are. */
  private void sampleUtilization(long nowNanos) {
    long loopNanos = context.workers().getLoopBusyNanos();
    long scanNanos = context.counters().get(Counter.SCAN_NANOS) / context.workers().getCoreCount();
    double utilization =
        (double) Math.max(loopNanos - loopNanosAtSample, scanNanos - scanNanosAtSample)
            / (nowNanos - sampleNanos);
    intervalShare =
        Math.clamp((utilization - IDLE_UTILIZATION) / (BUSY_UTILIZATION - IDLE_UTILIZATION), 0, 1);
    sampleNanos = nowNanos;
    loopNanosAtSample = loopNanos;
    scanNanosAtSample = scanNanos;
  }
}
