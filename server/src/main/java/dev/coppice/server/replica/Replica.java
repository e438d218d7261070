package dev.coppice.server.replica;

import static dev.coppice.protocol.runtime.Invariants.checkState;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentStorage;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.RaftHost;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.RecoveryState;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.persistence.WalRecord.ReplicaAppend;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.replica.maintenance.Scrubber;
import dev.coppice.server.replica.snapshot.PinnedImage;
import dev.coppice.server.replica.snapshot.ReplicaFetch;
import dev.coppice.server.replica.snapshot.SnapshotFetch;
import dev.coppice.server.replica.snapshot.SpoolReader;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.CommitPositions;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of one group: joins a Raft node to the WAL, the network, the clock and a state
 * machine.
 */
public final class Replica implements GroupCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ReplicaSet owner;
  private final NodeContext context;
  private final long groupId;
  private final RaftNode raft;
  private final ReadBarrier readBarrier;
  private final ProposalQueue proposals;
  private final Leadership leadership;
  private final DeadlineTimer timer;
  private final Attachments attachments;
  private final SpoolReader spoolReader;
  private StateMachine machine;
  private @Nullable SnapshotFetch snapshotFetch;

  /** The leader's node as the {@link LeaderMonitor} knows it. */
  private long monitoredLeaderNodeId;

  private boolean isFlushScheduled;
  private boolean isClosed;
  private boolean isHaltReported;

  /** Whether the replica has known a leader since its timer last expired. */
  private boolean hasKnownLeader;

  private boolean isProbeDue;
  private boolean isSuspended;
  private boolean awaitsDemotedVoters;
  private boolean isDemotedVoterCheckSkipped;

  /** The voters that the last quorum of an election has lacked. */
  private long[] absentVoters = {};

  Replica(
      ReplicaSet owner,
      long groupId,
      long memberId,
      PersistentState state,
      StateMachine machine,
      Attachments.Stores attachedStores) {
    this.owner = owner;
    this.context = owner.context;
    this.groupId = groupId;
    this.machine = machine;
    attachments = new Attachments(owner, this, attachedStores);
    raft =
        new RaftNode(
            memberId, state, context.tuning().raft(), new Host(), context.scheduler().getRandom());
    if (!state.hardState().isEmpty()) {
      CommitPositions positions = owner.store.getCommitPositions();
      raft.restoreCommitPosition(positions.findPosition(groupId, memberId));
      raft.restoreIntactIndex(positions.findIntactIndex(groupId, memberId));
    }
    readBarrier = new ReadBarrier(context, raft, this::resume);
    proposals = new ProposalQueue(context.scheduler(), raft);
    leadership = new Leadership(owner, this, proposals, readBarrier);
    timer = new DeadlineTimer(context.scheduler(), this::handleDeadline);
    spoolReader = new SpoolReader(owner, this);
    publishPlacement(state.snapshot().configuration());
  }

  @Override
  public long getGroupId() {
    return groupId;
  }

  @Override
  public StateMachine getMachine() {
    return machine;
  }

  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public long getAppliedIndex() {
    return raft.getAppliedIndex();
  }

  @Override
  public SnapshotMetadata getSnapshotMetadata() {
    return raft.getPersistentState().snapshot();
  }

  @Override
  public SegmentStorage getSegmentStorage() {
    return owner.store.getSegments();
  }

  public long getCommitIndex() {
    return raft.getCommitIndex();
  }

  public @Nullable LeaderRole getLeaderRole() {
    return leadership.getRole();
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  /**
   * Returns whether the replica has the group's state, so that a read would not wait for a copy,
   * and its node is not stopping.
   */
  @Override
  public boolean isServing() {
    return !isClosed
        && !owner.isStopping()
        && !isHalted()
        && snapshotFetch == null
        && !spoolReader.isReading()
        && raft.getAppliedConfiguration().contains(raft.getMemberId());
  }

  /** See {@link RaftNode#isHalted}. The node keeps such a replica, whatever its group decides. */
  public boolean isHalted() {
    return raft.isHalted();
  }

  /** Stops the replica permanently, and keeps its data. The next flush logs that. */
  public void halt() {
    updateRaft(node -> node.step(node.getMemberId(), new RaftMessage.HaltNotice(node.getTerm())));
  }

  /** See {@link RaftNode#isRecovering}. A trusted disk that is known to be old also counts. */
  public boolean isRecovering() {
    return raft.isRecovering() || raft.lacksEarlierCommit();
  }

  /**
   * Returns whether the replica is a recovered voter that knows a leader. Most are, and the checks
   * for recoveries and outages skip them.
   */
  boolean isSettled() {
    return !isRecovering()
        && !isHalted()
        && raft.getLeaderId() != 0
        && raft.getAppliedConfiguration().isVoter(raft.getMemberId());
  }

  /** Returns whether the replica started without state, and has not recovered since. */
  public boolean isEmpty() {
    return raft.getRecoveryState() == RecoveryState.EMPTY;
  }

  /** Returns the nodes of {@link RaftNode#getAwaitedVoters}, or of a {@link DemotedVoterCheck}. */
  public long[] getAwaitedNodeIds() {
    if (awaitsDemotedVoters() && owner.getSoleVoterCheck().awaitsSeeds(this)) {
      return new long[] {Outages.SEEDS_NODE_ID};
    }
    return awaitsDemotedVoters()
        ? owner.demotedVoterCheck.getAwaitedNodeIds(this, absentVoters)
        : Ids.getNodeIds(raft.getAwaitedVoters());
  }

  /**
   * Returns whether the replica has the votes to lead, and waits for a {@link DemotedVoterCheck},
   * or as a sole voter for its seeds.
   */
  public boolean awaitsDemotedVoters() {
    return (awaitsDemotedVoters || owner.getSoleVoterCheck().awaitsSeeds(this))
        && isRecovering()
        && !isHalted()
        && raft.getLeaderId() == 0
        // A voter of that quorum may have lost its data since.
        && raft.getAwaitedVoters().length == 0;
  }

  /** Skips the {@link DemotedVoterCheck}. Only an operator can rule out an earlier repair. */
  public void skipDemotedVoterCheck() {
    isDemotedVoterCheckSkipped = true;
    awaitsDemotedVoters = false;
  }

  public boolean isDemotedVoterCheckSkipped() {
    return isDemotedVoterCheckSkipped;
  }

  /** Returns the active voters of the latest configuration in the log. */
  public long[] getVoterNodeIds() {
    return Ids.getNodeIds(raft.getConfiguration().voters());
  }

  /** See {@link RaftNode#trustDisk}. Only an operator or a {@link GroupFounder} can know that. */
  public void trustDisk() {
    updateRaft(RaftNode::trustDisk);
  }

  public boolean isReconfiguring() {
    return leadership.isReconfiguring();
  }

  /** On the leader, see {@link VoterMonitor#isRestricted}. */
  public boolean isRestricted(WriteRestriction restriction) {
    return leadership.isRestricted(restriction);
  }

  /**
   * Returns whether the replica leads, and a membership that no placement shows yet needs a stalled
   * disk for its commit.
   */
  public boolean isMembershipBlocked() {
    return raft.getConfiguration().version() != raft.getAppliedConfiguration().version()
        && isRestricted(WriteRestriction.ALL_WRITES);
  }

  /** See {@link Reconfigurer#isPacedCopy}. */
  public boolean isPacedCopy(long nodeId) {
    return leadership.isPacedCopy(nodeId);
  }

  public long getUncommittedBytes() {
    return raft.getUncommittedBytes();
  }

  /**
   * Proposes a command as the leader. {@code onReply} gets the state machine's reply once the entry
   * is applied, or {@code OUTCOME_UNKNOWN} if the term ends first.
   */
  public void propose(byte[] command, Consumer<Message> onReply) {
    propose(command, 0, onReply);
  }

  /**
   * The same, for a command that applies one of the {@link #getAttachments}, unless that id is 0.
   */
  public void propose(byte[] command, long attachmentId, Consumer<Message> onReply) {
    checkState(getLeaderRole() != null, "proposal without a leader role (groupId)", groupId);
    proposals.add(command, attachmentId, onReply);
    scheduleFlush();
  }

  @Override
  public void read(Consumer<Boolean> onDone) {
    readBarrier.awaitReadIndex(onDone);
  }

  /**
   * Runs {@code onApplied} once {@code index} is applied. If that takes as long as a {@link #read}
   * may, it never runs.
   *
   * @param term that of a leader which has committed {@code index}, or 0
   */
  public void awaitAppliedIndex(long term, long index, Runnable onApplied) {
    readBarrier.awaitAppliedIndex(index, onApplied);
    updateRaft(node -> node.learnCommit(term, index));
  }

  /** As {@link #read}, but answers {@code request} itself if the read fails. */
  public void read(Request request, Runnable onReady) {
    read(
        isReady -> {
          if (isReady) {
            onReady.run();
          } else {
            request.reply(createReadFailure());
          }
        });
  }

  @Override
  public Message createReadFailure() {
    return isClosed ? owner.createRedirect(groupId) : createUnavailableError();
  }

  ErrorReply createUnavailableError() {
    long[] awaitedNodeIds = getAwaitedNodeIds();
    return awaitedNodeIds.length == 0
        ? GroupCaller.createUnavailableError(groupId)
        : new ErrorReply(
            ErrorCode.UNAVAILABLE,
            Outages.describeWait(context.map(), groupId, awaitedNodeIds, context.nodeId()));
  }

  /**
   * Empties this replica, and all others that use the same file. Call it in the turn that caught
   * {@code corruption}, because the state machine may have applied only a part of a command.
   */
  public void dropAsCorrupt(CorruptSegmentException corruption) {
    owner.getScrubber().removeCorruptReplica(this);
    owner.getScrubber().removeUsers(corruption.getFileId());
  }

  /** Describes the Raft state, for traces. */
  @Override
  public String toString() {
    return "%s %s term=%d leaderNodeId=%d commitIndex=%d lastIndex=%d version=%d awaitedNodeIds=%s"
        .formatted(
            Ids.formatGroup(groupId),
            raft.getRecoveryState(),
            getTerm(),
            getLeaderNodeId(),
            raft.getCommitIndex(),
            raft.getLastIndex(),
            raft.getConfiguration().version(),
            Arrays.toString(getAwaitedNodeIds()));
  }

  void handleLeaderRequest(Request request) {
    leadership.handleRequest(request);
  }

  public RaftNode getRaft() {
    return raft;
  }

  public long getLeaderNodeId() {
    return Ids.getNodeId(raft.getLeaderId());
  }

  /** Calls the Raft node, unless the replica is closed, and flushes it at the end of the turn. */
  public void updateRaft(Consumer<RaftNode> action) {
    if (!isClosed) {
      action.accept(raft);
      scheduleFlush();
    }
  }

  /** Steps a message, or drops it if it has an entry whose attachment has yet to be copied. */
  void stepRaft(long fromMemberId, RaftMessage message) {
    if (isSuspended
        && (message instanceof RaftMessage.Ping || message instanceof RaftMessage.VoteRequest)) {
      return;
    }
    isSuspended = false;
    if (!(message instanceof RaftMessage.AppendRequest append)
        || attachments.acceptAppend(append, Ids.getNodeId(fromMemberId))) {
      updateRaft(node -> node.step(fromMemberId, message));
    }
  }

  public Attachments getAttachments() {
    return attachments;
  }

  @Override
  public List<PointStore> getStores() {
    return Stream.concat(machine.getStores().stream(), attachments.getStores().stores().stream())
        .toList();
  }

  public void probeLeader() {
    if (raft.getLeaderId() == 0) {
      isProbeDue = true;
      owner.leaderMonitor.scheduleSearch(groupId);
    } else if (!raft.isLeader()) {
      updateRaft(RaftNode::probeLeader);
    }
  }

  /**
   * Makes a replica that has just started take part in no election until its turn among the node's
   * searches for leaders. A read or a leader's message ends that wait.
   */
  public void startSuspended() {
    isSuspended = true;
    isProbeDue = true;
    owner.leaderMonitor.scheduleSearch(groupId);
  }

  /** Runs the probe or the timer that has waited for its turn. */
  void continueSearch() {
    if (isProbeDue && raft.getLeaderId() == 0) {
      updateRaft(RaftNode::probeLeader);
    }
    isProbeDue = false;
    resume();
  }

  private void resume() {
    isSuspended = false;
    scheduleFlush();
  }

  void tick() {
    leadership.tick();
    attachments.dropUnused();
    LeaderRole leaderRole = getLeaderRole();
    if (leaderRole != null) {
      leaderRole.tick();
    } else if (raft.getLeaderId() == 0
        || machine.hasUnfinishedWork()
        || owner.isNodeDown(getLeaderNodeId())
        || owner.getContacts().needsProbe(getLeaderNodeId())) {
      probeLeader();
    }
  }

  /** Writes the whole state to the WAL, and returns the record's sequence. */
  public long writeCheckpoint() {
    try (var pinned = new PinnedImage(machine.saveMetadata(), getStores())) {
      context.counters().increment(Counter.CHECKPOINTS);
      return owner.store.checkpointReplica(
          new ReplicaCheckpoint(
              groupId,
              raft.getMemberId(),
              raft.getPersistentState(),
              pinned.getImage(),
              attachments.getStores().ids()));
    }
  }

  /** Replaces the state by a fetched snapshot, whose files are durable, unless it is obsolete. */
  public void installSnapshot(
      SnapshotMetadata metadata, byte[] machineMetadata, List<PointStore> stores) {
    snapshotFetch = null;
    if (isClosed || !raft.installSnapshot(metadata)) {
      stores.forEach(PointStore::close);
      return;
    }
    owner.getCacheRegistry().dropBuffer(groupId);
    StateMachine previous = machine;
    machine = owner.factory.createMachine(groupId, machineMetadata, stores);
    long sequence = writeCheckpoint();
    raft.onSnapshotPersisted(sequence);
    notifyWhenDurable(sequence);
    previous.close();
    publishPlacement(metadata.configuration());
    context.counters().increment(Counter.SNAPSHOTS_INSTALLED);
    owner.onStoresChanged(this);
    owner.onStructureChanged();
    scheduleFlush();
  }

  public SpoolReader getSpoolReader() {
    return spoolReader;
  }

  /** Returns how much of a snapshot, or of the entries after it, has arrived; 0 without a fetch. */
  public long getFetchedBytes() {
    return snapshotFetch == null
        ? spoolReader.getReceivedBytes()
        : snapshotFetch.getReceivedBytes();
  }

  @Nullable SnapshotFetch getSnapshotFetch() {
    return snapshotFetch;
  }

  public void abandonSnapshotFetch() {
    snapshotFetch = null;
  }

  @Override
  public void close() {
    isClosed = true;
    owner.getProbeStates().storeState(groupId, null);
    timer.cancel();
    leadership.close();
    readBarrier.failAll();
    owner.getCacheRegistry().dropBuffer(groupId);
    machine.close();
    attachments.close();
    updateLeaderMonitor();
    owner.onReplicaChanged(this);
  }

  /** The first election after the loss of a leader waits for no other group. */
  private void handleDeadline() {
    if (raft.getLeaderId() == 0 && !hasKnownLeader) {
      owner.leaderMonitor.scheduleSearch(groupId);
    } else {
      hasKnownLeader = false;
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.scheduler().defer(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (isClosed || isSuspended) {
      return;
    }
    leadership.closeIfOutdated();
    proposals.submitWaiting();
    try {
      raft.flush();
    } catch (CorruptSegmentException corruption) {
      dropAsCorrupt(corruption);
      return;
    }
    // This precedes the acknowledgment of the committed writes.
    owner
        .store
        .getCommitPositions()
        .storePosition(
            groupId, raft.getMemberId(), raft.getCommitPosition(), raft.getIntactIndex());
    if (Ids.isCell(groupId) && !isClosed) {
      owner.getProbeStates().storeState(groupId, raft.getProbeState());
    }
    updateLeaderMonitor();
    owner.onReplicaChanged(this);
    readBarrier.completeAppliedIndexes();
    reportHalt();
    leadership.updateRole();
    if (getLeaderRole() != null) {
      proposals.acknowledgeApplied();
      if (proposals.canSubmit()) {
        scheduleFlush();
      }
    }
    timer.setDeadline(raft.getNextDeadlineNanos());
  }

  private void updateLeaderMonitor() {
    long nodeId = isClosed ? 0 : getLeaderNodeId();
    hasKnownLeader |= nodeId != 0;
    if (nodeId != monitoredLeaderNodeId) {
      owner.leaderMonitor.recordLeaderChange(this, monitoredLeaderNodeId, nodeId);
      monitoredLeaderNodeId = nodeId;
    }
  }

  private void reportHalt() {
    if (isHalted() && !isHaltReported) {
      isHaltReported = true;
      context.counters().increment(Counter.REPLICAS_HALTED);
      LOGGER.error(
          "{} is halted and keeps its data: `coppice recover` is replacing it, or must be run"
              + " because its replicas have committed different entries.",
          Ids.formatGroup(groupId));
    }
  }

  private void notifyWhenDurable(long sequence) {
    owner.store.getWal().whenDurable(sequence, () -> updateRaft(node -> node.onDurable(sequence)));
  }

  private void publishPlacement(Configuration configuration) {
    if (configuration.version() > 0) {
      context
          .map()
          .learnFacts(
              List.of(
                  new Placement(
                      groupId,
                      configuration.version(),
                      Ids.getNodeIds(configuration.getNominalVoters()),
                      Arrays.stream(configuration.learners())
                          .filter(id -> !configuration.isDemoted(id))
                          .map(Ids::getNodeId)
                          .toArray(),
                      Ids.getNodeIds(configuration.demotedVoters()))));
    }
  }

  private final class Host implements RaftHost {
    private long leaderNodeId;

    /** The later commands build on that entry, so none of them is applied either. */
    private boolean hasForeignEntry;

    @Override
    public long nanoTime() {
      return context.nanoTime();
    }

    @Override
    public void send(long toMemberId, RaftMessage message, boolean isDeferrable) {
      if (!owner.getStopTicket().holdsGroup(groupId)
          && owner.getSoleVoterCheck().maySend(Replica.this, Ids.getNodeId(toMemberId))) {
        owner.outbox.add(
            new RaftPacket(groupId, raft.getMemberId(), toMemberId, message), isDeferrable);
      }
    }

    @Override
    public boolean mayLead(boolean areAllRecovering, long[] newAbsentVoters) {
      absentVoters = newAbsentVoters;
      awaitsDemotedVoters =
          areAllRecovering
              && !isDemotedVoterCheckSkipped
              && !owner.demotedVoterCheck.checkVoters(Replica.this, absentVoters);
      return !awaitsDemotedVoters && owner.getSoleVoterCheck().mayLead(Replica.this);
    }

    @Override
    public @Nullable LogPosition findWitnessedCommit() {
      return owner.getCommitWitness().findWitnessedCommit(groupId);
    }

    @Override
    public boolean prefersToFollow() {
      return owner.getCondition().isSlow();
    }

    @Override
    public boolean canSendEntries(long toMemberId, boolean isVoter) {
      return owner.outbox.canSendEntries(toMemberId, isVoter);
    }

    @Override
    public long persist(HardState hardState, List<Entry> entries, boolean isDeferrable) {
      if (!entries.isEmpty()) {
        machine.recordAppend(entries.getFirst().index());
      }
      long sequence =
          owner.store.appendRecord(new ReplicaAppend(groupId, hardState, entries), isDeferrable);
      if (!entries.isEmpty() && Scrubber.isSoleVoter(raft.getConfiguration(), raft.getMemberId())) {
        // No other voter would reveal the loss of this record.
        owner.store.getWal().requireDurableBound();
      }
      notifyWhenDurable(sequence);
      return sequence;
    }

    @Override
    public boolean isErased(long memberId) {
      return owner.getErasureRule().isErased(Replica.this, memberId);
    }

    @Override
    public void apply(Entry entry) {
      owner.getCacheRegistry().recordEntry(groupId, entry);
      owner.getSpools().recordEntry(Replica.this, entry);
      if (entry.configuration() != null) {
        publishPlacement(entry.configuration());
        owner.onStructureChanged();
      } else if (entry.command().length > 0) {
        applyCommand(entry);
      }
    }

    private void applyCommand(Entry entry) {
      if (hasForeignEntry) {
        return;
      }
      try {
        proposals.recordReply(
            entry,
            entry.attachmentId() == 0
                ? machine.apply(entry.index(), entry.command())
                : attachments.applyEntry(entry));
      } catch (ForeignEntryException e) {
        LOGGER.error(
            "The entry of {} with index={} is from another history, as after a start from old"
                + " disks: {}",
            Ids.formatGroup(groupId),
            entry.index(),
            e.getMessage());
        hasForeignEntry = true;
        halt();
      }
      owner.onStoresChanged(Replica.this);
    }

    @Override
    public void onReadReady(long readId) {
      readBarrier.completeUpTo(readId);
    }

    @Override
    public void onSnapshotRequired(long leaderId, long minIndex) {
      if (snapshotFetch == null && !spoolReader.tryRead()) {
        snapshotFetch = new ReplicaFetch(owner, Replica.this, Ids.getNodeId(leaderId), minIndex);
        snapshotFetch.start();
      }
    }

    @Override
    public void onLeaderChange(long term, long leaderId) {
      leadership.closeIfOutdated();
      if (leaderId == 0 && leaderNodeId != 0) {
        owner.leaderMonitor.onLeaderLost(leaderNodeId);
      }
      if (leaderId != 0) {
        owner.getCommitWitness().recordLeader(groupId);
      }
      leaderNodeId = Ids.getNodeId(leaderId);
    }

    @Override
    public void onRemoved() {
      owner.removeLater(Replica.this);
    }
  }
}
