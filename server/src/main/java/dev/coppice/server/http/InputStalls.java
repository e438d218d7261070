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
  private boolean hasPartialRequest;
  private boolean hasPartialTlsRecord;

  /** The first gap within the current TLS record, which has delayed each request in it. */
  private OptionalLong tlsStallNanos = OptionalLong.empty();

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
    Times requestTimes = times;
    times = Times.NONE;
    hasPartialRequest = false;
    return requestTimes;
  }

  void recordResponse(boolean hasPipelinedRequest) {
    if (isIdle() && !hasPipelinedRequest) {
      lastActivityNanos = System.nanoTime();
    }
  }

  private boolean isIdle() {
    return !hasPartialRequest && !hasPartialTlsRecord;
  }

  private OptionalLong selectFirstGap(OptionalLong earlierStartNanos) {
    return OptionalLong.of(earlierStartNanos.orElse(lastActivityNanos));
  }
}
