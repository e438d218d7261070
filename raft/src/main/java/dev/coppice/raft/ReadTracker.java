package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.ReadContext;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requesting side of ReadIndex, on any member including the leader. */
final class ReadTracker {
  /** Further confirmations are merged, which bounds memory while this member lags. */
  private static final int MAX_CONFIRMATIONS = 64;

  /** The reads up to {@code readId} become ready when {@code readIndex} is applied. */
  private record Confirmation(long readIndex, long readId) {
    Confirmation merge(Confirmation other) {
      return new Confirmation(Math.max(readIndex, other.readIndex), Math.max(readId, other.readId));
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

  boolean hasDemand() {
    return readyReadId < lastReadId;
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
    }
    long retryNanos = replica.getRequestIntervalNanos();
    boolean isRetryDue =
        confirmedReadId < requestedReadId && nowNanos >= lastRequestNanos + retryNanos;
    ReadRequest request = null;
    if (isRetryDue || requestedReadId < lastReadId) {
      if (isRetryDue) {
        replica.counters.increment(Event.READ_RETRIED);
      }
      requestedReadId = lastReadId;
      lastRequestNanos = nowNanos;
      request =
          new ReadRequest(requestTerm, new ReadContext(replica.getStatus().bootId(), lastReadId));
    }
    if (confirmedReadId < requestedReadId) {
      replica.scheduleTick(lastRequestNanos + retryNanos);
    }
    return request;
  }

  void onResponse(ReadResponse response) {
    ReadContext context = response.context();
    if (context.bootId() != replica.getStatus().bootId()) {
      return;
    }
    confirmedReadId = Math.max(confirmedReadId, context.readId());
    Confirmation confirmation = new Confirmation(response.readIndex(), context.readId());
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

        iterator.remove();
      }
    }
    return readyReadId > previousReadId ? readyReadId : 0;
  }
}
