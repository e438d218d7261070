package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader's record of the members that may hold a read lease, which bounds the reportable index.
 *
 * <p>A new leader does not know who holds the leases of earlier terms, so it treats every member as
 * a holder until its {@link LeaseHorizon}. That delays a write only while some member does not
 * apply it. A recently removed member cannot be tracked, so its lease is waited out.
 */
final class LeaseTable {
  private static final class Holder {
    long expiryNanos = Long.MIN_VALUE;
    long appliedIndex;

    /** The read index of the previous request, which must be applied before the next grant. */
    long requiredIndex;
  }

  private final Replica replica;
  private final Map<Long, Holder> holders = new HashMap<>();
  private final long removedHolderExpiryNanos;
  private long reportableIndex;

  LeaseTable(Replica replica) {
    this.replica = replica;
    removedHolderExpiryNanos = replica.leaseHorizon.getRemovedHolderExpiryNanos();
    for (long memberId : replica.getConfiguration().getMembers()) {
      if (memberId != replica.memberId) {
        getHolder(memberId).expiryNanos = replica.leaseHorizon.getExpiryNanos();
      }
    }
  }

  long getReportableIndex() {
    return reportableIndex;
  }

  boolean isHolder(long memberId, long nowNanos) {
    Holder holder = holders.get(memberId);
    return holder != null && nowNanos < holder.expiryNanos;
  }

  void onApplied(long memberId, long appliedIndex) {
    Holder holder = getHolder(memberId);
    holder.appliedIndex = Math.max(holder.appliedIndex, appliedIndex);
  }

  /**
   * Grants a lease unless the member has yet to apply the read index of its previous request. A
   * lagging holder therefore gets at most one more lease after a write commits.
   */
  boolean tryGrant(long memberId, long readIndex, long expiryNanos) {
    Holder holder = getHolder(memberId);
    boolean isGranted = holder.appliedIndex >= holder.requiredIndex;
    holder.requiredIndex = readIndex;
    if (isGranted) {
      holder.expiryNanos = Math.max(holder.expiryNanos, expiryNanos);
    }
    return isGranted;
  }

  /** Forgets a member that has confirmed its removal. */
  void release(long memberId, long nowNanos) {
    if (isHolder(memberId, nowNanos)) {
      replica.counters.increment(Event.LEASE_RELEASED_BY_REMOVAL);
    }
    holders.remove(memberId);
  }

  void pruneRemovedMembers(long nowNanos) {
    holders
        .keySet()
        .removeIf(
            memberId ->
                !replica.getConfiguration().contains(memberId) && !isHolder(memberId, nowNanos));
  }

  /** Advances the reportable index, and schedules a tick for each lease that holds it back. */
  void poll(long nowNanos) {
    if (reportableIndex == replica.appliedIndex) {
      return;
    }
    if (nowNanos < removedHolderExpiryNanos) {
      replica.scheduleTick(removedHolderExpiryNanos);
      return;
    }
    long index = replica.appliedIndex;
    for (Holder holder : holders.values()) {
      if (nowNanos < holder.expiryNanos && holder.appliedIndex < replica.appliedIndex) {
        index = Math.min(index, holder.appliedIndex);
        replica.scheduleTick(holder.expiryNanos);
      }
    }
    reportableIndex = Math.max(reportableIndex, index);
  }

  private Holder getHolder(long memberId) {
    return holders.computeIfAbsent(memberId, _ -> new Holder());
  }
}
