package dev.coppice.raft;

import dev.coppice.raft.state.Configuration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A leader's streams to all other members, and the quorums over them. Only voters count. */
final class Replication {

  /** A leader steps down when a quorum has been unresponsive for this many election timeouts. */
  private static final int QUORUM_TIMEOUT_FACTOR = 2;

  /** Decides whether a voter takes part in a quorum for {@code value}. */
  private interface Condition {
    boolean holds(Progress progress, long value);
  }

  private final Replica replica;
  private final long quorumTimeoutNanos;
  private final Map<Long, Progress> progressByMemberId = new LinkedHashMap<>();
  private long lastSequence;

  /** The values of {@link #progressByMemberId}, which each flush visits several times. */
  private Progress[] progresses = new Progress[0];

  /** The streams to the members for which {@link Replica#isQuorumVoter} holds. */
  private Progress[] voterProgresses = new Progress[0];

  /** See {@link RaftHost#isErased}. Empty once the other voters hold an entry of this term. */
  private long[] erasedVoters;

  /** {@code minQuorumTimeoutNanos} exceeds the round trip that the election has measured. */
  Replication(Replica replica, Ballot ballot, long minQuorumTimeoutNanos) {
    quorumTimeoutNanos =
        Math.max(
            minQuorumTimeoutNanos,
            QUORUM_TIMEOUT_FACTOR * replica.options.maxElectionTimeoutNanos());
    this.replica = replica;
    erasedVoters = ballot.getRequiredErasedVoters();
  }

  /**
   * Starts and stops streams to match the latest configuration, and the voters of the committed
   * one.
   */
  void updateMembers() {
    Configuration configuration = replica.getConfiguration();
    progressByMemberId
        .keySet()
        .removeIf(
            memberId -> !configuration.contains(memberId) && !replica.isQuorumVoter(memberId));
    long[] voters = replica.getQuorumVoters();
    for (long memberId :
        LongStream.concat(Arrays.stream(voters), Arrays.stream(configuration.learners()))
            .toArray()) {
      if (memberId != replica.memberId) {
        progressByMemberId.computeIfAbsent(
            memberId, _ -> new Progress(replica, memberId, () -> ++lastSequence));
      }
    }
    progresses = progressByMemberId.values().toArray(Progress[]::new);
    voterProgresses =
        Arrays.stream(voters)
            .filter(memberId -> memberId != replica.memberId)
            .mapToObj(progressByMemberId::get)
            .toArray(Progress[]::new);
  }

  long[] getErasedVoters() {
    return erasedVoters;
  }

  /** Stops counting the erased voters once the others have formed a quorum for {@code index}. */
  void releaseErasedVoters(long index) {
    if (erasedVoters.length > 0 && computeQuorumMatchIndex(0, false) >= index) {
      erasedVoters = new long[0];
    }
  }

