package dev.coppice.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;

/** Finds the gaps in one connection's input during which the network may have held a request. */
final class InputStalls {
  /** Shorter than TCP's minimum retransmission timeout. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The {@link System#nanoTime} at which each kind of gap of one request began.
   *
   * @param stallNanos the first gap after the request's first byte
   * @param idleNanos the gap between the accept or the previous response and the request's first
   *     byte
   */
  record Times(OptionalLong stallNanos, OptionalLong idleNanos) {
    static final Times NONE = new Times(OptionalLong.empty(), OptionalLong.empty());
  }

  private Times times = Times.NONE;
  private long lastActivityNanos = System.nanoTime();
  private boolean isIdle = true;

  Times getTimes() {
    return times;
  }

  void recordRead(long nowNanos) {
    if (nowNanos - lastActivityNanos >= MIN_STALL_NANOS && times.stallNanos().isEmpty()) {
      OptionalLong startNanos = OptionalLong.of(lastActivityNanos);
      times =
          isIdle
              ? new Times(OptionalLong.empty(), startNanos)
              : new Times(startNanos, times.idleNanos());
    }
    lastActivityNanos = nowNanos;
    isIdle = false;
  }

  void recordResponse(boolean hasPipelinedRequest) {
    times = Times.NONE;
    lastActivityNanos = System.nanoTime();
    isIdle = !hasPipelinedRequest;
  }
}
