package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRejection;
import dev.coppice.raft.RaftMessage.AppendResponse;
import dev.coppice.raft.RaftMessage.MemberStatus;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.TimeoutNow;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.RunFence;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The state of one term of leadership: proposals, commitment, membership and transfer. */
final class Leader {
  private final Replica replica;
  private final Replication replication;

  private final ReadConfirmer readConfirmer;
  private final RemovalNotifier removalNotifier;
  private final long termStartIndex;

  /** The target of the running leadership transfer, or 0. */
  private long transfereeId;

  /**
   * Proposals stop once the target has acknowledged this sequence, which shows that it is alive.
   */
  private long transferSequence;

  /** The target must also have synced this index: one with a full disk answers, but cannot lead. */
  private long transferIndex;

  private long transferDeadlineNanos;
  private boolean isTransferSent;

  /** The version of the last configuration whose voters are all known to have a fence. */
  private long fencedVersion;

  Leader(
      Replica replica,
      ReadTracker localReads,
      Ballot ballot,
      long minQuorumTimeoutNanos,
      long nowNanos) {
    this.replica = replica;
    replication = new Replication(replica, ballot, minQuorumTimeoutNanos);
    readConfirmer = new ReadConfirmer(replica, replication, localReads);
    removalNotifier = new RemovalNotifier(replica);
    LongStream unprovenVoters =
        Arrays.stream(replica.getQuorumVoters()).filter(ballot::hasUnprovenGrant);
    termStartIndex = appendFence(unprovenVoters);
    replication.updateMembers();
    for (long voterId : replica.getQuorumVoters()) {
      MemberStatus status = ballot.findGrant(voterId);
      Progress progress = replication.findProgress(voterId);
      if (status != null && progress != null) {
        progress.onStatus(status);
      }
    }
    replication.offerRecoveryPoint(termStartIndex);
    if (dependsOnErasedVoter()) {
      replica.counters.increment(Event.ELECTION_WON_WITH_ERASED_VOTER);
    }
  }

  boolean isReady() {
    return replica.appliedIndex >= termStartIndex
        && !isTransfereeConfirmed()
        && !dependsOnErasedVoter();
  }

  boolean canReconfigure() {
    return replica.appliedIndex >= Math.max(termStartIndex, replica.log.getConfigurationIndex())
        && transfereeId == 0;
  }

  boolean isTransferring() {
    return transfereeId != 0;
  }

  long[] getErasedVoters() {
    return replication.getErasedVoters().clone();
  }

  long getMatchIndex(long memberId) {
    if (memberId == replica.memberId) {
      return replica.durability.getDurableIndex();
    }
    Progress progress = replication.findProgress(memberId);
    return progress == null ? 0 : progress.getMatchIndex();
  }

  int getFailedTransferCount(long memberId) {
    Progress progress = replication.findProgress(memberId);
    return progress == null ? 0 : progress.failedTransferCount;
  }

  boolean isCaughtUp(long memberId, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    return progress == null ? memberId == replica.memberId : progress.isCaughtUp(nowNanos);
  }

  boolean isResponsive(long memberId, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    return progress == null ? memberId == replica.memberId : progress.isResponsive(nowNanos);
  }

  long appendEntry(byte[] command, @Nullable Configuration configuration, long attachmentId) {
    long index = replica.log.getLastIndex() + 1;
    replica.log.append(
        new Entry(replica.getTerm(), index, command, configuration, List.of(), attachmentId));
    return index;
  }

  boolean proposeConfiguration(Configuration proposed, long nowNanos) {
    if (!canReconfigure() || !isSafeChange(proposed, nowNanos)) {
      return false;
    }
    appendEntry(Entry.EMPTY_COMMAND, proposed, 0);
    replication.updateMembers();

    return true;
  }

  void transferLeadership(long memberId, long nowNanos) {
    if (transfereeId == 0
        && memberId != replica.memberId
        && replica.getConfiguration().isVoter(memberId)
        && isResponsive(memberId, nowNanos)) {
      transfereeId = memberId;
      transferIndex = replica.log.getLastIndex();
      transferSequence = replication.startConfirmation();
      transferDeadlineNanos = nowNanos + replica.options.maxElectionTimeoutNanos();
      isTransferSent = false;
    }
  }

  void onAppendResponse(long memberId, AppendResponse response, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    if (progress != null) {
      progress.onResponse(response, nowNanos);
    }
  }

  void onAppendRejection(long memberId, AppendRejection rejection, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    if (progress != null) {
      progress.onRejection(rejection, nowNanos);
    }
  }

  void onPing(long memberId, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    if (progress != null) {
      progress.requestConfirmation();
    }
    replication.verifyQuorum(nowNanos);
  }

  void probeMember(long memberId, long nowNanos) {
    Progress progress = replication.findProgress(memberId);
    if (progress != null) {
      progress.requestConfirmationIfIdle(nowNanos);
    }
  }

  void onReadRequest(long memberId, ReadRequest request) {
    readConfirmer.onRequest(memberId, request);
  }

  void onRemovalResponse(long memberId) {
    removalNotifier.onResponse(memberId);
  }

  void onConfigurationApplied(Configuration previous, Configuration current) {
    removalNotifier.onConfigurationApplied(previous, current);
  }

  boolean hasLostQuorum(long nowNanos) {
    return nowNanos >= replication.getQuorumDeadlineNanos(nowNanos);
  }

