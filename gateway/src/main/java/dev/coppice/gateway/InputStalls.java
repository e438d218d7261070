package dev.coppice.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;

/** Finds the gaps in one connection's input during which the network may have held a request. */
final class InputStalls {
  /** Shorter than TCP's minimum retransmission timeout. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  /** A caller that has closed the connection resets it within this time after a response. */
  private static final long MAX_RESET_DELAY_NANOS = SECONDS.toNanos(1);

  /**
   * The {@link System#nanoTime} at which each kind of gap of one request began.
   *
   * @param stallNanos the first gap after the request's first byte
   * @param idleNanos the gap between the accept or the previous response and the request's first
   *     byte, or else the last gap of the requests behind which it is pipelined
   */
  record Times(OptionalLong stallNanos, OptionalLong idleNanos) {
    static final Times NONE = new Times(OptionalLong.empty(), OptionalLong.empty());
  }

  private Times times = Times.NONE;
  private long lastActivityNanos = System.nanoTime();
  private boolean hasPartialRequest;
  private boolean hasPartialTlsRecord;

  /** The first gap within the current TLS record, which has delayed each request in it. */
  private OptionalLong tlsStallNanos = OptionalLong.empty();

  /** The last gap of an earlier request, which may also have delayed those behind it. */
  private OptionalLong pipelineGapNanos = OptionalLong.empty();

  /** The time of the first response since {@link #pipelineGapNanos} was set. */
  private OptionalLong firstResponseNanos = OptionalLong.empty();

  /** Records input of the socket, before it is decrypted or decoded. */
  void recordRead(long nowNanos) {
    if (nowNanos - lastActivityNanos >= MIN_STALL_NANOS) {
      times =
          isIdle()
              ? new Times(OptionalLong.empty(), selectFirstGap(times.idleNanos()))
              : new Times(selectFirstGap(times.stallNanos()), times.idleNanos());
      if (hasPartialTlsRecord) {
        tlsStallNanos = selectFirstGap(tlsStallNanos);
      }
    }
    lastActivityNanos = nowNanos;
  }

  void setHasPartialTlsRecord(boolean hasPartialTlsRecord) {
    this.hasPartialTlsRecord = hasPartialTlsRecord;
  }

  /** Records that the read which completed a TLS record has been decoded. */
  void finishTlsRecord() {
    tlsStallNanos = OptionalLong.empty();
  }

  void recordRequestBytes() {
    hasPartialRequest = true;
    if (tlsStallNanos.isPresent() && times.stallNanos().isEmpty()) {
      times = new Times(tlsStallNanos, times.idleNanos());
    }
  }

  /** Returns the gaps of the request whose last byte was just decoded. */
  Times finishRequest() {
    boolean hasIdleGap = times.idleNanos().isPresent();
    Times requestTimes = hasIdleGap ? times : new Times(times.stallNanos(), pipelineGapNanos);
    if (hasIdleGap || times.stallNanos().isPresent()) {
      pipelineGapNanos = hasIdleGap ? times.idleNanos() : times.stallNanos();
      firstResponseNanos = OptionalLong.empty();
    }
    times = Times.NONE;
    hasPartialRequest = false;
    return requestTimes;
  }

  void recordResponse(boolean hasPipelinedRequest) {
    long nowNanos = System.nanoTime();
    if (isIdle() && !hasPipelinedRequest) {
      lastActivityNanos = nowNanos;
      pipelineGapNanos = OptionalLong.empty();
    } else if (firstResponseNanos.isEmpty()) {
      firstResponseNanos = OptionalLong.of(nowNanos);
    } else if (nowNanos - firstResponseNanos.getAsLong() > MAX_RESET_DELAY_NANOS) {
      pipelineGapNanos = OptionalLong.empty();
    }
  }

  private boolean isIdle() {
    return !hasPartialRequest && !hasPartialTlsRecord;
  }

  private OptionalLong selectFirstGap(OptionalLong earlierStartNanos) {
    return OptionalLong.of(earlierStartNanos.orElse(lastActivityNanos));
  }
}
