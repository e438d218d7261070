package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.HaltNotice;
import dev.coppice.raft.RaftMessage.MemberStatus;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.PersistentState;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The state that all roles of one member share. */
final class Replica {

  /** The deadline of a timer that is not running. */
  static final long NO_DEADLINE = Long.MAX_VALUE;

  final long memberId;
  final RaftOptions options;
  final RaftLog log;
  final Durability durability;

  final RaftCounters counters = new RaftCounters();

  /** The leader of the current term, or 0 if it is unknown or unresponsive. */
  long leaderId;

  long appliedIndex;

  /** See {@link RaftNode#restoreCommitPosition}. */
  LogPosition earlierCommit = LogPosition.NONE;

  /** The earliest timer that the components registered during the latest pass of a flush. */
  long nextDeadlineNanos = NO_DEADLINE;

  private final RaftHost host;
  private MemberStatus status;
  private long term;
  private long votedFor;
  private long commitIndex;
  private boolean isHalted;

  /** The highest intact index that no fence of this run's recovery voids, or 0. */
  private long unfencedIndex;

  Replica(long memberId, PersistentState state, RaftOptions options, RaftHost host, long bootId) {
    this.host = host;
    status =
        new MemberStatus(
            bootId, state.hardState().isEmpty() ? RecoveryState.EMPTY : RecoveryState.RECOVERING);
    this.memberId = memberId;
    this.options = options;
    log = new RaftLog(state.snapshot(), state.entries());
    durability = new Durability(host, log);

    term = state.hardState().term();
    votedFor = state.hardState().votedFor();
    isHalted = state.hardState().isHalted();
    appliedIndex = state.snapshot().index();
    commitIndex = Math.max(appliedIndex, state.hardState().commitIndex());
    checkCommitIndex(commitIndex);
  }

  long getTerm() {
    return term;
  }

