package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.runtime.Backoff;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;

/**
 * The credits that one client holds at one node for one cost class: how many reads it may have in
 * flight there.
 *
 * <p>Each answer reports its <em>congestion</em>: the queueing delay that it met, divided by the
 * node's target. The window changes in proportion to the distance from 1, as in FAST TCP, so a
 * saturated node keeps a steady queue. Thousands of clients would overload a node even with one
 * read each, so above 1 a reply also says when the last credit becomes valid again. The node spaces
 * those times.
 */
final class CreditWindow {
  /** What a client may send to a node without any feedback. A smaller window is paced. */
  private static final double INITIAL_SIZE = 2;

  /** The largest relative change of the window per round trip. */
  private static final double GAIN = 0.5;

  /** The queues that take turns at the next credits. */
  final SequencedSet<ReadQueue> waitingQueues = new LinkedHashSet<>();

  boolean isTimerSet;

  private final Backoff refusalBackoff =
      new Backoff(HedgePolicy.MIN_DELAY_NANOS, Limits.MAX_PAUSE_NANOS);
  private double size = INITIAL_SIZE;
  private int inFlightCount;
  private long validFromNanos;

  private long congestionEndNanos;
  private long overloadEndNanos;

  boolean hasCredit(long nowNanos) {
    return inFlightCount + 1 <= size && nowNanos >= validFromNanos;
  }

  /** Returns whether a pause after the next read would leave this client without a credit. */
  boolean isLastCredit() {
    return inFlightCount == 0;
  }

  /** Returns whether a recent read has had a significant queueing delay. */
  boolean isCongested(long nowNanos) {
    return nowNanos < congestionEndNanos;
  }

  /** Returns whether the latest reply has shown more demand than capacity, and is recent. */
  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  long getValidFromNanos() {
    return validFromNanos;
  }

  void acquireCredit() {
    inFlightCount++;
  }

  void releaseCredit() {
    inFlightCount--;
  }

  void recordAnswer(SearchReply reply, long nowNanos) {
    long pauseNanos = MICROSECONDS.toNanos(reply.pauseMicros());
    refusalBackoff.reset();
    adjustSize(reply.congestion());
    validFromNanos = 0;
    boolean isLongPause = pauseNanos > HedgePolicy.MIN_DELAY_NANOS;
    if (isLongPause && size < INITIAL_SIZE + 1) {
      // Many clients wait for their turn, so the fair share is below one credit.
      size = 1;
    }
    if (pauseNanos > 0 && size < INITIAL_SIZE) {
      validFromNanos = nowNanos + pauseNanos;
    }
    recordState(reply.isCongested(), reply.isOverloaded() || isLongPause, nowNanos);
  }

  private void recordState(boolean isCongested, boolean isOverloaded, long nowNanos) {
    long endNanos = Math.max(nowNanos, validFromNanos) + Limits.MAX_PAUSE_NANOS;
    congestionEndNanos = isCongested ? endNanos : 0;
    overloadEndNanos = isOverloaded ? endNanos : 0;
  }

  /** Notes a refusal or a lost read. Its pause doubles with each one since the last answer. */
  void recordRefusal(long minPauseNanos, RandomGenerator random, long nowNanos) {
    adjustSize(Double.POSITIVE_INFINITY);
    if (size < INITIAL_SIZE) {
      validFromNanos = nowNanos + Math.max(minPauseNanos, refusalBackoff.recordFailure(random));
    }
    recordState(/* isCongested= */ true, /* isOverloaded= */ true, nowNanos);
  }

  /** Applies the share of one read, which has released its credit, in a round trip's change. */
  void adjustSize(double congestion) {
    // The last term favors small windows, so that clients converge to equal shares.
    double change = GAIN * Math.clamp(1 - congestion + GAIN / size, -1, 1);
    int usedCount = inFlightCount + 1;
    if (change < 0) {
      size = Math.max(1, size + change * size / usedCount);
    } else if (size <= 2 * usedCount) {
      // Once a queue has formed, its feedback lags, and full growth would overshoot the target.
      size += congestion > GAIN / 2 ? change / 2 : change;
    }
  }
}
