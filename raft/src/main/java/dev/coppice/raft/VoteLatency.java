package dev.coppice.raft;

/**
 * Measures how long voters take to persist a vote, so that an election can wait for slow disks.
 * Only a grant that arrives raises the estimate: lost messages and split votes cause no backoff.
 */
final class VoteLatency {
  /** Limits what one grant adds, because its voter may only have been paused. */
  private static final int MAX_GROWTH_FACTOR = 4;

  /** An extension expires after this multiple of itself. */
  private static final int LIFETIME_FACTOR = 16;

  private final long electionTimeoutNanos;
  private long requestNanos;
  private long maxExtensionNanos;
  private long extensionNanos;
  private long expiryNanos = Long.MIN_VALUE;

  VoteLatency(long electionTimeoutNanos) {
    this.electionTimeoutNanos = electionTimeoutNanos;
  }

  /** Records that this member's vote is durable, so that a candidate's requests have left. */
  void startRound(long nowNanos) {
    requestNanos = nowNanos;
    maxExtensionNanos = MAX_GROWTH_FACTOR * (getExtensionNanos(nowNanos) + electionTimeoutNanos);
  }

  /** Records a grant of the latest round, even if that has timed out. */
  void recordGrant(long nowNanos) {
    extensionNanos = Math.min(2 * (nowNanos - requestNanos), maxExtensionNanos);
    expiryNanos = nowNanos + LIFETIME_FACTOR * extensionNanos;
  }

  /** Returns the time to add to the timeout that follows a vote. */
  long getExtensionNanos(long nowNanos) {
    return nowNanos < expiryNanos ? extensionNanos : 0;
  }
}
