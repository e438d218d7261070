package dev.coppice.raft;

import static dev.coppice.raft.Replica.NO_DEADLINE;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRejection;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.AppendResponse;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A leader's replication stream to one member.
 *
 * <p>Entries are pipelined and are sent again only after a rejection. A timeout sends an empty
 * probe, which a member rejects if it lost entries and accepts if it is merely slow.
 */
final class Progress {
  final long memberId;

  private final Replica replica;
  private final RaftLog log;
  private final RaftOptions options;
  private final LongSupplier sequenceGenerator;

  /** The leader's last index when it started to track the member. */
  private final long initialIndex;

  private long nextIndex;
  private long matchIndex;
  private long appliedIndex;
  private long sentCommitIndex;
  private long acknowledgedSequence;

  /** Probes continue until the member has acknowledged this sequence. */
  private long requiredSequence;

  /** Rejections of lower sequences refer to appends from before the latest rewind. */
  private long rewindSequence;

  private long sentSequence;

  /** Whether the member's log is not known to match at {@code nextIndex - 1}. */
  private boolean isSearching;

  private boolean isSnapshotRequired;

  /** Whether the member required a snapshot and has not caught up since. */
  private boolean isRecovering;

  private boolean isSendForced = true;
  private boolean isConfirmationRequested;
  private long lastSendNanos = Long.MIN_VALUE;
  private long lastResponseNanos = Long.MIN_VALUE;

  /** The time of the first append since the last response, or {@code NO_DEADLINE}. */
  private long awaitingSinceNanos = NO_DEADLINE;

  private long probeDeadlineNanos = NO_DEADLINE;
  private long probeIntervalNanos;

