package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import dev.coppice.raft.state.Configuration;
import java.util.ArrayDeque;

/**
 * The leader's side of ReadIndex. A request is answered only after a quorum has acknowledged an
 * append that was sent after the request arrived, unless the requester and the leader are a quorum
 * themselves.
 */
final class ReadConfirmer {
  /** Requests beyond this limit are dropped; their senders retry. */
  private static final int MAX_PENDING_REQUESTS = 16_384;

  private record PendingRequest(long memberId, ReadRequest request, long sequence) {}

  private final Replica replica;
  private final Replication replication;

  private final ReadTracker localReads;
  private final ArrayDeque<PendingRequest> pendingRequests = new ArrayDeque<>(0);

  ReadConfirmer(Replica replica, Replication replication, ReadTracker localReads) {
    this.replica = replica;
    this.replication = replication;

    this.localReads = localReads;
  }

  void onRequest(long memberId, ReadRequest request) {
    if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      replica.counters.increment(Event.READ_QUEUE_OVERFLOWED);
      return;
    }
    if (isSelfConfirming(memberId, request)) {
      pendingRequests.addFirst(new PendingRequest(memberId, request, 0));
    } else {
      long sequence = replication.startConfirmation();
      pendingRequests.add(new PendingRequest(memberId, request, sequence));
    }
  }

  /**
   * A request of the current term shows what an acknowledgment would: its sender had not voted in a
   * later term when the reads began.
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
    ReadResponse response =
        new ReadResponse(replica.getTerm(), pending.request().context(), readIndex);
    Progress progress = replication.findProgress(pending.memberId());
    if (progress != null) {
      progress.expediteEntries(readIndex, nowNanos);
      replica.send(pending.memberId(), response);
    } else if (pending.memberId() == replica.memberId) {
      localReads.onResponse(response);
    }
  }
}
