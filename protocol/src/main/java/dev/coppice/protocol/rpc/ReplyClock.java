package dev.coppice.protocol.rpc;

/**
 * Detects that a peer's wall clock has gained on the local one, as it does during a hidden pause of
 * this process. A reply is created between its call's start and end, which bounds the peer's lead
 * on both sides, so no delay causes a false alarm.
 */
final class ReplyClock {
  /** An upper bound on the lead. The clocks are assumed to agree until a reply refutes that. */
  private long maxLeadMillis;

  private long lastGainNanos = Long.MIN_VALUE;

  /** Records a reply whose time exceeds the local one at its arrival by {@code leadMillis}. */
  void recordReply(long leadMillis, long roundTripMillis, long nowNanos) {
    if (leadMillis - maxLeadMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS) {
      lastGainNanos = nowNanos;
      maxLeadMillis = leadMillis + roundTripMillis;
    } else {
      maxLeadMillis = Math.min(maxLeadMillis, leadMillis + roundTripMillis);
    }
  }

  boolean hasGainedSince(long startNanos) {
    return lastGainNanos >= startNanos;
  }
}
