package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendResponse;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's record of the members that may hold a read lease, which bounds the reportable index.
 *
 * <p>A new leader does not know who holds the leases of earlier terms, so it treats every member as
 * a holder until its {@link LeaseHorizon}. That delays a write only while some member does not
 * apply it. A recently removed member cannot be tracked, so its lease is waited out.
 *
 * <p>A lease ends only when another voter's clock agrees, in case that of the leader is too fast.
 */
final class LeaseTable {
  private static final long CLOCK_REQUEST_INTERVAL_NANOS = 20_000_000;

  private static final class Holder {
    long expiryNanos = Long.MIN_VALUE;
    long appliedIndex;
    boolean mayHoldEarlierLease;

    /** The read index of the previous request, which must be applied before the next grant. */
    long requiredIndex;

    /** The expiry on each voter's clock, by boot id. Null once one of them has confirmed it. */
    @Nullable Map<Long, Long> expiryNanosByBootId;
  }

  /** A voter's time in its last response, which arrived at {@code receivedNanos}. */
  private record ClockReading(long bootId, long sentNanos, long receivedNanos) {
    long convertNanos(long localNanos) {
      return sentNanos + (localNanos - receivedNanos);
    }
  }

  private final Replica replica;
  private final Map<Long, Holder> holders = new HashMap<>();
  private final long removedHolderExpiryNanos;
  private final VoterClockTimeout earlierLeaseTimeout;
  private final VoterClockTimeout removedHolderTimeout;
  private final Map<Long, ClockReading> readingsByVoterId = new HashMap<>();
  private long reportableIndex;
  private boolean needsClockReading;
  private long nextClockRequestNanos = Long.MIN_VALUE;

  LeaseTable(Replica replica, long nowNanos) {
    this.replica = replica;
    removedHolderExpiryNanos = replica.leaseHorizon.getRemovedHolderExpiryNanos();
    earlierLeaseTimeout = createTimeout(replica.leaseHorizon.getExpiryNanos(), nowNanos);
    removedHolderTimeout = createTimeout(removedHolderExpiryNanos, nowNanos);
    for (long memberId : replica.getConfiguration().getMembers()) {
      if (memberId != replica.memberId) {
        Holder holder = getHolder(memberId);
        holder.expiryNanos = replica.leaseHorizon.getExpiryNanos();
        holder.mayHoldEarlierLease = true;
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

  void recordClock(long memberId, AppendResponse response, long nowNanos) {
    if (replica.getConfiguration().isVoter(memberId)) {
      readingsByVoterId.put(
          memberId, new ClockReading(response.status().bootId(), response.sentNanos(), nowNanos));
      earlierLeaseTimeout.recordReading(response.status().bootId(), response.sentNanos());
      removedHolderTimeout.recordReading(response.status().bootId(), response.sentNanos());
    }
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
      Map<Long, Long> expiries = new HashMap<>();
      for (ClockReading reading : readingsByVoterId.values()) {
        expiries.put(reading.bootId(), reading.convertNanos(holder.expiryNanos));
      }
      holder.expiryNanosByBootId = expiries;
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
    readingsByVoterId.keySet().removeIf(memberId -> !replica.getConfiguration().isVoter(memberId));
    holders
        .keySet()
        .removeIf(
            memberId ->
                !replica.getConfiguration().contains(memberId)
                    && !isHolder(memberId, nowNanos)
                    && confirmExpiry(getHolder(memberId)));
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
    if (isPending(removedHolderTimeout)) {
      needsClockReading = true;
      return;
    }
    long index = replica.appliedIndex;
    for (Holder holder : holders.values()) {
      if (holder.appliedIndex >= replica.appliedIndex) {
        continue;
      }
      if (nowNanos < holder.expiryNanos) {
        index = Math.min(index, holder.appliedIndex);
        replica.scheduleTick(holder.expiryNanos);
      } else if (!confirmExpiry(holder)) {
        index = Math.min(index, holder.appliedIndex);
        needsClockReading = true;
      }
    }
    reportableIndex = Math.max(reportableIndex, index);
  }

  /** Returns whether the voters must now be asked for their times, as of the last poll. */
  boolean pollClockRequest(long nowNanos) {
    if (!needsClockReading) {
      return false;
    }
    needsClockReading = false;
    boolean isDue = nowNanos >= nextClockRequestNanos;
    if (isDue) {
      nextClockRequestNanos = nowNanos + CLOCK_REQUEST_INTERVAL_NANOS;
    }
    replica.scheduleTick(nextClockRequestNanos);
    return isDue;
  }

  /** Returns whether a lease that has expired on this clock has also done so on another voter's. */
  private boolean confirmExpiry(Holder holder) {
    if (holder.mayHoldEarlierLease && isPending(earlierLeaseTimeout)) {
      return false;
    }
    Map<Long, Long> expiries = holder.expiryNanosByBootId;
    if (expiries == null || readingsByVoterId.isEmpty()) {
      return true;
    }
    for (ClockReading reading : readingsByVoterId.values()) {
      long expiryNanos =
          expiries.getOrDefault(reading.bootId(), reading.convertNanos(holder.expiryNanos));
      if (replica.leaseHorizon.computeExpiryNanos(reading.receivedNanos()) >= holder.expiryNanos) {
        // This reading followed the request, which bounds the error of an old one.
        expiryNanos =
            Math.min(expiryNanos, replica.leaseHorizon.computeExpiryNanos(reading.sentNanos()));
      }
      if (reading.sentNanos() == 0 || reading.sentNanos() >= expiryNanos) {
        holder.expiryNanosByBootId = null;
        return true;
      }
      expiries.put(reading.bootId(), expiryNanos);
    }
    return false;
  }

  /** A sole voter has no other clock, and a voter that it adds later must not repeat its wait. */
  private VoterClockTimeout createTimeout(long expiryNanos, long nowNanos) {
    boolean hasOtherVoter = replica.getConfiguration().voters().length > 1;
    return new VoterClockTimeout(
        hasOtherVoter && expiryNanos > nowNanos ? expiryNanos - nowNanos : 0);
  }

  private boolean isPending(VoterClockTimeout timeout) {
    return !timeout.isExpired() && !readingsByVoterId.isEmpty();
  }

  private Holder getHolder(long memberId) {
    return holders.computeIfAbsent(memberId, _ -> new Holder());
  }
}
