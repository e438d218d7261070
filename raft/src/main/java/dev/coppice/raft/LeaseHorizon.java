package dev.coppice.raft;

/**
 * A member's upper bound on the expiry of the leases that it may have helped to confirm.
 *
 * <p>A leader extends its horizon when a lease request arrives, a holder when the grant arrives,
 * and every append and vote carries the sender's remaining time. A lease is granted only after a
 * quorum has done so or answered a later append, so every later leader learns of it from a voter or
 * from the append that brought it a newer entry. A group without recent leases therefore has no
 * wait after an election.
 */
final class LeaseHorizon {
  private final long maxLifetimeNanos;
  private long expiryNanos = Long.MIN_VALUE;

  /** No member outside this log's latest configuration holds a lease after this time. */
  private long removalExpiryNanos = Long.MIN_VALUE;

  LeaseHorizon(RaftOptions options) {
    long durationNanos = options.isLeaseEnabled() ? options.leaseDurationNanos() : 0;
    maxLifetimeNanos = ClockDrift.computeMaxNanos(durationNanos);
  }

  /** Returns the local time by which a lease requested before {@code nowNanos} has expired. */
  long computeExpiryNanos(long nowNanos) {
    return nowNanos + maxLifetimeNanos;
  }

  long getExpiryNanos() {
    return expiryNanos;
  }

  long getRemovedHolderExpiryNanos() {
    return Math.min(expiryNanos, removalExpiryNanos);
  }

  long getRemainingNanos(long nowNanos) {
    return expiryNanos > nowNanos ? expiryNanos - nowNanos : 0;
  }

  void extend(long nowNanos, long remainingNanos) {
    if (remainingNanos > 0) {
      expiryNanos = Math.max(expiryNanos, nowNanos + remainingNanos);
    }
  }

  void onLeaseRequested(long nowNanos) {
    extend(nowNanos, maxLifetimeNanos);
  }

  void onMemberRemoved(long nowNanos) {
    removalExpiryNanos = computeExpiryNanos(nowNanos);
  }

  /** Assumes the worst case after a restart or a snapshot, which hide the recent history. */
  void onHistoryLost(long nowNanos) {
    onLeaseRequested(nowNanos);
    onMemberRemoved(nowNanos);
  }
}
