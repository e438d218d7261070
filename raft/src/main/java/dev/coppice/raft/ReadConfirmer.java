package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import java.util.ArrayDeque;

/**
 * The leader's side of ReadIndex and of lease requests. A request is answered only after a quorum
 * has acknowledged an append that was sent after the request arrived, unless the requester and the
 * leader are a quorum themselves.
 */
final class ReadConfirmer {
  /** Requests beyond this limit are dropped; their senders retry. */
  private static final int MAX_PENDING_REQUESTS = 16_384;

  private record PendingRequest(
      long memberId, ReadRequest request, long sequence, long leaseExpiryNanos) {}

  private final Replica replica;
  private final Replication replication;
  private final LeaseTable leases;
  private final ReadTracker localReads;
  private final ArrayDeque<PendingRequest> pendingRequests = new ArrayDeque<>();

  ReadConfirmer(
      Replica replica, Replication replication, LeaseTable leases, ReadTracker localReads) {
    this.replica = replica;
    this.replication = replication;
    this.leases = leases;
    this.localReads = localReads;
  }

  void onRequest(long memberId, ReadRequest request, long nowNanos) {
    if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      replica.counters.increment(Event.READ_QUEUE_OVERFLOWED);
      return;
    }
    if (request.context().isLeaseRequested()) {
      replica.leaseHorizon.onLeaseRequested(nowNanos);
    }
    Progress progress = replication.findProgress(memberId);
    if (progress != null) {
      progress.clockRate.recordReading(
          request.context().bootId(), request.context().sentNanos(), nowNanos);
    }
    long expiryNanos = replica.leaseHorizon.computeExpiryNanos(nowNanos);
    if (isSelfConfirming(memberId, request)) {
      pendingRequests.addFirst(new PendingRequest(memberId, request, 0, expiryNanos));
    } else {
      long sequence = replication.startConfirmation(request.isDeferrable());
      pendingRequests.add(new PendingRequest(memberId, request, sequence, expiryNanos));
    }
  }

  /**
   * A request of the current term shows what an acknowledgment would: its sender had not voted in a
   * later term when the reads began, and it uses the lease only if its lease horizon covers it
   * before any such vote.
   */
  private boolean isSelfConfirming(long memberId, ReadRequest request) {
    Configuration configuration = replica.getConfiguration();
    return request.term() == replica.getTerm()
        && memberId != replica.memberId
        && configuration.getQuorumSize() == 2
        && configuration.isVoter(memberId)
        && configuration.isVoter(replica.memberId);
  }

  /** Answers the confirmed requests. The leader must have committed an entry of its term. */
  void poll(long nowNanos) {
    if (pendingRequests.isEmpty()) {
      return;
    }
    long confirmedSequence = replication.getQuorumSequence();
    while (!pendingRequests.isEmpty()
        && pendingRequests.getFirst().sequence() <= confirmedSequence) {
      sendResponse(pendingRequests.removeFirst(), nowNanos);
    }
  }

  private void sendResponse(PendingRequest pending, long nowNanos) {
    long readIndex = replica.getCommitIndex();
    boolean isLeaseGranted = false;
    if (pending.request().context().isLeaseRequested()) {
      isLeaseGranted = tryGrantLease(pending, readIndex);
      replica.counters.increment(isLeaseGranted ? Event.LEASE_GRANTED : Event.LEASE_REFUSED);
    }
    ReadResponse response =
        new ReadResponse(replica.getTerm(), pending.request().context(), readIndex, isLeaseGranted);
    Progress progress = replication.findProgress(pending.memberId());
    if (progress != null) {
      progress.expediteEntries(readIndex, nowNanos);
      replica.send(pending.memberId(), response, pending.request().isDeferrable());
    } else if (pending.memberId() == replica.memberId) {
      localReads.onResponse(response);
    }
  }

  private boolean tryGrantLease(PendingRequest pending, long readIndex) {
    long memberId = pending.memberId();
    // Later leaders must find every holder in their configuration, or see its removal.
    if (!replica.options.isLeaseEnabled()
        || !replica.getConfiguration().contains(memberId)
        || !replica.getCommittedConfiguration().contains(memberId)) {
      return false;
    }
    Progress progress = replication.findProgress(memberId);
    if (progress == null) {
      // The leader needs no record of its own lease: it reports only what it has applied.
      return true;
    }
    long appliedIndex = pending.request().appliedIndex();
    leases.onApplied(memberId, appliedIndex);
    return progress.isNear(appliedIndex)
        && !progress.clockRate.isTooSlow()
        && leases.tryGrant(memberId, readIndex, pending.leaseExpiryNanos());
  }
}
