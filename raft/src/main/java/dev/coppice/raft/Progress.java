package dev.coppice.raft;

import static dev.coppice.raft.Replica.NO_DEADLINE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRejection;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.AppendResponse;
import dev.coppice.raft.RaftMessage.MemberStatus;
import dev.coppice.raft.RaftMessage.RecoveryPoint;
import dev.coppice.raft.state.Entry;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication stream to one member.
 *
 * <p>Entries are pipelined and are sent again only after a rejection. A timeout sends an empty
 * probe, which a member rejects if it lost entries and accepts if it is merely slow.
 */
final class Progress {
  /** The interval of the attempts while {@link RaftHost#canSendEntries} is false. */
  private static final long SEND_RETRY_NANOS = MILLISECONDS.toNanos(2);

  final long memberId;

  /** The leadership transfers to the member that have timed out. */
  int failedTransferCount;

  private final Replica replica;
  private final RaftLog log;
  private final RaftOptions options;
  private final LongSupplier sequenceGenerator;

  /** The leader's last index when it started to track the member. */
  private final long initialIndex;

  /** The sender of the latest reply. Until the first, the member is presumed to have recovered. */
  private MemberStatus status = new MemberStatus(0, RecoveryState.RECOVERED);

  /** The first entry that was appended after a recovering member's run became known. */
  private @Nullable RecoveryPoint recoveryPoint;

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
  private boolean isCatchingUp;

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

  RecoveryState getState() {
    return replica.classifyMember(memberId, status);
  }

  MemberStatus getStatus() {
    return status;
  }

  boolean isRecovered() {
    return status.state() == RecoveryState.RECOVERED;
  }

  /**
   * Returns whether the member's acknowledgment of {@code index} counts. A recovering member counts
   * only for entries that were created after its start: other members may have acknowledged an
   * earlier entry before they voted for a leader that this member has forgotten.
   */
  boolean isCountedFor(long index) {
    return isRecovered() || (recoveryPoint != null && index >= recoveryPoint.index());
  }

  boolean needsRecoveryPoint() {
    return !isRecovered() && recoveryPoint == null;
  }

  /** Takes the index of an entry that was appended after the latest {@link #onStatus}. */
  void offerRecoveryPoint(long index) {
    if (needsRecoveryPoint()) {
      recoveryPoint = new RecoveryPoint(status.bootId(), index);
    }
  }

  /**
   * Records the sender of a reply. Runs cannot be ordered, so a late reply of an earlier run also
   * discards what is known of the present one, until that replies again.
   */
  void onStatus(MemberStatus newStatus) {
    if (newStatus.bootId() != status.bootId()) {
      if (matchIndex > 0) {
        replica.counters.increment(Event.MATCH_INDEX_REGRESSED);
      }
      status = newStatus;
      recoveryPoint = null;
      matchIndex = 0;
      appliedIndex = 0;
      acknowledgedSequence = 0;
      isSnapshotRequired = false;
    } else if (newStatus.state() == RecoveryState.RECOVERED) {
      status = newStatus;
      recoveryPoint = null;
    }
  }

  /**
   * Returns when the member will have been unresponsive for {@code timeoutNanos}, if it owes a
   * reply.
   */
  long getResponseDeadlineNanos(long timeoutNanos) {
    return awaitingSinceNanos == NO_DEADLINE ? NO_DEADLINE : awaitingSinceNanos + timeoutNanos;
  }

  boolean isResponsive(long nowNanos) {
    return nowNanos < getResponseDeadlineNanos(options.maxElectionTimeoutNanos());
  }

  boolean isCaughtUp(long nowNanos) {
    return isRecovered()
        && isResponsive(nowNanos)
        && matchIndex >= initialIndex
        && isNear(matchIndex);
  }

