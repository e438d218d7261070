package dev.coppice.raft;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's streams to all other members, and the quorums over them. Only voters count. */
final class Replication {
  /** With more learners than this, appends to them are coalesced. */
  private static final int MAX_IMMEDIATE_LEARNERS = 2;

  /** A leader steps down when a quorum has been silent for this many election timeouts. */
  private static final int QUORUM_TIMEOUT_FACTOR = 2;

  private final Replica replica;
  private final Map<Long, Progress> progressByMemberId = new LinkedHashMap<>();
  private long lastSequence;

  Replication(Replica replica) {
    this.replica = replica;
  }

  /** Starts and stops streams to match the latest configuration. */
  void updateMembers() {
    Configuration configuration = replica.getConfiguration();
    progressByMemberId.keySet().removeIf(memberId -> !configuration.contains(memberId));
    for (long memberId : configuration.getMembers()) {
      if (memberId != replica.memberId) {
        progressByMemberId.computeIfAbsent(
            memberId, _ -> new Progress(replica, memberId, () -> ++lastSequence));
      }
    }
  }

  /** Returns the stream to a member, or null for the leader itself and for non-members. */
  @Nullable Progress findProgress(long memberId) {
    return progressByMemberId.get(memberId);
  }

  /** Starts a confirmation round, and returns the sequence that a quorum has to acknowledge. */
  long startConfirmation(boolean isDeferrable) {
    for (Progress progress : progressByMemberId.values()) {
      if (replica.getConfiguration().isVoter(progress.memberId)) {
        progress.requestConfirmation(isDeferrable);
      }
    }
    return lastSequence + 1;
  }

  /** Contacts the voters that have not answered recently, so that a lost quorum is detected. */
  void verifyQuorum(long nowNanos) {
    for (Progress progress : progressByMemberId.values()) {
      if (replica.getConfiguration().isVoter(progress.memberId)) {
        progress.requestConfirmationIfIdle(nowNanos);
      }
    }
  }

  long getQuorumSequence() {
    return computeQuorumValue(Long.MAX_VALUE, Progress::getAcknowledgedSequence);
  }

  long getQuorumMatchIndex() {
    return computeQuorumValue(replica.durability.getDurableIndex(), Progress::getMatchIndex);
  }

  /** Returns when the quorum counts as lost unless a voter answers. */
  long getQuorumDeadlineNanos() {
    long timeoutNanos = QUORUM_TIMEOUT_FACTOR * replica.options.maxElectionTimeoutNanos();
    return computeQuorumValue(
        Replica.NO_DEADLINE, progress -> progress.getSilenceDeadlineNanos(timeoutNanos));
  }

  void sendAppends(long nowNanos, LeaseTable leases) {
    Configuration configuration = replica.getConfiguration();
    int learnerCount = configuration.learners().length;
    long learnerIntervalNanos =
        learnerCount > MAX_IMMEDIATE_LEARNERS
            ? learnerCount * replica.options.intervalPerLearnerNanos()
            : 0;
    for (Progress progress : progressByMemberId.values()) {
      boolean isVoter = configuration.isVoter(progress.memberId);
      // The first message creates a learner, which nothing would remove if its addition were lost.
      if (isVoter || replica.getCommittedConfiguration().contains(progress.memberId)) {
        progress.poll(
            nowNanos,
            isVoter ? 0 : learnerIntervalNanos,
            leases.isHolder(progress.memberId, nowNanos));
      }
    }
  }

  void compactLog(long nowNanos) {
    long requiredAfterIndex = Long.MAX_VALUE;
    long maxRetainedBytes = replica.options.maxRetainedBytes();
    for (Progress progress : progressByMemberId.values()) {
      requiredAfterIndex = Math.min(requiredAfterIndex, progress.getRequiredAfterIndex(nowNanos));
      if (progress.isRecovering(nowNanos)) {
        maxRetainedBytes = replica.options.maxSnapshotRetainedBytes();
      }
    }
    replica.log.compact(replica.appliedIndex, requiredAfterIndex, maxRetainedBytes);
  }

  /** Returns the highest value that a majority of the voters has reached. */
  private long computeQuorumValue(long leaderValue, ToLongFunction<Progress> getValue) {
    Configuration configuration = replica.getConfiguration();
    long[] values = configuration.voters().clone();
    for (int i = 0; i < values.length; i++) {
      Progress progress = progressByMemberId.get(values[i]);
      values[i] = progress == null ? leaderValue : getValue.applyAsLong(progress);
    }
    Arrays.sort(values);
    return values[values.length - configuration.getQuorumSize()];
  }
}
