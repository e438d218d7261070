package dev.coppice.protocol.rpc;

import static dev.coppice.protocol.message.Limits.MAX_CELL_WAIT_NANOS;
import static dev.coppice.protocol.message.Limits.MIN_CELL_WAIT_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Divides the time that one search may wait for an unavailable cell among its coordinators and its
 * {@link ReadQueue}. A wait for a credit counts only while the queue's reads fail that way.
 */
final class OutageWait {
  /** What all attempts share. The rest is for a last one, as the first may have been cut off. */
  private static final long SHARED_NANOS = MAX_CELL_WAIT_NANOS - MIN_CELL_WAIT_NANOS;

  private final ReadQueue queue;
  private final long callStartNanos;
  private long firstFailureSentNanos = Long.MAX_VALUE;

  OutageWait(ReadQueue queue, long callStartNanos) {
    this.queue = queue;
    this.callStartNanos = callStartNanos;
  }

  /** Returns the wait of the same search in {@code newQueue}, where the elapsed time counts too. */
  OutageWait continueInQueue(ReadQueue newQueue) {
    var continued = new OutageWait(newQueue, callStartNanos);
    continued.firstFailureSentNanos = getStartNanos();
    return continued;
  }

  /** Records an attempt that has found a cell unavailable. */
  void recordFailure(long sentNanos, long nowNanos) {
    queue.backlog.recordOutage(nowNanos);
    firstFailureSentNanos = Math.min(firstFailureSentNanos, sentNanos);
    queue.outageStartNanos = Math.min(queue.outageStartNanos, sentNanos);
  }

  /** Returns how long the coordinator of an attempt that starts now may wait for a cell. */
  int getCellTimeoutMillis(long nowNanos) {
    long elapsedNanos = getElapsedNanos(nowNanos);
    long timeoutNanos = Math.max(MIN_CELL_WAIT_NANOS, SHARED_NANOS - elapsedNanos);
    if (elapsedNanos < MAX_CELL_WAIT_NANOS) {
      // The previous attempt can overrun its share, which must not prolong the whole wait.
      timeoutNanos =
          Math.clamp(MAX_CELL_WAIT_NANOS - elapsedNanos, MIN_CELL_WAIT_NANOS / 4, timeoutNanos);
    }
    return (int) NANOSECONDS.toMillis(timeoutNanos);
  }

  boolean isLastAttemptDue(long nowNanos) {
    return getElapsedNanos(nowNanos) >= SHARED_NANOS - MIN_CELL_WAIT_NANOS;
  }

  /** Returns whether it is too late to go on waiting for a credit. */
  boolean isOver(long nowNanos) {
    return getElapsedNanos(nowNanos) >= SHARED_NANOS;
  }

  boolean hasStarted(long nowNanos) {
    return getElapsedNanos(nowNanos) > 0;
  }

  private long getElapsedNanos(long nowNanos) {
    return Math.max(0, nowNanos - getStartNanos());
  }

  private long getStartNanos() {
    return Math.min(firstFailureSentNanos, Math.max(callStartNanos, queue.outageStartNanos));
  }
}