  /** Returns whether one window of appends takes the member from {@code index} to the commit. */
  private boolean isNear(long index) {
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
  boolean isCatchingUp(long nowNanos) {
    return isCatchingUp && isResponsive(nowNanos);
  }

  /** Makes the next poll send an append, and repeat it until the member has answered. */
  void requestConfirmation() {
    isSendForced = true;
    isConfirmationRequested = true;
  }

  void requestConfirmationIfIdle(long nowNanos) {
    if (awaitingSinceNanos == NO_DEADLINE
        && nowNanos >= lastResponseNanos + options.minElectionTimeoutNanos()) {
      requestConfirmation();
    }
  }

  /** Makes the next poll send the entries up to {@code index} without coalescing. */
  void expediteEntries(long index, long nowNanos) {
    isSendForced |= nextIndex <= index && canSendEntries(nowNanos);
  }

  void onResponse(AppendResponse response, long nowNanos) {
    onStatus(response.status());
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
    isCatchingUp &= !isCaughtUp(nowNanos);
  }

  void onRejection(AppendRejection rejection, long nowNanos) {
    onStatus(rejection.status());
    boolean isStale = rejection.sequence() < Math.max(rewindSequence, acknowledgedSequence);
    onReply(rejection.sequence(), nowNanos);
    if (isStale) {
      return;
    }

    if (rejection.hintIndex() >= log.getCompactedIndex()) {
      replica.counters.increment(Event.REPLICATION_REWOUND);
      long index = log.findLastIndex(rejection.hintIndex(), rejection.hintTerm());
      isSnapshotRequired = false;
      restartAt(index + 1, !log.matches(index, rejection.hintTerm()));
    } else if (!isSnapshotRequired) {
      isSnapshotRequired = true;
      isCatchingUp = true;
      restartAt(log.getCompactedIndex() + 1, true);
    }
  }

  /** Sends whatever is due. */
  void poll(long nowNanos) {
    boolean isCommitAwaited = !isRecovered();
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

    boolean hasSent = false;
    if (isSendForced || hasEntries || hasCommit) {
      // A commit index that nothing waits for is delayed, so that the next entry can carry it. It
      // must still arrive before the member pings for it.
      boolean isAwaited =
          hasEntries || isCommitAwaited || sentCommitIndex < log.getConfigurationIndex();
      long dueNanos = lastSendNanos + (isAwaited ? 0 : replica.getRetryIntervalNanos() / 2);
      if (isSendForced || nowNanos >= dueNanos) {
        do {
          sendAppend(nowNanos, isCommitAwaited);
        } while (canSendEntries(nowNanos));
        hasSent = true;
      } else {
        replica.scheduleTick(dueNanos);
      }
    }
    if (hasSendableEntries(nowNanos) && (hasSent || !hasEntries)) {
      replica.scheduleTick(nowNanos + SEND_RETRY_NANOS);
    }
    replica.scheduleTick(probeDeadlineNanos);
  }

  private boolean isResponseOutstanding() {
    return awaitingSinceNanos != NO_DEADLINE
        || isSearching
        || !isRecovered()
        || matchIndex < nextIndex - 1
        || appliedIndex < sentCommitIndex
        || acknowledgedSequence < requiredSequence;
  }

  /** A learner gets only committed entries, so that one append makes it apply them. */
  private long getSendableIndex() {
    return replica.isQuorumVoter(memberId) ? log.getLastIndex() : replica.getCommitIndex();
  }

  private boolean canSendEntries(long nowNanos) {
    return hasSendableEntries(nowNanos) && replica.canSendEntries(memberId);
  }

  private boolean hasSendableEntries(long nowNanos) {
    return nextIndex <= getSendableIndex()
        && !isSearching
        && isResponsive(nowNanos)
        && log.getSizeBytes(matchIndex, nextIndex - 1) < options.maxInflightBytes();
  }

  private void sendAppend(long nowNanos, boolean isCommitAwaited) {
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
    boolean isUrgent = isSendForced || (isCommitAwaited && commitIndex > sentCommitIndex);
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
            /* leaseHorizonNanos= */ 0,
            isUrgent,
            recoveryPoint),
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