  boolean needsRecoveryPoint() {
    for (Progress progress : progresses) {
      if (progress.needsRecoveryPoint()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the members that need a recovery point, and are not intact. */
  LongStream streamUnprovenMembers() {
    return progressByMemberId.values().stream()
        .filter(
            progress ->
                progress.needsRecoveryPoint() && progress.getState() != RecoveryState.INTACT)
        .mapToLong(progress -> progress.memberId);
  }

  void offerRecoveryPoint(long index) {
    progressByMemberId.values().forEach(progress -> progress.offerRecoveryPoint(index));
  }

  /** Returns the stream to a member, or null for the leader itself and for non-members. */
  @Nullable Progress findProgress(long memberId) {
    Progress progress = findVoterProgress(memberId);
    return progress != null || progresses.length == voterProgresses.length
        ? progress
        : progressByMemberId.get(memberId);
  }

  /** Starts a confirmation round, and returns the sequence that a quorum has to acknowledge. */
  long startConfirmation() {
    for (Progress progress : voterProgresses) {
      progress.requestConfirmation();
    }
    return lastSequence + 1;
  }

  /** Contacts the voters that have not answered recently, so that a lost quorum is detected. */
  void verifyQuorum(long nowNanos) {
    for (Progress progress : voterProgresses) {
      progress.requestConfirmationIfIdle(nowNanos);
    }
  }

  /** Returns the highest confirmed sequence. A recovering voter may have forgotten a later term. */
  long getQuorumSequence() {
    return computeQuorumValue(
        0,
        Long.MAX_VALUE,
        Progress::getAcknowledgedSequence,
        (progress, _) -> progress.isRecovered(),
        false);
  }

  /** Returns the highest index that a quorum holds, or the commit index if that is higher. */
  long getQuorumMatchIndex() {
    return computeQuorumMatchIndex(replica.getCommitIndex(), true);
  }

  /**
   * Returns when the quorum counts as lost unless a voter answers. If that is after {@code
   * nowNanos}, the result may be any time between the two.
   */
  long getQuorumDeadlineNanos(long nowNanos) {
    long earliestNanos = replica.isRecovering() ? nowNanos : Replica.NO_DEADLINE;
    for (Progress progress : voterProgresses) {
      earliestNanos =
          Math.min(
              earliestNanos,
              progress.isRecovered()
                  ? progress.getResponseDeadlineNanos(quorumTimeoutNanos)
                  : nowNanos);
    }
    // All voters together are a quorum, which saves each flush two evaluations of the rule.
    if (earliestNanos > nowNanos) {
      return earliestNanos;
    }
    return computeQuorumValue(
        Long.MIN_VALUE,
        Replica.NO_DEADLINE,
        progress -> progress.getResponseDeadlineNanos(quorumTimeoutNanos),
        (_, _) -> true,
        true);
  }

  /** Returns whether the responsive members are a quorum of {@code configuration}. */
  boolean hasResponsiveQuorum(Configuration configuration, long nowNanos) {
    return Quorum.isReached(
        configuration,
        memberId -> {
          Progress progress = findProgress(memberId);
          if (progress == null) {
            return replica.classifySelf();
          }
          if (isErased(memberId)) {
            return RecoveryState.EMPTY;
          }
          return progress.isResponsive(nowNanos) ? progress.getState() : null;
        });
  }

  void sendAppends(long nowNanos) {

    for (Progress progress : progresses) {
      boolean isVoter = replica.isQuorumVoter(progress.memberId);
      // The first message creates a learner, which nothing would remove if its addition were lost.
      if (isVoter || replica.getCommittedConfiguration().contains(progress.memberId)) {
        progress.poll(nowNanos);
      }
    }
  }

  void compactLog(long nowNanos) {
    long requiredAfterIndex = Long.MAX_VALUE;
    long maxRetainedBytes = replica.options.maxRetainedBytes();
    for (Progress progress : progresses) {
      requiredAfterIndex = Math.min(requiredAfterIndex, progress.getRequiredAfterIndex(nowNanos));
      if (progress.isCatchingUp(nowNanos)) {
        maxRetainedBytes = replica.options.maxSnapshotRetainedBytes();
      }
    }
    replica.log.compact(replica.appliedIndex, requiredAfterIndex, maxRetainedBytes);
  }

  private long computeQuorumMatchIndex(long minIndex, boolean countsErased) {
    return computeQuorumValue(
        minIndex,
        replica.durability.getDurableIndex(),
        Progress::getMatchIndex,
        Progress::isCountedFor,
        countsErased);
  }

  /** Returns the highest value that a quorum has reached, or {@code minValue} if that is higher. */
  private long computeQuorumValue(
      long minValue,
      long leaderValue,
      ToLongFunction<Progress> getValue,
      Condition isCounted,
      boolean countsErased) {
    long result = minValue;
    for (int i = -1; i < voterProgresses.length; i++) {
      long value = i < 0 ? leaderValue : getValue.applyAsLong(voterProgresses[i]);
      if (value > result
          && Quorum.isReached(
              replica,
              memberId -> {
                Progress progress = findVoterProgress(memberId);
                if (progress == null) {
                  return leaderValue >= value ? replica.classifySelf() : null;
                }
                if (getValue.applyAsLong(progress) >= value && isCounted.holds(progress, value)) {
                  return progress.getState();
                }
                return countsErased && isErased(memberId) ? RecoveryState.EMPTY : null;
              })) {
        result = value;
      }
    }
    return result;
  }

  /** Avoids the boxing of {@link #findProgress}, because each flush evaluates several quorums. */
  private @Nullable Progress findVoterProgress(long memberId) {
    for (Progress progress : voterProgresses) {
      if (progress.memberId == memberId) {
        return progress;
      }
    }
    return null;
  }

  private boolean isErased(long memberId) {
    return erasedVoters.length > 0 && Arrays.stream(erasedVoters).anyMatch(id -> id == memberId);
  }
}
