package dev.coppice.server.replica;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.StoreManifest;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.condition.NodeCondition;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.ReplicationMessage.DiskStallNotice;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.message.ReplicationMessage.StopNotice;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.replica.disk.DiskMonitor;
import dev.coppice.server.replica.disk.LogBackpressure;
import dev.coppice.server.replica.disk.ReserveMonitor;
import dev.coppice.server.replica.disk.StalledNodes;
import dev.coppice.server.replica.maintenance.LogTruncator;
import dev.coppice.server.replica.maintenance.RowPrefetcher;
import dev.coppice.server.replica.maintenance.Scrubber;
import dev.coppice.server.replica.maintenance.StoreMaintainer;
import dev.coppice.server.replica.restart.CommitWitness;
import dev.coppice.server.replica.restart.DemotedVoterCheck;
import dev.coppice.server.replica.restart.ErasureRule;
import dev.coppice.server.replica.restart.GroupFounder;
import dev.coppice.server.replica.restart.MembershipLease;
import dev.coppice.server.replica.restart.PeerLinks;
import dev.coppice.server.replica.restart.ReplicaLoader;
import dev.coppice.server.replica.restart.SoleVoterCheck;
import dev.coppice.server.replica.restart.SpilledLogReplay;
import dev.coppice.server.replica.restart.StopPermit;
import dev.coppice.server.replica.restart.StopTicket;
import dev.coppice.server.replica.restart.StoppedNodes;
import dev.coppice.server.replica.snapshot.LogSpools;
import dev.coppice.server.replica.snapshot.SnapshotBudget;
import dev.coppice.server.replica.snapshot.SnapshotFetch;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.TimeSlices;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of a node: creates, finds and removes them, and delivers their Raft messages. */
public final class ReplicaSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

  public final NodeContext context;
  public final NodeStore store;
  final GroupFactory factory;
  final RaftOutbox outbox;
  public final SnapshotBudget snapshotBudget;
  final LeaderMonitor leaderMonitor;

  final DemotedVoterCheck demotedVoterCheck;
  private final StoreMaintainer maintainer;
  private final Scrubber scrubber;
  private final LogTruncator truncator;

  private final RowPrefetcher prefetcher;
  private final MemoryUsage memory;
  private final LogBackpressure backpressure;
  private final DiskMonitor diskMonitor;
  private final ReserveMonitor reserveMonitor;
  private final StalledNodes stalledNodes;
  private final PeerContacts contacts;
  private final PeerLinks links;
  private final StopTicket stopTicket;
  private final StopPermit stopPermit;
  private final LogSpools spools;
  private final NodeCondition condition;
  private final StoppedNodes stoppedNodes;
  private final GroupFounder founder;
  private final RetainedReplicas retained = new RetainedReplicas(this);
  private final ProbeStates probeStates;
  private final CacheRegistry cacheRegistry;
  private final SoleVoterCheck soleVoterCheck;
  private final CommitWitness commitWitness;
  private final ErasureRule erasureRule;
  private final MembershipLease membershipLease;
  private final Long2ObjectMap<Replica> replicas = new Long2ObjectLinkedOpenHashMap<>();

  private final Set<Replica> unsettledReplicas = new LinkedHashSet<>();
  private final Set<Replica> shardReplicas = new LinkedHashSet<>();

  /** New groups of this node. The donor's leader may crash before it sends CreateGroup. */
  private final LongSet uncreatedGroupIds = new LongLinkedOpenHashSet();

  private Runnable structureListener = () -> {};
  private Consumer<GroupCopy> changeListener = _ -> {};
  private long nextTransferNanos;
  private boolean isReserveCheckScheduled;
  private boolean isStopping;
  private boolean isTickRunning;

  public ReplicaSet(
      NodeContext context, NodeStore store, GroupFactory factory, NodeCondition condition) {
    this.condition = condition;
    this.context = context;
    this.store = store;
    this.factory = factory;

    outbox =
        new RaftOutbox(
            context.scheduler(),
            (nodeId, packets) ->
                getContacts()
                    .sendBatch(nodeId, new RaftBatch(packets, getErasureRule().getLocalSocketId())),
            context.tuning().writeMemoryBytes(),
            nodeId -> getContacts().getUnsentBytes(nodeId));
    snapshotBudget =
        new SnapshotBudget(
            context.scheduler(),
            context.tuning().writeMemoryBytes(),
            context.tuning().chunkBytes(),
            context.getMemory());
    backpressure =
        new LogBackpressure(
            store.getWal(), context.tuning().getMaxPendingWalBytes(), store::isDiskFull);
    contacts = new PeerContacts(context);
    probeStates = new ProbeStates(contacts.instanceCheck);
    cacheRegistry = new CacheRegistry(this);
    stalledNodes = new StalledNodes(context.scheduler());
    links = new PeerLinks(context);
    stopTicket = new StopTicket(this);
    stopPermit = new StopPermit(context.scheduler());
    spools = new LogSpools(this);
    stoppedNodes = new StoppedNodes(context.scheduler());
    founder = new GroupFounder(this);
    soleVoterCheck = new SoleVoterCheck(this);
    commitWitness = new CommitWitness(this);
    membershipLease = new MembershipLease(context.scheduler(), store);
    demotedVoterCheck = new DemotedVoterCheck(context, membershipLease);
    erasureRule = new ErasureRule(this);
    leaderMonitor = new LeaderMonitor(this);

    scrubber = new Scrubber(this);
    memory = new MemoryUsage(context.tuning().writeMemoryBytes(), context.getMemory());
    context.getMemory().addGauge(store.getWal()::getPendingBytes);
    context.getMemory().addGauge(context.caches().recentWrites()::getHeapBytes);
    reserveMonitor = new ReserveMonitor(store, memory);
    maintainer = new StoreMaintainer(context, scrubber, memory);
    prefetcher =
        new RowPrefetcher(
            context.scheduler(), context.workers(), store.getSegments()::getPageFaultCount);
    truncator = new LogTruncator(context, store, memory, this::checkpointGroup);
    diskMonitor =
        new DiskMonitor(
            store.getWal(),
            () ->
                memory.isAnyBufferFull()
                    || reserveMonitor.getRestriction() != WriteRestriction.NONE,
            () -> context.counters().get(Counter.MAINTENANCE_TASKS));
  }

  /** Sets the listener for changes that the planner should hear of at once. */
  public void setStructureListener(Runnable structureListener) {
    this.structureListener = structureListener;
  }

  /**
   * Sets the listener that receives a copy before the end of each turn in which it may have applied
   * an entry, installed a snapshot, or closed.
   */
  public void setChangeListener(Consumer<GroupCopy> changeListener) {
    this.changeListener = changeListener;
  }

  /**
   * Verifies the files of the replicas that the WAL held, starts them all, then runs {@code
   * onDone}.
   */
  public void loadReplicas(List<ReplicaCheckpoint> checkpoints, Runnable onDone) {
    List<ReplicaCheckpoint> originals =
        checkpoints.stream().filter(each -> !RetainedReplicas.isCopy(each)).toList();
    retained.openCopies(
        checkpoints.stream().filter(RetainedReplicas::isCopy).toList(),
        () ->
            new ReplicaLoader(
                    this,
                    originals,
                    () -> {
                      store.getSpilledCommands().close();
                      onDone.run();
                    })
                .start());
  }

  public List<Replica> getAll() {
    return List.copyOf(replicas.values());
  }

  /**
   * Returns the replicas that were not {@linkplain Replica#isSettled settled} at their last flush.
   */
  public List<Replica> getUnsettled() {
    return List.copyOf(unsettledReplicas);
  }

  /** Returns the replicas of ID shards. */
  public List<Replica> getShards() {
    return List.copyOf(shardReplicas);
  }

  public boolean contains(long groupId) {
    return replicas.containsKey(groupId);
  }

  /** Returns the local replica, whatever its state. */
  public @Nullable Replica find(long groupId) {
    return replicas.get(groupId);
  }

  /**
   * Calls {@link RaftNode#trustDisk} on the recovering replicas that have no leader, and returns
   * their count. One with an old log may not know that its group waits.
   */
  public int trustDisks(long[] groupIds) {
    int count = 0;
    for (long groupId : groupIds) {
      Replica replica = replicas.get(groupId);
      if (replica != null && replica.isRecovering() && replica.getLeaderNodeId() == 0) {
        replica.updateRaft(RaftNode::trustDisk);
        count++;
      }
    }
    return count;
  }

  /** Returns the local replica if it can serve reads. */
  public @Nullable Replica getServing(long groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null || !replica.isServing()) {
      return null;
    }
    // A follower that cannot write its log falls behind, and each read would wait for its timeout.
    return isFallingBehind() && replica.getLeaderRole() == null ? null : replica;
  }

  /** Returns whether the node cannot write its log. */
  public boolean isFallingBehind() {
    return store.getWal().isStalled() || isDiskStalled();
  }

  /** Returns the replicas and the caches. */
  public List<GroupCopy> getCopies() {
    return Stream.concat(replicas.values().stream(), cacheRegistry.getCaches().stream()).toList();
  }

  /** Returns the local replica or cache, whatever its state. */
  public @Nullable GroupCopy findCopy(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null ? replica : cacheRegistry.findCache(groupId);
  }

  /** Returns the local replica or cache if it can serve reads. */
  public @Nullable GroupCopy getServingCopy(long groupId) {
    GroupCopy cache = cacheRegistry.findCache(groupId);
    return cache != null && cache.isServing() && !isStopping ? cache : getServing(groupId);
  }

  public CacheRegistry getCacheRegistry() {
    return cacheRegistry;
  }

  /** See {@link DiskMonitor}. */
  public boolean isDiskStalled() {
    return diskMonitor.isStalled();
  }

  public @Nullable SnapshotFetch findSnapshotFetch(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? null : replica.getSnapshotFetch();
  }

  public RedirectReply createRedirect(long groupId) {
    Replica replica = replicas.get(groupId);
    return new RedirectReply(
        replica == null ? 0 : replica.getLeaderNodeId(), context.map().getPlacement(groupId));
  }

  public Scrubber getScrubber() {
    return scrubber;
  }

  public ProbeStates getProbeStates() {
    return probeStates;
  }

  public PeerContacts getContacts() {
    return contacts;
  }

  public NodeCondition getCondition() {
    return condition;
  }

  public LogSpools getSpools() {
    return spools;
  }

  public StopTicket getStopTicket() {
    return stopTicket;
  }

  public StopPermit getStopPermit() {
    return stopPermit;
  }

  public PeerLinks getLinks() {
    return links;
  }

  public StoppedNodes getStoppedNodes() {
    return stoppedNodes;
  }

  public StalledNodes getStalledNodes() {
    return stalledNodes;
  }

  public RetainedReplicas getRetained() {
    return retained;
  }

  public GroupFounder getFounder() {
    return founder;
  }

  public MembershipLease getMembershipLease() {
    return membershipLease;
  }

  public ErasureRule getErasureRule() {
    return erasureRule;
  }

  public CommitWitness getCommitWitness() {
    return commitWitness;
  }

  public SoleVoterCheck getSoleVoterCheck() {
    return soleVoterCheck;
  }

  public MemoryUsage getMemory() {
    return memory;
  }

  public StoreMaintainer getMaintainer() {
    return maintainer;
  }

  /**
   * Runs {@code action}, which looks up {@code ids} in an ID shard, once that needs no disk read.
   */
  public void runAfterPrefetch(long groupId, Supplier<long[]> ids, Runnable action) {
    Replica replica = Ids.isShard(groupId) ? replicas.get(groupId) : null;
    if (replica == null) {
      action.run();
    } else {
      prefetcher.runAfterPrefetch(replica.getMachine().getStores().getFirst(), ids, action);
    }
  }

  /** Passes a client's write to the leader of its ID shard. */
  public void handleClientWrite(Request request) {
    var write = (WriteRequest) request.getMessage();
    long groupId = Ids.getShardGroupId(write.shardIndex());
    runAfterPrefetch(groupId, write::ids, () -> handleLeaderRequest(groupId, request));
  }

  private void checkpointGroup(long groupId) {
    retained.writeCheckpoint(groupId);
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      maintainer.checkpointUnlessOversized(replica);
    }
  }

  public void handleLeaderRequest(long groupId, Request request) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      // The donor's leader sends CreateGroup only once, and may crash before it does.
      Placement placement = context.map().getPlacement(groupId);
      if (placement != null) {
        bootstrapGroup(placement);
      }
      request.reply(createRedirect(groupId));
    } else if (replica.getLeaderRole() != null
        && backpressure.shouldRefuse(request.getMessage(), new BackpressureState(replica))) {
      request.reply(backpressure.createError(groupId));
      if (store.isDiskFull()) {
        transferLeadershipsIfDue();
      }
    } else {
      replica.handleLeaderRequest(request);
    }
  }

  /** Starts this node's replica of a group that has its first placement, unless it has had one. */
  public void bootstrapGroup(Placement placement) {
    long memberId = Ids.createMemberId(context.nodeId(), 0);
    long[] voters =
        Arrays.stream(placement.voterNodeIds())
            .map(nodeId -> Ids.createMemberId(nodeId, 0))
            .toArray();
    if (placement.version() != 1 || replicas.containsKey(placement.groupId())) {
      return;
    }
    var configuration = new Configuration(1, voters, new long[0]);
    if (configuration.isVoter(memberId)) {
      Replica replica = createReplica(placement.groupId(), memberId, configuration);
      if (replica != null) {
        replica.updateRaft(voters[0] == memberId ? RaftNode::campaign : RaftNode::probeLeader);
      }
    }
  }

  public void deliverPacket(RaftPacket packet) {
    if (Ids.getNodeId(packet.toMemberId()) != context.nodeId()) {
      return;
    }
    Replica replica = replicas.get(packet.groupId());
    if (isDiskStalled() && packet.message() instanceof RaftMessage.TimeoutNow) {
      return;
    }
    if (stopTicket.holdsGroup(packet.groupId()) || shouldDropMessage(replica, packet.message())) {
      return;
    }
    long senderNodeId = Ids.getNodeId(packet.fromMemberId());
    contacts.recordContact(senderNodeId);
    if (replica != null && !soleVoterCheck.acceptMessage(replica, senderNodeId)) {
      return;
    }
    if (replica != null
        && !replica.isHalted()
        && replica.getRaft().getMemberId() < packet.toMemberId()) {
      // A leader adds a new member on a node only after the removal of the old one has committed.
      remove(replica);
      replica = null;
    }
    if (replica == null) {
      replica = createAddressedReplica(packet.groupId(), packet.toMemberId());
    }
    if (replica != null && replica.getRaft().getMemberId() == packet.toMemberId()) {
      stepReplica(replica, packet);
    }
  }

  private boolean shouldDropMessage(@Nullable Replica replica, RaftMessage message) {
    return backpressure.shouldDrop(
        message, replica == null ? null : new BackpressureState(replica));
  }

  private void stepReplica(Replica replica, RaftPacket packet) {
    runAfterPrefetch(
        replica,
        packet.message() instanceof RaftMessage.AppendRequest append ? append.entries() : List.of(),
        () -> replica.stepRaft(packet.fromMemberId(), packet.message()));
  }

  /** Runs {@code action}, which appends {@code entries}, once they apply without a disk read. */
  public void runAfterPrefetch(Replica replica, List<Entry> entries, Runnable action) {
    runAfterPrefetch(
        replica.getGroupId(),
        () ->
            entries.isEmpty()
                ? new long[0]
                : entries.stream()
                    .filter(entry -> entry.command().length > 0)
                    .map(entry -> replica.getMachine().findLookupIds(entry.command()))
                    .flatMapToLong(Arrays::stream)
                    .toArray(),
        action);
  }

  /** See {@link LogBackpressure#canAppend}. */
  public boolean canAppendEntries(Replica replica) {
    return backpressure.canAppend(new BackpressureState(replica));
  }

  public void onCollectionChanged(CollectionRecord collection) {
    maintainer.checkFields(collection, getAll());
  }

  /** Removes the local replica if {@code placement} shows that its group has dropped it. */
  public void onPlacementChanged(Placement placement) {
    if (soleVoterCheck.detectRollback(placement)) {
      return;
    }
    Replica replica = replicas.get(placement.groupId());
    if (replica != null
        && !replica.isHalted()
        && isExcluded(placement, replica.getRaft().getMemberId())) {
      removeLater(replica);
    } else if (replica == null && placement.version() == 1 && placement.hasNode(context.nodeId())) {
      uncreatedGroupIds.add(placement.groupId());
    }
  }

  /** Runs the periodic work of all replicas, and keeps the WAL short. */
  public void tick() {

    long[] groupIds = uncreatedGroupIds.toLongArray();
    uncreatedGroupIds.clear();
    Arrays.stream(groupIds)
        .mapToObj(context.map()::getPlacement)
        .filter(Objects::nonNull)
        .forEach(this::bootstrapGroup);
    tickReplicas();
    diskMonitor.tick();
    if (isDiskStalled() && !diskMonitor.isLogSlow()) {
      store.releaseReserveIfSpaceIsLow();
    }
    var _ = reserveMonitor.updateRestriction();
    // The transfers below must not count this node as a writable voter.
    announceRestriction();
    if (store.getWal().isStalled()) {
      transferAllLeaderships();
    } else if (getRestriction() != WriteRestriction.NONE) {
      transferLeadershipsIfDue();
    } else if (condition.isSlow()) {
      transferToFasterVoters();
    }
    truncator.truncateLog();
    spools.tick();
  }

  private void tickReplicas() {
    if (isTickRunning) {
      return;
    }
    isTickRunning = true;
    context.getMemory().updateGauges();
    var logSizes = new LongArrayList();
    var replicaSizes = new LongSummaryStatistics();
    TimeSlices.forEach(
        context.scheduler(),
        getAll(),
        replica -> {
          if (!replica.isClosed()) {
            tickReplica(replica);
            logSizes.add(replica.getRaft().getLogBytes());
            replicaSizes.accept(MemoryUsage.estimateReplicaBytes(replica));
          }
        },
        () -> {
          isTickRunning = false;
          memory.setReplicaBytes(replicaSizes.getSum());
          memory
              .computeMaxLogBytes(logSizes.toLongArray())
              .ifPresent(maxBytes -> updateAllRafts(raft -> raft.trimLog(maxBytes)));
        });
  }

  private void tickReplica(Replica replica) {
    replica.tick();
    Placement placement = context.map().getPlacement(replica.getGroupId());
    if (placement != null) {
      onPlacementChanged(placement);
    }
  }

  private void updateAllRafts(Consumer<RaftNode> action) {
    TimeSlices.forEach(
        context.scheduler(), getAll(), replica -> replica.updateRaft(action), () -> {});
  }

  private WriteRestriction getRestriction() {
    return diskMonitor.isLogSlow() || (isDiskStalled() && !store.isDiskFull())
        ? WriteRestriction.ALL_WRITES
        : reserveMonitor.getRestriction();
  }

  /** A leader could not tell: the node answers its probes, and an idle group writes nothing. */
  private void announceRestriction() {
    WriteRestriction restriction = getRestriction();
    if (restriction == WriteRestriction.NONE) {
      return;
    }
    stalledNodes.recordStall(context.nodeId(), restriction);
    sendToOtherVoters(new DiskStallNotice(context.nodeId(), restriction));
  }

  private void sendToOtherVoters(Message notice) {
    getAll().stream()
        .map(replica -> replica.getRaft().getConfiguration().voters())
        .flatMapToLong(Arrays::stream)
        .map(Ids::getNodeId)
        .distinct()
        .filter(nodeId -> nodeId != context.nodeId())
        .forEach(nodeId -> context.sendToNode(nodeId, notice));
  }

  /** The upserts of one tick can exceed the reserve. */
  private void scheduleReserveCheck() {
    if (store.isDiskFull() && !isReserveCheckScheduled) {
      isReserveCheckScheduled = true;
      context.scheduler().defer(this::checkReserve);
    }
  }

  private void checkReserve() {
    isReserveCheckScheduled = false;
    if (reserveMonitor.updateRestriction()) {
      announceRestriction();
    }
  }

  /**
   * Stops serving reads and gives leadership away. Returns true once no other voter could take
   * more, and the request for a {@link StopTicket} has ended.
   */
  public boolean handOverLeadership() {
    if (!isStopping) {
      sendToOtherVoters(new StopNotice(context.nodeId()));
    }
    isStopping = true;
    onStructureChanged(); // The planner must not order the leaderships back.
    boolean hasTicketReply = stopTicket.pollIssue();
    return transferAllLeaderships() && hasTicketReply;
  }

  /** An attempt stops a group's writes until it times out, as it does if no disk is better. */
  private void transferLeadershipsIfDue() {
    if (context.nanoTime() >= nextTransferNanos) {
      nextTransferNanos =
          context.nanoTime() + 4 * context.tuning().raft().maxElectionTimeoutNanos();
      transferAllLeaderships();
    }
  }

  /** Only a voter that has just answered a ping without asking to be avoided takes over. */
  private void transferToFasterVoters() {
    for (Replica replica : replicas.values()) {
      if (replica.getRaft().isReadyLeader()) {
        var _ =
            Reconfigurer.transferLeadership(
                replica,
                voter ->
                    condition.pollFitness(Ids.getNodeId(voter))
                        && !stalledNodes.contains(Ids.getNodeId(voter))
                        && replica.getRaft().isCaughtUp(voter),
                /* requiresSync= */ false);
      }
    }
  }

  private boolean transferAllLeaderships() {
    LongPredicate hasWorkingDisk = voter -> !stalledNodes.contains(Ids.getNodeId(voter));
    boolean isDone = true;
    for (Replica replica : replicas.values()) {
      RaftNode raft = replica.getRaft();
      // A successor that cannot commit the first entry of its term would serve no reads.
      if (raft.isLeader()
          && (isStopping || !replica.isRestricted(WriteRestriction.INSERTIONS))
          && (!raft.isReadyLeader()
              || Reconfigurer.transferLeadership(
                      replica, hasWorkingDisk, /* requiresSync= */ !isStopping)
                  != 0)) {
        isDone = false;
      }
    }
    return isDone;
  }

  public boolean isStopping() {
    return isStopping;
  }

  public boolean isNodeDown(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node != null && (node.state() == NodeState.DOWN || node.state() == NodeState.REPLACED);
  }

  void onStoresChanged(Replica replica) {
    maintainer.recordWrite(replica);

    truncator.truncateLogIfGrown();
    scheduleReserveCheck();
  }

  /** Call it after each flush of {@code replica}, and when it has closed. */
  void onReplicaChanged(Replica replica) {
    if (replica.isClosed()) {
      unsettledReplicas.remove(replica);
      shardReplicas.remove(replica);
      memory.updateCopy(replica);
    } else if (replica.isSettled()) {
      unsettledReplicas.remove(replica);
    } else {
      unsettledReplicas.add(replica);
    }
    onCopyChanged(replica);
  }

  void onCopyChanged(GroupCopy copy) {
    changeListener.accept(copy);
  }

  void onStructureChanged() {
    structureListener.run();
  }

  void removeLater(Replica replica) {
    context.scheduler().defer(() -> remove(replica));
  }

  public void remove(Replica replica) {
    if (!replica.isClosed()) {
      replicas.remove(replica.getGroupId());
      store.removeReplica(replica.getGroupId(), replica.getRaft().getMemberId());
      replica.close();
      context.counters().increment(Counter.REPLICAS_REMOVED);
      onStructureChanged();
    }
  }

  /** Verifies and opens the stores of {@code image} off the owner thread. */
  public void openStores(
      long groupId, MachineImage image, Consumer<List<PointStore>> onOpened, Runnable onCorrupt) {
    openStores(groupId, image, context.catalog(), onOpened, onCorrupt);
  }

  /** The same for files of {@code catalog}. */
  public void openStores(
      long groupId,
      MachineImage image,
      SegmentCatalog catalog,
      Consumer<List<PointStore>> onOpened,
      Runnable onCorrupt) {
    int dimension = context.map().getCollectionOf(groupId).dimension();
    var stores = new ArrayList<PointStore>();
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> {
              try {
                for (StoreManifest manifest : image.stores()) {
                  stores.add(
                      PointStore.open(
                          dimension,
                          Ids.isCell(groupId),
                          catalog,
                          context.tuning().store(),
                          manifest));
                }
                return true;
              } catch (CorruptSegmentException e) {
                LOGGER.error(
                    "Cannot open a store of {}: {}", Ids.formatGroup(groupId), e.getMessage());
                return false;
              }
            },
            isOpened -> {
              if (isOpened) {
                onOpened.accept(stores);
              } else {
                stores.forEach(PointStore::close);
                onCorrupt.run();
              }
            });
  }

  /** A founding member must know its first configuration, because it may have to campaign. */
  private @Nullable Replica createAddressedReplica(long groupId, long memberId) {
    Placement placement = context.map().getPlacement(groupId);
    if (Ids.getIncarnation(memberId) > 0 || (placement != null && placement.version() > 1)) {
      // A leader promotes no learner that has not answered.
      boolean isVoter =
          placement != null && MemberIds.contains(placement.voterNodeIds(), context.nodeId());
      return stopPermit.isHeld() && !isVoter ? null : createReplica(groupId, memberId, null);
    }
    if (placement == null) {
      context.synchronizer().refresh(null);
    } else {
      bootstrapGroup(placement);
    }
    return replicas.get(groupId);
  }

  private @Nullable Replica createReplica(
      long groupId, long memberId, @Nullable Configuration firstConfiguration) {
    Placement placement = context.map().getPlacement(groupId);
    if (context.map().getCollections().findRecord(Ids.getCollectionId(groupId)) == null) {
      // The state machine needs the dimension. The sender repeats its message.
      context.synchronizer().refresh(null);
      return null;
    }
    if (store.isRemoved(groupId, memberId)
        || (placement != null && isExcluded(placement, memberId))) {
      return null;
    }
    boolean isIntact = founder.takeProof(groupId, memberId);
    // The group may have started without this voter, which a restart then leaves without a proof.
    PersistentState emptyState =
        isIntact || Ids.getIncarnation(memberId) == 0
            ? PersistentState.createUnused()
            : PersistentState.createEmpty();
    Replica replica =
        startWithoutData(
            groupId,
            memberId,
            firstConfiguration == null
                ? emptyState
                : PersistentState.createBootstrap(firstConfiguration));
    if (isIntact) {
      replica.trustDisk();
    }
    return replica;
  }

  /** Replaces the group's stored state. The caller closes the previous replica, if there is one. */
  public void startEmptyReplica(long groupId, long memberId) {
    startWithoutData(groupId, memberId, PersistentState.createEmpty());
    onStructureChanged();
  }

  private Replica startWithoutData(long groupId, long memberId, PersistentState state) {
    Replica replica =
        startReplica(groupId, memberId, state, new byte[0], List.of(), Attachments.Stores.NONE);
    replica.writeCheckpoint();
    return replica;
  }

  public Replica startReplica(
      long groupId,
      long memberId,
      PersistentState state,
      byte[] metadata,
      List<PointStore> stores,
      Attachments.Stores attachments) {
    cacheRegistry.dropCopyState(groupId);
    StateMachine machine = factory.createMachine(groupId, metadata, stores);
    SpilledLogReplay.Result replayed =
        SpilledLogReplay.replayLog(
            store.getSpilledCommands(),
            memberId,
            state,
            machine,
            context.tuning().writeMemoryBytes());
    var replica = new Replica(this, groupId, memberId, replayed.state(), machine, attachments);
    replicas.put(groupId, replica);
    unsettledReplicas.add(replica);
    if (Ids.isShard(groupId)) {
      shardReplicas.add(replica);
    }
    if (replayed.corruption() != null) {
      replica.dropAsCorrupt(replayed.corruption());
      return replica;
    }
    replica.updateRaft(_ -> {});
    onStoresChanged(replica);
    return replica;
  }

  /**
   * A member's incarnation is the configuration version that added it, so older placements say
   * nothing.
   */
  private boolean isExcluded(Placement placement, long memberId) {
    return placement.version() >= Ids.getIncarnation(memberId)
        && !placement.hasNode(context.nodeId());
  }

  private final class BackpressureState implements LogBackpressure.ReplicaState {
    private final Replica replica;

    BackpressureState(Replica replica) {
      this.replica = replica;
    }

    @Override
    public boolean isBufferFull() {
      return memory.isBufferFull(replica);
    }

    @Override
    public boolean isTruncationUrgent() {
      return truncator.isUrgent();
    }

    @Override
    public WriteRestriction getNodeRestriction() {
      return reserveMonitor.getRestriction();
    }

    @Override
    public boolean canAppendInsertions() {
      long[] nodeIds = replica.getVoterNodeIds();
      long unrestrictedCount =
          Arrays.stream(nodeIds).filter(nodeId -> !stalledNodes.contains(nodeId)).count();
      return reserveMonitor.canAppendInsertions(unrestrictedCount <= nodeIds.length / 2);
    }

    @Override
    public boolean canStartDeletes() {
      return reserveMonitor.canStartDeletes();
    }

    @Override
    public boolean canAppendDeletes() {
      return reserveMonitor.canAppendDeletes();
    }

    @Override
    public boolean isGroupRestricted(WriteRestriction restriction) {
      return replica.isRestricted(restriction);
    }

    @Override
    public boolean isActiveVoter() {
      return replica.getRaft().getConfiguration().isVoter(replica.getRaft().getMemberId());
    }

    @Override
    public boolean hasInsertions(byte[] command) {
      return replica.getMachine().hasInsertions(command);
    }

    @Override
    public boolean matchesLog(RaftMessage.AppendRequest append) {
      return replica.getRaft().matchesLog(append);
    }
  }
}
