package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.ReadContext;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requesting side of ReadIndex and of leases, on any member including the leader. */
final class ReadTracker {
  /** Further confirmations are merged, which bounds memory while this member lags. */
  private static final int MAX_CONFIRMATIONS = 64;

  /** Reads and a lease that become usable when {@code readIndex} is applied. */
  private record Confirmation(long readIndex, long readId, long leaseExpiryNanos) {
    Confirmation merge(Confirmation other) {
      return new Confirmation(
          Math.max(readIndex, other.readIndex),
          Math.max(readId, other.readId),
          Math.max(leaseExpiryNanos, other.leaseExpiryNanos));
    }
  }

  private final Replica replica;
  private final List<Confirmation> confirmations = new ArrayList<>();

  // Invariant: readyReadId <= confirmedReadId <= requestedReadId <= lastReadId.
  private long readyReadId;
  private long confirmedReadId;
  private long requestedReadId;
  private long lastReadId;

  private long requestTerm;
  private long lastRequestNanos = Long.MIN_VALUE;
  private long lastLeaseRequestNanos = Long.MIN_VALUE;

  /** An unanswered lease request is abandoned at this time, unless the host repeats it. */
  private long leaseDemandExpiryNanos = Long.MIN_VALUE;

  private long leaseRenewalNanos = Long.MIN_VALUE;
  private long leaseExpiryNanos = Long.MIN_VALUE;

  ReadTracker(Replica replica) {
    this.replica = replica;
  }

  long requestRead() {
    return ++lastReadId;
  }

  void cancelReads() {
    readyReadId = lastReadId;
    confirmedReadId = lastReadId;
    requestedReadId = lastReadId;
  }

  long getLeaseExpiryNanos() {
    return leaseExpiryNanos;
  }

  boolean hasLease(long nowNanos) {
    return nowNanos < leaseExpiryNanos;
  }

  /** Returns whether the call created demand for a lease. */
  boolean requestLease(long nowNanos) {
    if (!replica.options.isLeaseEnabled() || nowNanos < leaseRenewalNanos) {
      return false;
    }
    boolean isNewDemand = nowNanos >= leaseDemandExpiryNanos;
    leaseDemandExpiryNanos = nowNanos + replica.options.leaseDurationNanos();
    return isNewDemand;
  }

  boolean hasDemand(long nowNanos) {
    return readyReadId < lastReadId || nowNanos < leaseDemandExpiryNanos;
  }

  /** Returns the request that is due for the current leader, if any. */
  @Nullable ReadRequest pollRequest(long nowNanos) {
    // A request can confirm the leader's term, which a recovering member may have left before.
    if (replica.leaderId == 0 || replica.isRecovering()) {
      return null;
    }
    if (requestTerm != replica.getTerm()) {
      requestTerm = replica.getTerm();
      lastRequestNanos = Long.MIN_VALUE;
      lastLeaseRequestNanos = Long.MIN_VALUE;
    }
    // A lease must still be renewed long before it expires.
    long retryNanos =
        Math.clamp(
            replica.options.getLeaseRenewalIntervalNanos(),
            replica.getRetryIntervalNanos(),
            replica.getRequestIntervalNanos());
    boolean hasLeaseDemand = nowNanos < leaseDemandExpiryNanos;
    boolean isLeaseDue = hasLeaseDemand && nowNanos >= lastLeaseRequestNanos + retryNanos;
    boolean isRetryDue =
        confirmedReadId < requestedReadId && nowNanos >= lastRequestNanos + retryNanos;
    ReadRequest request = null;
    if (isLeaseDue || isRetryDue || requestedReadId < lastReadId) {
      if (isRetryDue) {
        replica.counters.increment(Event.READ_RETRIED);
      }
      boolean isDeferrable =
          confirmedReadId == lastReadId
              && hasLease(nowNanos + replica.options.leaseDurationNanos() / 2);
      requestedReadId = lastReadId;
      lastRequestNanos = nowNanos;
      lastLeaseRequestNanos = isLeaseDue ? nowNanos : lastLeaseRequestNanos;

      ReadContext context =
          new ReadContext(replica.getStatus().bootId(), lastReadId, nowNanos, isLeaseDue);
      request = new ReadRequest(requestTerm, context, replica.appliedIndex, isDeferrable);
    }
    if (confirmedReadId < requestedReadId) {
      replica.scheduleTick(lastRequestNanos + retryNanos);
    }
    if (hasLeaseDemand) {
      replica.scheduleTick(lastLeaseRequestNanos + retryNanos);
    }
    return request;
  }

  void onResponse(ReadResponse response) {
    ReadContext context = response.context();
    if (context.bootId() != replica.getStatus().bootId()) {
      return;
    }
    long durationNanos = replica.options.leaseDurationNanos();
    long renewalNanos = context.sentNanos() + replica.options.getLeaseRenewalIntervalNanos();
    if (context.isLeaseRequested() && renewalNanos > leaseRenewalNanos) {
      leaseRenewalNanos = renewalNanos;
      leaseDemandExpiryNanos = Long.MIN_VALUE;
    }
    confirmedReadId = Math.max(confirmedReadId, context.readId());
    // This member may be part of the quorum behind the lease, so its later votes must carry it.
    boolean isLeaseUsable = response.isLeaseGranted() && response.term() == replica.getTerm();
    if (isLeaseUsable) {
      replica.leaseHorizon.onLeaseRequested(context.sentNanos());
    }
    Confirmation confirmation =
        new Confirmation(
            response.readIndex(),
            context.readId(),
            isLeaseUsable ? context.sentNanos() + durationNanos : Long.MIN_VALUE);
    if (confirmations.size() == MAX_CONFIRMATIONS) {
      confirmation = confirmation.merge(confirmations.removeLast());
    }
    confirmations.add(confirmation);
  }

  /** Activates the confirmations that are applied. Returns the new ready read id, or 0. */
  long pollReadyReadId() {
    if (confirmations.isEmpty()) {
      return 0;
    }
    long previousReadId = readyReadId;
    for (var iterator = confirmations.iterator(); iterator.hasNext(); ) {
      Confirmation confirmation = iterator.next();
      if (confirmation.readIndex() <= replica.appliedIndex) {
        readyReadId = Math.max(readyReadId, confirmation.readId());
        leaseExpiryNanos = Math.max(leaseExpiryNanos, confirmation.leaseExpiryNanos());
        iterator.remove();
      }
    }
    return readyReadId > previousReadId ? readyReadId : 0;
  }
}
