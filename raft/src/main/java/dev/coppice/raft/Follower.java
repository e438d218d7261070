package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRejection;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.AppendResponse;
import dev.coppice.raft.RaftMessage.RecoveryPoint;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.List;

/** The receiving side of replication, for voters and learners. */
final class Follower {
  private final Replica replica;
  private final RaftLog log;

  /** The term to which the next seven fields refer. */
  private long term;

  private long sourceId;
  private long acceptedSequence;

  /** The log equals the leader's up to this index. */
  private long receivedIndex;

  private long reportedMatchIndex;

  /** The leader's highest known commit index. A probe can report it before the entries arrive. */
  private long announcedCommitIndex;

  /** The part of {@code receivedIndex} that the leader has committed. */
  private long leaderCommitIndex;

  /** The index of the leader's {@link RecoveryPoint} for this run, or 0. */
  private long recoveryIndex;

  private boolean isResponseDue;
  private boolean isResponseUrgent;
  private long leaderCompactedIndex;

  /** The minimum index of a required snapshot that the host has not been told of, or 0. */
  private long unreportedSnapshotIndex;

  Follower(Replica replica) {
    this.replica = replica;
    log = replica.log;
  }

  void onAppendRequest(long leaderId, AppendRequest request) {
    if (term != request.term()) {
      term = request.term();
      sourceId = leaderId;
      acceptedSequence = 0;
      receivedIndex = 0;
      reportedMatchIndex = 0;
      announcedCommitIndex = 0;
      leaderCommitIndex = 0;
      recoveryIndex = 0;
    }
    RecoveryPoint point = request.recoveryPoint();
    if (recoveryIndex == 0 && point != null && point.bootId() == replica.getStatus().bootId()) {
      recoveryIndex = point.index();
    }

    if (findCommittedConflictIndex(request) != 0) {
      return;
    }
    if (request.previousIndex() >= log.getCompactedIndex()
        && !log.matches(request.previousIndex(), request.previousTerm())) {
      rejectRequest(request);
      return;
    }
    mergeEntries(request.entries());
    long lastIndex = request.previousIndex() + request.entries().size();
    acceptedSequence = Math.max(acceptedSequence, request.sequence());
    receivedIndex = Math.max(receivedIndex, lastIndex);
    leaderCompactedIndex = request.compactedIndex();
    isResponseUrgent |= request.isUrgent();
    isResponseDue |=
        request.entries().isEmpty() || lastIndex <= reportedMatchIndex || replica.isLearner();
    onLeaderCommit(request.commitIndex());
  }

  /**
   * Returns whether {@code request}, from the leader of the current term, shows that the group has
   * lost a committed entry.
   *
   * <p>A snapshot comes from any replica, so it may contradict the uncommitted entries of a deposed
   * leader whose term this member still follows. Such a request is only ignored.
   */
  boolean provesDivergence(AppendRequest request) {
    long index = findCommittedConflictIndex(request);
    return index != 0 && (index > log.getCompactedIndex() || index <= request.commitIndex());
  }

  /** Takes a commit index from the leader of the current term. */
  void onLeaderCommit(long commitIndex) {
    if (term == replica.getTerm()) {
      announcedCommitIndex = Math.max(announcedCommitIndex, commitIndex);
      leaderCommitIndex =
          Math.max(leaderCommitIndex, Math.min(announcedCommitIndex, receivedIndex));
      replica.advanceCommitIndex(leaderCommitIndex);
    }
  }

  /** Ends the recovery once its entry is both committed and durable here. */
  void pollRecovery() {
    if (replica.isRecovering()
        && recoveryIndex != 0
        && Math.min(leaderCommitIndex, replica.durability.getDurableIndex()) >= recoveryIndex) {
      replica.endRecovery();
      isResponseUrgent = true;
    }
  }

