package dev.coppice.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * A timeout that starts at a leader's election and is measured on the clocks of its other voters.
 * Each clock counts from its first reading in the term, so the leader's clock has no influence.
 */
final class VoterClockTimeout {
  private final long durationNanos;
  private final Map<Long, Long> startNanosByBootId = new HashMap<>();
  private boolean isExpired;

  VoterClockTimeout(long durationNanos) {
    this.durationNanos = durationNanos;
    isExpired = durationNanos == 0;
  }

  /**
   * Records the time in a voter's response of this term.
   *
   * @param sentNanos 0 from a voter of 0.5.0, which may be the only one that answers
   */
  void recordReading(long bootId, long sentNanos) {
    if (!isExpired) {
      long startNanos = startNanosByBootId.computeIfAbsent(bootId, _ -> sentNanos);
      isExpired = sentNanos == 0 || sentNanos - startNanos >= durationNanos;
    }
  }

  boolean isExpired() {
    return isExpired;
  }
}
