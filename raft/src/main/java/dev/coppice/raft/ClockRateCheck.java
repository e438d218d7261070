package dev.coppice.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects that a member's clock runs slower than {@link ClockDrift} allows, so that its lease would
 * outlast the leader's record of it.
 */
final class ClockRateCheck {
  /** A message that is delayed by more than this counts as drift, until a timely one follows. */
  private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(250);

  private boolean hasReading;
  private long lastBootId;
  private long lastSentNanos;
  private long lastReceivedNanos;

  /** How much the local clock has recently gained beyond the allowed drift. */
  private long excessNanos;

  void recordReading(long bootId, long sentNanos, long receivedNanos) {
    long gainNanos =
        receivedNanos - lastReceivedNanos - ClockDrift.computeMaxNanos(sentNanos - lastSentNanos);
    excessNanos =
        hasReading && bootId == lastBootId
            ? Math.clamp(excessNanos + gainNanos, 0, 2 * TOLERANCE_NANOS)
            : 0;
    hasReading = true;
    lastBootId = bootId;
    lastSentNanos = sentNanos;
    lastReceivedNanos = receivedNanos;
  }

  boolean isTooSlow() {
    return excessNanos > TOLERANCE_NANOS;
  }
}