  /** Replaces the log up to {@code snapshot}, whose index must exceed the commit index. */
  void installSnapshot(SnapshotMetadata snapshot) {
    replica.counters.increment(Event.SNAPSHOT_INSTALLED);
    if (log.matches(snapshot.index(), snapshot.term())) {
      // The entries after the snapshot may have been acknowledged, so they must stay.
      replica.counters.increment(Event.SNAPSHOT_RETAINED_SUFFIX);
      log.compact(snapshot.index(), snapshot.index(), 0);
    } else {
      replica.durability.onTruncated(replica.getCommitIndex());
      log.reset(snapshot);
      receivedIndex = 0;
    }
    replica.advanceCommitIndex(snapshot.index());
    replica.appliedIndex = snapshot.index();

    replica.durability.requireBarrier();
    unreportedSnapshotIndex = 0;
    isResponseUrgent = true;
  }

  /** See {@link RaftNode#appendCommittedEntries}. The response tells the leader where to go on. */
  void appendCommittedEntries(List<Entry> entries) {
    mergeEntries(entries);
    replica.advanceCommitIndex(entries.getLast().index());
    isResponseUrgent = true;
  }

  private void mergeEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.index() > log.getCompactedIndex() && !log.matches(entry.index(), entry.term())) {
        if (entry.index() <= log.getLastIndex()) {
          replica.truncateLog(entry.index());
        }
        log.append(entry);
      }
    }
  }

  /** Returns the minimum index of a required snapshot once per rejected append, otherwise 0. */
  long pollRequiredSnapshotIndex() {
    long index = unreportedSnapshotIndex;
    unreportedSnapshotIndex = 0;
    return index > replica.getCommitIndex() ? index : 0;
  }

  /** Returns the sender of the latest append. */
  long getSourceId() {
    return sourceId;
  }

  /** Sends at most one response for everything since the previous flush, and compacts the log. */
  void poll(long nowNanos) {
    long matchIndex = Math.min(receivedIndex, replica.durability.getDurableIndex());
    boolean isLearner = replica.isLearner();
    boolean hasNewMatch = matchIndex > reportedMatchIndex;
    if (sourceId != 0
        && term == replica.getTerm()
        && (isResponseDue || isResponseUrgent || hasNewMatch)) {
      replica.send(
          sourceId,
          new AppendResponse(
              term,
              acceptedSequence,
              receivedIndex,
              matchIndex,
              replica.appliedIndex,
              replica.getStatus(),
              nowNanos),
          !isResponseUrgent && !replica.isRecovering() && (isLearner || !hasNewMatch));
      reportedMatchIndex = matchIndex;
    }
    isResponseDue = false;
    isResponseUrgent = false;
    // A voter keeps what the leader keeps, because it may have to serve the same members.
    log.compact(
        replica.appliedIndex,
        isLearner ? replica.appliedIndex : leaderCompactedIndex,
        replica.options.maxSnapshotRetainedBytes());
  }

  /** Returns the first index at which {@code request} contradicts a committed entry, or 0. */
  private long findCommittedConflictIndex(AppendRequest request) {
    long index = request.previousIndex();
    long lastIndex = Math.min(index + request.entries().size(), replica.getCommitIndex());
    for (int offset = -1; index <= lastIndex; index++, offset++) {
      long leaderTerm = offset < 0 ? request.previousTerm() : request.entries().get(offset).term();
      // The terms of compacted entries are unknown, but never decrease along a log.
      if (index < log.getCompactedIndex()
          ? leaderTerm > log.getTerm(log.getCompactedIndex())
          : leaderTerm != log.getTerm(index)) {
        return index;
      }
    }
    return 0;
  }

  private void rejectRequest(AppendRequest request) {
    long hintIndex = log.findLastIndex(request.previousIndex() - 1, request.previousTerm());
    replica.send(
        sourceId,
        new AppendRejection(
            term, request.sequence(), hintIndex, log.getTerm(hintIndex), replica.getStatus()));
    if (request.previousIndex() == request.compactedIndex()) {
      replica.counters.increment(Event.SNAPSHOT_REQUIRED);
      unreportedSnapshotIndex = request.compactedIndex();
    }
  }
}
