package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * The credits that one client holds at one node: how many reads it may have in flight there.
 *
 * <p>A congested node marks its replies, and the window shrinks as in DCTCP. Thousands of clients
 * would overload a node even with one read each, so a mark also says when the last credit becomes
 * valid again. The node spaces those times (journal/admission.md).
 */
final class CreditWindow {
  /** What a client may send to a node of which it knows nothing. */
  private static final double INITIAL_SIZE = 2;

  static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(1);

  private double size = INITIAL_SIZE;
  private int inFlightCount;
  private long validFromNanos;
  private long backoffNanos;
  private long lastMarkNanos;

  boolean hasCredit(long nowNanos) {
    return inFlightCount + 1 <= size && nowNanos >= validFromNanos;
  }

  /** Returns whether a mark on the next read would leave this client without a credit. */
  boolean isLastCredit() {
    return inFlightCount == 0;
  }

  /** Returns whether the node has recently shown congestion, as opposed to being stuck. */
  boolean isCongested(long nowNanos) {
    return lastMarkNanos != 0 && nowNanos - lastMarkNanos < 3 * MAX_BACKOFF_NANOS;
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

  /**
   * Grows a window that is in use: by one per round trip, so that clients converge to equal shares,
   * or by one per reply while the node is lightly loaded.
   */
  void recordUnmarkedReply(boolean isLightlyLoaded) {
    validFromNanos = 0;
    if (2 * (inFlightCount + 1) >= size) {
      size += isLightlyLoaded ? 1 : 1 / size;
    }
  }

  /** Returns a pause that doubles with each refusal since the last answer. */
  long increaseBackoff(RandomGenerator random) {
    backoffNanos = Math.clamp(2 * backoffNanos, HedgePolicy.MIN_DELAY_NANOS, MAX_BACKOFF_NANOS);
    return random.nextLong(backoffNanos / 2, backoffNanos);
  }

  void resetBackoff() {
    backoffNanos = 0;
  }

  /** Halves the used part of the window per round trip of marked replies. */
  void recordMarkedReply(long pauseNanos, long nowNanos) {
    lastMarkNanos = nowNanos;
    size = Math.max(1, Math.min(size, 2 * inFlightCount + 1.5) - 0.5);
    if (size < 2) {
      validFromNanos = nowNanos + pauseNanos;
    }
  }
}