  /** Advances the commit index, and sends whatever is due. */
  void poll(long nowNanos) {
    // An entry after TimeoutNow would make the target of a transfer lose its election.
    if ((replication.needsRecoveryPoint() || hasUnfencedVoter())
        && !(transfereeId != 0 && isTransferSent)) {
      replication.offerRecoveryPoint(appendFence(replication.streamUnprovenMembers()));
    }
    advanceCommitIndex();
    if (transfereeId == 0) {
      appendRequestedFences();
    }
    replication.releaseErasedVoters(termStartIndex);
    if (replica.getCommitIndex() >= termStartIndex) {
      readConfirmer.poll(nowNanos);
    }
    replication.compactLog(nowNanos);
    replication.sendAppends(nowNanos);
    removalNotifier.poll(nowNanos);
    pollTransfer(nowNanos);
    replica.scheduleTick(replication.getQuorumDeadlineNanos(nowNanos));
  }

  /**
   * Appends an empty entry that can serve as a recovery point. It fences {@code unprovenMembers},
   * and the voters that have no fence yet.
   */
  private long appendFence(LongStream unprovenMembers) {
    long[] fencedIds =
        LongStream.concat(unprovenMembers, streamUnfencedVoters()).distinct().toArray();
    long index = replica.log.getLastIndex() + 1;
    List<RunFence> fences =
        Arrays.stream(fencedIds).mapToObj(id -> new RunFence(id, index, index)).toList();
    replica.log.append(new Entry(replica.getTerm(), index, Entry.EMPTY_COMMAND, null, fences));
    return index;
  }

  /** A requested fence keeps its member intact, even if that stops before it gets the entry. */
  private void appendRequestedFences() {
    for (long voterId : replica.getConfiguration().voters()) {
      Progress progress = replication.findProgress(voterId);
      MemberStatus status = progress == null ? replica.getStatus() : progress.getStatus();
      if (status.state() == RecoveryState.RECOVERED
          && status.intactIndex() > 0
          && status.intactIndex() > replica.log.fences.findIndex(voterId)) {
        long index = replica.log.getLastIndex() + 1;
        var fences = List.of(new RunFence(voterId, index, status.intactIndex()));
        replica.log.append(new Entry(replica.getTerm(), index, Entry.EMPTY_COMMAND, null, fences));
      }
    }
  }

  private boolean hasUnfencedVoter() {
    long version = replica.getConfiguration().version();
    if (version == fencedVersion) {
      return false;
    }
    if (streamUnfencedVoters().findAny().isPresent()) {
      return true;
    }
    fencedVersion = version;
    return false;
  }

  private LongStream streamUnfencedVoters() {
    return Arrays.stream(replica.getConfiguration().voters())
        .filter(voterId -> replica.log.fences.findIndex(voterId) == 0);
  }

  private void advanceCommitIndex() {
    long quorumIndex = replication.getQuorumMatchIndex();
    if (quorumIndex < termStartIndex) {
      return;
    }
    boolean isChangePending = replica.getCommitIndex() < replica.log.getConfigurationIndex();
    replica.advanceCommitIndex(quorumIndex);
    if (isChangePending && quorumIndex >= replica.log.getConfigurationIndex()) {
      replication.updateMembers();
      // Later entries no longer need the previous configuration.
      replica.advanceCommitIndex(replication.getQuorumMatchIndex());
    }
    if (replica.isRecovering() && replica.durability.getDurableIndex() >= termStartIndex) {
      replica.endRecovery();
    }
  }

  /** Such a leader commits on too few disks, so it acknowledges no write. */
  private boolean dependsOnErasedVoter() {
    return replication.getErasedVoters().length > 0;
  }

  private boolean isTransfereeConfirmed() {
    Progress progress = transfereeId == 0 ? null : replication.findProgress(transfereeId);
    return progress != null
        && progress.isRecovered()
        && progress.getAcknowledgedSequence() >= transferSequence
        && progress.getMatchIndex() >= transferIndex;
  }

  private void pollTransfer(long nowNanos) {
    if (transfereeId == 0) {
      return;
    }
    if (nowNanos >= transferDeadlineNanos) {
      replica.counters.increment(Event.TRANSFER_TIMED_OUT);
      Progress progress = replication.findProgress(transfereeId);
      if (progress != null) {
        progress.failedTransferCount++;
      }
      transfereeId = 0;
      return;
    }
    // Waiting for the applied index lets the host acknowledge every write that it proposed.
    long lastIndex = replica.log.getLastIndex();
    if (!isTransferSent
        && isTransfereeConfirmed()
        && getMatchIndex(transfereeId) == lastIndex
        && replica.appliedIndex == lastIndex
        && !dependsOnErasedVoter()) {
      replica.counters.increment(Event.TRANSFER_SENT);
      replica.send(transfereeId, new TimeoutNow(replica.getTerm()));
      isTransferSent = true;
      transferDeadlineNanos = nowNanos + replica.options.maxElectionTimeoutNanos();
    }
    replica.scheduleTick(transferDeadlineNanos);
  }

  private boolean isSafeChange(Configuration proposed, long nowNanos) {
    Configuration current = replica.getConfiguration();
    long[] addedVoters =
        Arrays.stream(proposed.voters()).filter(id -> !current.isVoter(id)).toArray();
    long removedVoterCount =
        Arrays.stream(current.voters()).filter(id -> !proposed.isVoter(id)).count();

    return proposed.isVoter(replica.memberId)
        // The previous quorum may need a former voter until enough members know of the commit.
        && Arrays.stream(current.voters()).allMatch(proposed::contains)
        && addedVoters.length + removedVoterCount <= 1
        && Arrays.stream(addedVoters).allMatch(id -> isCaughtUp(id, nowNanos))
        && replication.hasResponsiveQuorum(proposed, nowNanos);
  }
}