  long getVotedFor() {
    return votedFor;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  boolean isHalted() {
    return isHalted;
  }

  MemberStatus getStatus() {
    return status;
  }

  boolean isRecovering() {
    return status.state() != RecoveryState.RECOVERED;
  }

  void restoreIntactIndex(long intactIndex) {
    if (status.state() == RecoveryState.RECOVERING) {
      status = new MemberStatus(status.bootId(), RecoveryState.RECOVERING, intactIndex);
    }
  }

  /**
   * Returns how a member counts in a {@link Quorum} of this candidate or leader. Without any fence
   * of the member, the log would not reveal a run on another disk.
   */
  RecoveryState classifyMember(long otherId, MemberStatus otherStatus) {
    if (otherStatus.state() != RecoveryState.RECOVERING) {
      return otherStatus.state();
    }
    long fenceIndex = log.fences.findIndex(otherId);
    return fenceIndex != 0 && otherStatus.intactIndex() >= fenceIndex
        ? RecoveryState.INTACT
        : RecoveryState.RECOVERING;
  }

  RecoveryState classifySelf() {
    return classifyMember(memberId, status);
  }

  /** Returns whether the log lacks an entry that an earlier run knew to be committed. */
  boolean lacksEarlierCommit() {
    return earlierCommit.isAfter(log.getLastTerm(), log.getLastIndex());
  }

  void endRecovery() {
    if (status.state() == RecoveryState.EMPTY) {
      // Once promoted, a member that restarted as empty would block an election by all voters.
      durability.requireBarrier();
    }
    counters.increment(Event.RECOVERED);
    unfencedIndex = Math.max(unfencedIndex, status.intactIndex());
    status = new MemberStatus(status.bootId(), RecoveryState.RECOVERED);
    requestFence();
  }

  /** Ends the recovery without a leader, and so without a fence. */
  void trustDisk() {
    unfencedIndex = term > PersistentState.BOOTSTRAP_TERM ? log.getLastIndex() : 0;
    endRecovery();
  }

  /**
   * Asks the leader to void the intact index of the previous run, once this run has a higher one. A
   * memory snapshot, or the original of a trusted copy, could still present that index.
   */
  private void requestFence() {
    if (unfencedIndex != 0 && commitIndex > unfencedIndex) {
      unfencedIndex = 0;
      status = new MemberStatus(status.bootId(), RecoveryState.RECOVERED, commitIndex);
    }
  }

  boolean isErased(long otherId) {
    return host.isErased(otherId);
  }

  /** Raises {@link #earlierCommit} to the host's entry. Returns false if it has none yet. */
  boolean learnWitnessedCommit() {
    LogPosition position = host.findWitnessedCommit();
    if (position != null && position.isAfter(earlierCommit.term(), earlierCommit.index())) {
      earlierCommit = position;
    }
    return position != null;
  }

  boolean mayLead(boolean areAllRecovering, long[] absentVoters) {
    return host.mayLead(areAllRecovering, absentVoters);
  }

  boolean prefersToFollow() {
    return host.prefersToFollow();
  }

  /** Halts this member durably, and then tells the others. */
  void halt() {
    isHalted = true;
    durability.requireBarrier();
    for (long otherId : getConfiguration().getMembers()) {
      if (otherId != memberId) {
        send(otherId, new HaltNotice(term));
      }
    }
  }

  HardState getHardState() {
    return new HardState(
        term, votedFor, commitIndex, isHalted, status.state() == RecoveryState.EMPTY);
  }

  Configuration getConfiguration() {
    return log.getConfiguration();
  }

  boolean isLearner() {
    return getConfiguration().isLearner(memberId);
  }

  Configuration getAppliedConfiguration() {
    return log.getConfigurationAt(appliedIndex);
  }

  /**
   * Returns the latest configuration that is known to be committed. A configuration entry proves
   * that its predecessor is, because changes are made one at a time.
   */
  Configuration getCommittedConfiguration() {
    return log.getConfigurationAt(Math.max(commitIndex, log.getConfigurationIndex() - 1));
  }

  /** Returns whether the member votes in the latest or in the committed configuration. */
  boolean isQuorumVoter(long otherId) {
    return getConfiguration().isVoter(otherId) || getCommittedConfiguration().isVoter(otherId);
  }

  /** Returns the members for which {@link #isQuorumVoter} holds. */
  long[] getQuorumVoters() {
    return LongStream.concat(
            Arrays.stream(getConfiguration().voters()),
            Arrays.stream(getCommittedConfiguration().voters()))
        .distinct()
        .toArray();
  }

  /** Returns the interval between pings, and between attempts of an unanswered request. */
  long getRetryIntervalNanos() {
    return options.minElectionTimeoutNanos() / 3;
  }

  /**
   * Returns the interval at which this member repeats an unanswered request. One without a
   * configuration waits for the leader to send it one.
   */
  long getRequestIntervalNanos() {
    return getConfiguration().voters().length == 0
        ? options.minElectionTimeoutNanos()
        : getRetryIntervalNanos();
  }

  void advanceTerm(long newTerm) {
    term = newTerm;
    votedFor = 0;
    leaderId = 0;
    durability.requireBarrier();
  }

  void recordVote(long candidateId) {
    votedFor = candidateId;
    durability.requireBarrier();
  }

  void advanceCommitIndex(long index) {
    checkCommitIndex(index);
    if (commitIndex < log.getConfigurationIndex() && index >= log.getConfigurationIndex()) {
      // After a restart, the quorum of the previous configuration would be required again.
      durability.requireRecord();
    }
    commitIndex = Math.max(commitIndex, index);
    requestFence();
  }

  private void checkCommitIndex(long index) {
    if (index > log.getLastIndex()) {
      throw new IllegalStateException(
          "memberId=%d: commitIndex=%d exceeds lastIndex=%d"
              .formatted(memberId, index, log.getLastIndex()));
    }
  }

  void truncateLog(long firstIndex) {
    if (firstIndex <= commitIndex) {
      throw new IllegalStateException(
          "memberId=%d: cannot truncate from index=%d with commitIndex=%d"
              .formatted(memberId, firstIndex, commitIndex));
    }
    counters.increment(Event.LOG_TRUNCATED);
    log.truncate(firstIndex);
    durability.onTruncated(firstIndex - 1);
  }

  void send(long toMemberId, RaftMessage message) {
    send(toMemberId, message, false);
  }

  void send(long toMemberId, RaftMessage message, boolean isDeferrable) {
    durability.sendMessage(toMemberId, message, isDeferrable);
  }

  void sendToVoters(RaftMessage message) {
    for (long voterId : getQuorumVoters()) {
      if (voterId != memberId) {
        send(voterId, message);
      }
    }
  }

  /** See {@link RaftHost#canSendEntries}. */
  boolean canSendEntries(long toMemberId) {
    return host.canSendEntries(toMemberId, isQuorumVoter(toMemberId));
  }

  void scheduleTick(long deadlineNanos) {
    nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
  }
}
