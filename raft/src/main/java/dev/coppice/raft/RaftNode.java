package dev.coppice.raft;

import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.raft.probe.ProbeRound;
import dev.coppice.raft.probe.ProbeState;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.raft.state.RunFence;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group, without threads, clock or I/O of its own.
 *
 * <p>All methods must be called on one owner thread. After any number of inputs the host calls
 * {@link #flush} and then reads {@link #getNextDeadlineNanos}. See the package documentation for
 * the protocol.
 */
public final class RaftNode {
  private final RaftHost host;
  private final Replica replica;
  private final Roles roles;

  private boolean isFlushing;

  /** Whether the running flush needs another pass. */
  private boolean isPassRequired;

  private boolean isSnapshotUnpersisted;
  private long notifiedTerm;
  private long notifiedLeaderId;

  private boolean isRemovalNotified;
  private boolean hasKnownLeader;

  /**
   * Starts a {@linkplain #isRecovering recovering} member from durable {@code state}. The host's
   * state machine must be at {@code state.snapshot().index()}; the first flush applies the later
   * entries known to be committed.
   */
  public RaftNode(
      long memberId,
      PersistentState state,
      RaftOptions options,
      RaftHost host,
      RandomGenerator random) {
    if (memberId == 0) {
      throw new IllegalArgumentException("memberId=0 is reserved for an unknown member");
    }
    this.host = host;
    // The time keeps boot ids distinct if the host seeds random equally after a restart.
    long bootId = (random.nextLong() ^ host.nanoTime()) | 1;
    replica = new Replica(memberId, state, options, host, bootId);
    roles = new Roles(replica, random);
    notifiedTerm = replica.getTerm();
  }

  /** Processes a message from another member. */
  public void step(long fromMemberId, RaftMessage message) {
    roles.dispatchMessage(fromMemberId, message, host.nanoTime());
  }

  /** Reports that all records up to {@code sequence} are durable. */
  public void onDurable(long sequence) {
    replica.durability.onDurable(sequence);
  }

  /**
   * Sends, persists and applies everything that the inputs since the last flush made due. Inside a
   * callback it does nothing, because the running flush completes that work.
   */
  public void flush() {
    if (isFlushing) {
      return;
    }
    if (isSnapshotUnpersisted) {
      throw new IllegalStateException("onSnapshotPersisted must directly follow installSnapshot");
    }
    isFlushing = true;
    try {
      do {
        isPassRequired = false;
        runPass();
      } while (isPassRequired);
    } finally {
      isFlushing = false;
    }
  }

  /** Returns when {@link #tick} is due as of the last flush, or {@code Long.MAX_VALUE} if idle. */
  public long getNextDeadlineNanos() {
    return replica.nextDeadlineNanos;
  }

  /** Runs the expired timers and flushes. An early call is harmless. */
  public void tick() {
    flush();
  }

  /**
   * Appends a command and returns its index. The entry may still be replaced by a later leader.
   *
   * @throws IllegalStateException unless {@link #isReadyLeader}
   */
  public long propose(byte[] command) {
    return propose(command, 0);
  }

  /** The same, for a command with an {@linkplain Entry#attachmentId attachment}. */
  public long propose(byte[] command, long attachmentId) {
    Leader leader = roles.getLeader();
    if (leader == null || !leader.isReady()) {
      throw new IllegalStateException(
          "memberId=%d is not a ready leader in term=%d (leaderId=%d)"
              .formatted(replica.memberId, getTerm(), getLeaderId()));
    }
    return leader.appendEntry(command, null, attachmentId);
  }

  /**
   * Proposes the next configuration. Learners may change freely; at most one learner may become a
   * voter, or one voter a learner.
   *
   * @return false unless this member {@link #canReconfigure} and stays a voter, an added voter is a
   *     learner that {@link #isCaughtUp}, and a quorum of {@code voters} {@link #isResponsive}
   */
  public boolean proposeConfiguration(long[] voters, long[] learners, long[] demotedVoters) {
    Configuration proposed =
        new Configuration(
            getConfiguration().version() + 1,
            voters.clone(),
            learners.clone(),
            demotedVoters.clone());
    Leader leader = roles.getLeader();
    return leader != null && leader.proposeConfiguration(proposed, host.nanoTime());
  }

  /** Proposes a configuration without demoted voters. */
  public boolean proposeConfiguration(long[] voters, long[] learners) {
    return proposeConfiguration(voters, learners, new long[0]);
  }

  /** Returns whether this member leads, is not transferring, and has applied the last change. */
  public boolean canReconfigure() {
    Leader leader = roles.getLeader();
    return leader != null && leader.canReconfigure();
  }

  /**
   * Starts a transfer to a responsive voter; does nothing otherwise. Proposals stop from the
   * target's next response until the transfer ends. If it times out, {@link #isReadyLeader} becomes
   * true again without a callback.
   */
  public void transferLeadership(long memberId) {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.transferLeadership(memberId, host.nanoTime());
    }
  }

  /** Returns whether a {@linkplain #transferLeadership transfer} is running. */
  public boolean isTransferring() {
    Leader leader = roles.getLeader();
    return leader != null && leader.isTransferring();
  }

  /** Starts a pre-vote at once. */
  public void campaign() {
    if (isLeader() || !roles.isActive() || !roles.election.canCampaign()) {
      return;
    }
    roles.election.probeLeader();
    roles.election.startPreVote(host.nanoTime());
  }

  /** Call it once {@link RaftHost#findWitnessedCommit} has a result after it has returned null. */
  public void resumePreVote() {
    if (!isLeader() && roles.isActive()) {
      roles.election.resumePreVote(host.nanoTime());
    }
  }

  /**
   * Creates demand for a leader until one is heard from; a leader verifies its quorum instead. The
   * host repeats the call for as long as its own work is unfinished.
   */
  public void probeLeader() {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.onPing(replica.memberId, host.nanoTime());
    } else {
      roles.election.probeLeader();
    }
  }

  /** Reports evidence that the leader failed, such as a closed connection. */
  public void suspectLeader() {
    if (!isLeader()) {
      roles.election.suspectLeader(host.nanoTime());
    }
  }

  /**
   * Ends the recovery on the assertion that the disk has lost nothing, as plain Raft assumes. If it
   * has, committed entries can be lost. A member that started empty keeps recovering.
   */
  public void trustDisk() {
    replica.earlierCommit = LogPosition.NONE;
    if (getRecoveryState() == RecoveryState.RECOVERING) {
      replica.trustDisk();
    }
  }

  /**
   * Passes the last {@link #getCommitPosition} of an earlier run, which the host has kept outside
   * the disk. Call it before any input. Until {@link #trustDisk}, this member then supports no
   * leader that lacks that entry. Only a loss of committed entries could elect such a leader.
   */
  public void restoreCommitPosition(LogPosition position) {
    replica.earlierCommit = position;
    if (position.term() > getTerm()) {
      roles.observeTerm(position.term());
    }
  }

  /** Returns the last entry that this or an earlier run has known to be committed. */
  public LogPosition getCommitPosition() {
    LogPosition position = getLastCommittedPosition();
    return replica.earlierCommit.isAfter(position.term(), position.index())
        ? replica.earlierCommit
        : position;
  }

  /** Returns the position of the commit index in this log. */
  public LogPosition getLastCommittedPosition() {
    return new LogPosition(replica.log.getTerm(getCommitIndex()), getCommitIndex());
  }

  /**
   * Returns the commit index at which this member was last recovered, or 0 if it may have lost
   * state since. The host keeps it outside the disk, together with evidence of what the disk has
   * synced.
   */
  public long getIntactIndex() {
    return isRecovering() ? replica.getStatus().intactIndex() : getCommitIndex();
  }

  /**
   * Passes the last {@link #getIntactIndex} of the previous run on this machine. Call it only if
   * the disk has everything that this run synced, and before any input if possible: a leader that
   * has heard of this member has fenced it. The member then counts as {@linkplain
   * RecoveryState#INTACT intact}, unless a {@link RunFence} shows a later run elsewhere.
   */
  public void restoreIntactIndex(long intactIndex) {
    replica.restoreIntactIndex(intactIndex);
  }

  /** Returns whether the log ends before the position of {@link #restoreCommitPosition}. */
  public boolean lacksEarlierCommit() {
    return replica.lacksEarlierCommit();
  }

  /**
   * Returns whether this member has yet to see the commit of an entry that was created after its
   * start. Until then its reads wait, and it counts less in a {@link Quorum}.
   */
  public boolean isRecovering() {
    return replica.isRecovering();
  }

  public RecoveryState getRecoveryState() {
    return replica.getStatus().state();
  }

  /**
   * Returns the absent or empty voters if the group has no leader, and the others would be a quorum
   * only after {@link #trustDisk}. If a quorum is present, it returns this member if that {@link
   * #lacksEarlierCommit}. Otherwise the result is empty.
   */
  public long[] getAwaitedVoters() {
    return getLeaderId() == 0 && roles.isActive()
        ? roles.election.ballot.getAwaitedVoters(host.nanoTime())
        : new long[0];
  }

  /** On the leader, returns the {@linkplain RaftHost#isErased erased} voters that it depends on. */
  public long[] getErasedVoters() {
    Leader leader = roles.getLeader();
    return leader == null ? new long[0] : leader.getErasedVoters();
  }

  /**
   * On the leader, makes a member owe a response; see {@link #isResponsive}. The host must call it
   * for a recovering member that finds no leader, because its configuration may not name the
   * leader.
   */
  public void probeMember(long memberId) {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.probeMember(memberId, host.nanoTime());
    }
  }

  /**
   * Discards applied entries beyond {@code maxBytes}. A member that lacks them needs a snapshot.
   */
  public void trimLog(long maxBytes) {
    replica.log.compact(replica.appliedIndex, 0, maxBytes);
  }

  /** Returns the metadata of a state machine that has applied {@code state} up to {@code index}. */
  public static SnapshotMetadata getSnapshotAt(PersistentState state, long index) {
    return new RaftLog(state.snapshot(), state.entries()).getSnapshotAt(index);
  }

  /** Starts a linearizable read and returns its id for {@link RaftHost#onReadReady}. */
  public long requestRead() {
    return roles.reads.requestRead();
  }

  /**
   * Returns what a {@link ProbeRound} needs, or null if this member takes no part in one. A host
   * that keeps a copy must replace it after each flush, before that flush's output leaves.
   *
   * <p>A member whose disk is merely {@linkplain #trustDisk trusted} has none until there is a
   * leader, because {@link RaftHost#mayLead} may still find that the group has gone on without it.
   */
  public @Nullable ProbeState getProbeState() {
    if (isRecovering() || !hasKnownLeader || !roles.isActive() || lacksEarlierCommit()) {
      return null;
    }
    long commitIndex = getCommitIndex();
    boolean hasCommittedAsLeader = isLeader() && replica.log.getTerm(commitIndex) == getTerm();
    Configuration configuration = getConfiguration();
    return new ProbeState(
        new ProbeAnswer(
            replica.memberId,
            getTerm(),
            configuration.version(),
            hasCommittedAsLeader ? commitIndex : getLastIndex(),
            hasCommittedAsLeader),
        configuration,
        replica.log.getConfigurationIndex() <= commitIndex,
        getLeaderId());
  }

  /**
   * Passes the target index of a {@link ProbeRound}, which the leader of {@code term} has
   * committed.
   */
  public void learnCommit(long term, long index) {
    if (term == getTerm() && !isLeader() && roles.isActive()) {
      roles.follower.onLeaderCommit(index);
    }
  }

  /** Abandons all pending reads. */
  public void cancelReads() {
    roles.reads.cancelReads();
  }

  /**
   * Replaces the log up to a snapshot. If the result is true, the host must, before any other call
   * except getters, replace its state machine, append {@link #getPersistentState} to its WAL as a
   * checkpoint, and call {@link #onSnapshotPersisted}.
   *
   * @return false if the snapshot is obsolete
   */
  public boolean installSnapshot(SnapshotMetadata snapshot) {
    if (isLeader() || !roles.isActive() || snapshot.index() <= getCommitIndex()) {
      return false;
    }
    Configuration previous = getAppliedConfiguration();
    roles.observeTerm(snapshot.term());
    roles.election.onTermAdvanced();
    roles.follower.installSnapshot(snapshot);
    roles.onConfigurationApplied(previous, snapshot.configuration());
    isSnapshotUnpersisted = true;
    return true;
  }

  /**
   * Appends and commits entries that another member has applied. A member that lacks compacted
   * entries can catch up this way instead of by a snapshot.
   *
   * @param sourceTerm the present term of that member. A leader of an earlier term may have other
   *     entries at these indexes, which would look like a divergence.
   * @return false unless there are entries, and {@code previous} is the last committed one here
   */
  public boolean appendCommittedEntries(
      long sourceTerm, LogPosition previous, List<Entry> entries) {
    if (isLeader()
        || !roles.isActive()
        || entries.isEmpty()
        || previous.index() != getCommitIndex()
        || !replica.log.matches(previous.index(), previous.term())) {
      return false;
    }
    roles.observeTerm(sourceTerm);
    roles.election.onTermAdvanced();
    roles.follower.appendCommittedEntries(entries);
    return true;
  }

  /**
   * Reports the WAL sequence of the checkpoint that follows {@link #installSnapshot}. No message is
   * sent until {@link #onDurable} reaches it.
   */
  public void onSnapshotPersisted(long sequence) {
    isSnapshotUnpersisted = false;
    replica.durability.onSubmitted(sequence);
  }

  /**
   * Returns a checkpoint for the state machine at the applied index. It supersedes the records
   * persisted before this call; those persisted after this call must be replayed on top of it.
   */
  public PersistentState getPersistentState() {
    long index = replica.appliedIndex;
    return new PersistentState(
        replica.getHardState(),
        replica.log.getSnapshotAt(index),
        replica.log.getEntries(index + 1, getLastIndex(), Long.MAX_VALUE));
  }

  public long getMemberId() {
    return replica.memberId;
  }

  long getBootId() {
    return replica.getStatus().bootId();
  }

  public long getTerm() {
    return replica.getTerm();
  }

  /** Returns the last known leader of the current term, or 0. It may have failed since. */
  public long getLeaderId() {
    return replica.leaderId;
  }

  public boolean isLeader() {
    return roles.getLeader() != null;
  }

  /**
   * Returns whether this member leads, has applied its first entry and is not transferring. From
   * then on, the host may acknowledge each entry of this term that it has applied.
   */
  public boolean isReadyLeader() {
    Leader leader = roles.getLeader();
    return leader != null && leader.isReady();
  }

  /**
   * Returns whether the group is known to have two histories, because a member has lost durable
   * state. Either may hold acknowledged writes, so a halted member keeps its log and stops for
   * good: it completes no read, ignores its removal, and halts each member that contacts it.
   */
  public boolean isHalted() {
    return replica.isHalted();
  }

  /**
   * Applies the commands of a halted member up to {@code index}, committed or not, so that the host
   * can salvage its data. A halted member applies nothing by itself, not even after a restart.
   */
  public void applyHaltedLog(long index) {
    if (!isHalted()) {
      throw new IllegalStateException("memberId=%d is not halted".formatted(replica.memberId));
    }
    replica.advanceCommitIndex(index);
    while (replica.appliedIndex < index) {
      Entry entry = replica.log.getEntry(++replica.appliedIndex);
      if (entry.configuration() == null) {
        host.apply(entry);
      }
    }
  }

  public long getAppliedIndex() {
    return replica.appliedIndex;
  }

  public long getCommitIndex() {
    return replica.getCommitIndex();
  }

  public long getLastIndex() {
    return replica.log.getLastIndex();
  }

  /** Returns the size of the uncommitted entries, for the host's admission control. */
  public long getUncommittedBytes() {
    return replica.log.getSizeBytes(getCommitIndex(), getLastIndex());
  }

  /** Returns whether the log has the entry that precedes those of {@code request}. */
  public boolean matchesLog(RaftMessage.AppendRequest request) {
    return request.previousIndex() < replica.log.getCompactedIndex()
        || replica.log.matches(request.previousIndex(), request.previousTerm());
  }

  /** Returns the size of all entries in memory. */
  public long getLogBytes() {
    return replica.log.getSizeBytes(0, getLastIndex());
  }

  /** Returns the latest configuration in the log, which may be uncommitted. */
  public Configuration getConfiguration() {
    return replica.getConfiguration();
  }

  /** Returns the voters of the latest configuration and of the committed one. */
  public long[] getQuorumVoters() {
    return replica.getQuorumVoters();
  }

  /** Returns the latest configuration that is known to be committed. */
  public Configuration getCommittedConfiguration() {
    return replica.getCommittedConfiguration();
  }

  /** Returns whether this member is a quorum by itself. */
  public boolean isSoleVoter() {
    return getConfiguration().voters().length == 1
        && getConfiguration().isVoter(replica.memberId)
        && getQuorumVoters().length == 1;
  }

  public Configuration getAppliedConfiguration() {
    return replica.getAppliedConfiguration();
  }

  /**
   * On the leader, returns whether a member has recovered, answers and lags by at most one window
   * of appends.
   */
  public boolean isCaughtUp(long memberId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isCaughtUp(memberId, host.nanoTime());
  }

  /** On the leader, returns the end of a member's durable matching log; otherwise 0. */
  public long getMatchIndex(long memberId) {
    Leader leader = roles.getLeader();
    return leader == null ? 0 : leader.getMatchIndex(memberId);
  }

  /** On the leader, returns how many transfers to a member timed out in this term; otherwise 0. */
  public int getFailedTransferCount(long memberId) {
    Leader leader = roles.getLeader();
    return leader == null ? 0 : leader.getFailedTransferCount(memberId);
  }

  /**
   * On the leader, returns false if a member has owed a response for an election timeout. A member
   * of an idle group owes nothing; {@link #probeLeader} makes the leader test the voters.
   */
  public boolean isResponsive(long memberId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isResponsive(memberId, host.nanoTime());
  }

  public RaftCounters getCounters() {
    return replica.counters;
  }

  /** Every callback may change the node, so each one requires a further pass. */
  private void runPass() {
    replica.nextDeadlineNanos = Replica.NO_DEADLINE;
    if (roles.isActive()) {
      roles.poll(host.nanoTime());
    }
    if (!roles.isRemoved() && replica.durability.hasUnsubmittedState()) {
      // No quorum waits for the entries of a learner, but its recovery does.
      replica.durability.submitState(
          replica.getHardState(), replica.isLearner() && !isRecovering());
    }
    notifyLeaderChange();
    if (isHalted()) {
      return;
    }
    applyCommittedEntries();
    if (isHalted()) {
      return;
    }
    if (roles.isRemoved()) {
      notifyRemoval();
      return;
    }
    if (!isLeader()) {
      roles.follower.poll(host.nanoTime());
    }
    notifyProgress();
  }

  private void applyCommittedEntries() {
    while (!roles.isRemoved()
        && replica.appliedIndex < getCommitIndex()
        && replica.appliedIndex < replica.durability.getSubmittedIndex()) {
      Entry entry = replica.log.getEntry(replica.appliedIndex + 1);
      if (entry.configuration() != null) {
        roles.onConfigurationApplied(getAppliedConfiguration(), entry.configuration());
      }
      replica.appliedIndex++;
      isPassRequired = true;
      host.apply(entry);
      if (isHalted()) {
        replica.appliedIndex--;
        return;
      }
    }
  }

  private void notifyLeaderChange() {
    long leaderId = getLeaderId();
    if (leaderId != notifiedLeaderId || (leaderId != 0 && getTerm() != notifiedTerm)) {
      notifiedTerm = getTerm();
      notifiedLeaderId = leaderId;
      hasKnownLeader |= leaderId != 0;

      isPassRequired = true;
      host.onLeaderChange(notifiedTerm, leaderId);
    }
  }

  private void notifyProgress() {
    long readId = roles.reads.pollReadyReadId();
    if (readId != 0) {
      isPassRequired = true;
      host.onReadReady(readId);
    }
    long snapshotIndex = roles.follower.pollRequiredSnapshotIndex();
    if (snapshotIndex != 0) {
      isPassRequired = true;
      host.onSnapshotRequired(roles.follower.getSourceId(), snapshotIndex);
    }
  }

  private void notifyRemoval() {
    notifyLeaderChange();
    if (!isRemovalNotified) {
      isRemovalNotified = true;
      host.onRemoved();
    }
  }
}