  /** Starts a stream at the last entry of the log, which the member cannot have yet. */
  Progress(Replica replica, long memberId, LongSupplier sequenceGenerator) {
    this.replica = replica;
    this.memberId = memberId;
    this.sequenceGenerator = sequenceGenerator;
    log = replica.log;
    options = replica.options;
    initialIndex = log.getLastIndex();
    nextIndex = initialIndex;
    probeIntervalNanos = replica.getRetryIntervalNanos();
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns when the member will have been silent for {@code timeoutNanos}, if it owes a reply. */
  long getSilenceDeadlineNanos(long timeoutNanos) {
    return awaitingSinceNanos == NO_DEADLINE ? NO_DEADLINE : awaitingSinceNanos + timeoutNanos;
  }

  boolean isResponsive(long nowNanos) {
    return nowNanos < getSilenceDeadlineNanos(options.maxElectionTimeoutNanos());
  }

  boolean isCaughtUp(long nowNanos) {
    return isResponsive(nowNanos) && matchIndex >= initialIndex && isNear(matchIndex);
  }

  /** Returns whether one window of appends takes the member from {@code index} to the commit. */
  boolean isNear(long index) {
    long commitIndex = replica.getCommitIndex();
    return !isSnapshotRequired
        && log.getSizeBytes(Math.min(index, commitIndex), commitIndex)
            <= options.maxInflightBytes();
  }

  /** Returns the index after which entries should be retained for this member. */
  long getRequiredAfterIndex(long nowNanos) {
    return isSnapshotRequired && !isResponsive(nowNanos) ? Long.MAX_VALUE : matchIndex;
  }

  /** Returns whether the larger retention limit applies, so that one snapshot is enough. */
  boolean isRecovering(long nowNanos) {
    return isRecovering && isResponsive(nowNanos);
  }

  /** Makes the next poll send an append, and repeat it until the member has answered. */
  void requestConfirmation(boolean isDeferrable) {
    isSendForced |= !isDeferrable;
    isConfirmationRequested = true;
  }

  void requestConfirmationIfIdle(long nowNanos) {
    if (awaitingSinceNanos == NO_DEADLINE
        && nowNanos >= lastResponseNanos + options.minElectionTimeoutNanos()) {
      requestConfirmation(false);
    }
  }

  /** Makes the next poll send the entries up to {@code index} without coalescing. */
  void expediteEntries(long index, long nowNanos) {
    isSendForced |= nextIndex <= index && canSendEntries(nowNanos);
  }

  void onResponse(AppendResponse response, long nowNanos) {
    if (!isSnapshotRequired) {
      probeIntervalNanos = replica.getRetryIntervalNanos();
    }
    onReply(response.sequence(), nowNanos);
    matchIndex = Math.max(matchIndex, response.matchIndex());
    if (response.receivedIndex() >= nextIndex - 1) {
      nextIndex = response.receivedIndex() + 1;
      isSearching = false;
      isSnapshotRequired = false;
    }
    long snapshotIndex = Math.min(response.appliedIndex(), log.getLastIndex());
    if (response.appliedIndex() > appliedIndex
        && snapshotIndex > response.receivedIndex()
        && snapshotIndex >= nextIndex - 1) {
      restartAt(snapshotIndex + 1, true);
    }
    appliedIndex = Math.max(appliedIndex, response.appliedIndex());
    isRecovering &= !isCaughtUp(nowNanos);
  }

  void onRejection(AppendRejection rejection, long nowNanos) {
    boolean isStale = rejection.sequence() < Math.max(rewindSequence, acknowledgedSequence);
    onReply(rejection.sequence(), nowNanos);
    if (isStale) {
      return;
    }
    if (rejection.hintIndex() < matchIndex) {
      replica.counters.increment(Event.MATCH_INDEX_REGRESSED);
      matchIndex = 0;
      appliedIndex = 0;
    }
    if (rejection.hintIndex() >= log.getCompactedIndex()) {
      replica.counters.increment(Event.REPLICATION_REWOUND);
      long index = log.findLastIndex(rejection.hintIndex(), rejection.hintTerm());
      isSnapshotRequired = false;
      restartAt(index + 1, !log.matches(index, rejection.hintTerm()));
    } else if (!isSnapshotRequired) {
      isSnapshotRequired = true;
      isRecovering = true;
      restartAt(log.getCompactedIndex() + 1, true);
    }
  }

  /**
   * Sends whatever is due.
   *
   * @param intervalNanos the minimum time between appends that nothing forces
   * @param isLeaseHolder whether reporting waits for the member's applied index
   */
  void poll(long nowNanos, long intervalNanos, boolean isLeaseHolder) {
    if (nextIndex <= log.getCompactedIndex()) {
      nextIndex = log.getCompactedIndex() + 1;
      isSendForced |= !isSearching;
      isSearching = true;
    }
    if (!isResponseOutstanding()) {
      probeDeadlineNanos = NO_DEADLINE;
    } else if (nowNanos >= probeDeadlineNanos) {
      replica.counters.increment(Event.PROBE_SENT);
      probeIntervalNanos = Math.min(2 * probeIntervalNanos, options.maxProbeIntervalNanos());
      probeDeadlineNanos = NO_DEADLINE;
      isSendForced = true;
    }
    boolean hasEntries = canSendEntries(nowNanos);
    boolean hasCommit =
        !isSearching
            && isResponsive(nowNanos)
            && sentCommitIndex < Math.min(replica.getCommitIndex(), nextIndex - 1);
    boolean isImmediate = isSendForced || isConfirmationRequested;
    if (isImmediate || hasEntries || hasCommit) {
      // A commit index that nothing waits for is delayed, so that the next entry can carry it. It
      // must still arrive before the member pings for it.
      boolean isAwaited =
          hasEntries || isLeaseHolder || sentCommitIndex < log.getConfigurationIndex();
      long dueNanos =
          lastSendNanos + (isAwaited ? intervalNanos : replica.getRetryIntervalNanos() / 2);
      if (isImmediate || nowNanos >= dueNanos) {
        do {
          sendAppend(nowNanos, isLeaseHolder);
        } while (canSendEntries(nowNanos));
      } else {
        replica.scheduleTick(dueNanos);
      }
    }
    replica.scheduleTick(probeDeadlineNanos);
  }

  private boolean isResponseOutstanding() {
    return awaitingSinceNanos != NO_DEADLINE
        || isSearching
        || matchIndex < nextIndex - 1
        || appliedIndex < sentCommitIndex
        || acknowledgedSequence < requiredSequence;
  }

  /** A learner gets only committed entries, so that one append makes it apply them. */
  private long getSendableIndex() {
    boolean isVoter =
        replica.getConfiguration().isVoter(memberId)
            || replica.getCommittedConfiguration().isVoter(memberId);
    return isVoter ? log.getLastIndex() : replica.getCommitIndex();
  }

  private boolean canSendEntries(long nowNanos) {
    return nextIndex <= getSendableIndex()
        && !isSearching
        && isResponsive(nowNanos)
        && log.getSizeBytes(matchIndex, nextIndex - 1) < options.maxInflightBytes();
  }

  private void sendAppend(long nowNanos, boolean isLeaseHolder) {
    long previousIndex = nextIndex - 1;
    List<Entry> entries =
        canSendEntries(nowNanos)
            ? log.getEntries(nextIndex, getSendableIndex(), options.maxAppendBytes())
            : List.of();
    nextIndex += entries.size();
    long commitIndex = Math.min(replica.getCommitIndex(), nextIndex - 1);
    sentSequence = sequenceGenerator.getAsLong();
    if (isConfirmationRequested) {
      requiredSequence = sentSequence;
    }
    boolean isUrgent = isSendForced || (isLeaseHolder && commitIndex > sentCommitIndex);
    replica.send(
        memberId,
        new AppendRequest(
            replica.getTerm(),
            sentSequence,
            previousIndex,
            log.getTerm(previousIndex),
            entries,
            commitIndex,
            log.getCompactedIndex(),
            replica.leaseHorizon.getRemainingNanos(nowNanos),
            isUrgent),
        !isUrgent && entries.isEmpty());
    sentCommitIndex = commitIndex;
    isSendForced = false;
    isConfirmationRequested = false;
    lastSendNanos = nowNanos;
    awaitingSinceNanos = Math.min(awaitingSinceNanos, nowNanos);
    probeDeadlineNanos = Math.min(probeDeadlineNanos, nowNanos + probeIntervalNanos);
  }

  private void restartAt(long newNextIndex, boolean isMatchUnknown) {
    nextIndex = newNextIndex;
    isSearching = isMatchUnknown;
    isSendForced = true;
    rewindSequence = sentSequence + 1;
    probeIntervalNanos = replica.getRetryIntervalNanos();
  }

  private void onReply(long sequence, long nowNanos) {
    acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
    lastResponseNanos = nowNanos;
    awaitingSinceNanos = NO_DEADLINE;
    probeDeadlineNanos = nowNanos + probeIntervalNanos;
  }
}
