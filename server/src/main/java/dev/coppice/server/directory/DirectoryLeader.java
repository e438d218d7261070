package dev.coppice.server.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.planner.Decision;
import dev.coppice.planner.Planner;
import dev.coppice.planner.PlannerRunner;
import dev.coppice.planner.TreeEstimate;
import dev.coppice.planner.message.Operation.EstimateTree;
import dev.coppice.planner.message.Operation.SetCaches;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.map.DeltaPacer;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.server.collection.CatalogCapacity.NodeSize;
import dev.coppice.server.collection.CatalogLeader;
import dev.coppice.server.directory.TicketTable.Ticket;
import dev.coppice.server.health.DirectoryStatus;
import dev.coppice.server.membership.NodeAnnouncer;
import dev.coppice.server.message.CacheMessage.CacheNotice;
import dev.coppice.server.message.MembershipMessage.DirectoryRequest;
import dev.coppice.server.message.MembershipMessage.IssueTicket;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.MembershipMessage.RedeemTicket;
import dev.coppice.server.message.MembershipMessage.ReportReply;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader role of the directory: takes the nodes' reports, detects failed nodes and runs the
 * planner.
 */
public final class DirectoryLeader implements LeaderRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryLeader.class);
  private static final long PLAN_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int LABEL_BLOCK_SIZE = 1024;

  private final NodeContext context;
  private final Replica replica;
  private final Directory directory;
  private final PlannerRunner plannerRunner;
  private final FailureDetector failureDetector;
  private final DeltaPacer deltaPacer;
  private final DirectoryStatus status;
  private final CatalogLeader catalog;
  private final Set<Long> completelyReportedNodeIds = new HashSet<>();
  private final Long2IntMap durableLevelsByNodeId = new Long2IntOpenHashMap();

  /** The newest fact per key, since many nodes report the same ones until they are published. */
  private final Map<ClusterMap.Key, Fact> pendingFacts = new LinkedHashMap<>();

  private final List<ClusterStatus.Event> pendingEvents = new ArrayList<>();

  /** The newest record of each node that this leader has proposed, applied or not. */
  private final Long2ObjectMap<NodeRecord> nodes = new Long2ObjectLinkedOpenHashMap<>();

  /** The cache sets that this leader has issued, and the directory has not yet applied. */
  private final Long2ObjectMap<CacheSet> proposedCacheSets = new Long2ObjectOpenHashMap<>();

  private final LongSet drainingNodeIds;
  private boolean isProposing;
  private volatile boolean isClosed;

  public DirectoryLeader(NodeContext context, Replica replica, PlannerOptions options) {
    this.context = context;
    this.replica = replica;
    directory = (Directory) replica.getMachine();
    var random = new SplittableRandom(context.scheduler().getRandom().nextLong());
    plannerRunner =
        new PlannerRunner(
            context.workers(),
            () -> new Planner(context.getSettings(), options, random),
            this::requestCompleteReports,
            directory.map,
            directory.labelLimit);
    status = new DirectoryStatus(context, directory.map, plannerRunner);
    deltaPacer = new DeltaPacer(context.scheduler());
    failureDetector = new FailureDetector(context.nanoTime());
    directory.map.getNodes().forEach(node -> nodes.put(node.nodeId(), node));
    drainingNodeIds = new LongLinkedOpenHashSet(directory.drainingNodeIds);
    // The broadcasts route by the node's map.
    context.map().merge(directory.map.createDelta(context.map().getVersion()));
    catalog =
        new CatalogLeader(context, directory.map, directory.changeVersions, this::proposeFacts);
    context.scheduler().defer(this::runPlanner);
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case NodeReport report -> request.reply(recordReport(report));
      // The id is drawn here, so that a late duplicate cannot issue a redeemed ticket again.
      case IssueTicket(long nodeId) ->
          proposeTicket(
              new Ticket(
                  nodeId,
                  context.scheduler().getRandom().nextLong() | 1,
                  /* isRedeemed= */ false,
                  0),
              request);
      case RedeemTicket(long nodeId, long ticketId, long runId) ->
          proposeTicket(new Ticket(nodeId, ticketId, /* isRedeemed= */ true, runId), request);
      case DirectoryRequest(CatalogRequest message) ->
          replica.read(
              request,
              () -> context.scheduler().defer(() -> catalog.handleRequest(message, request)));
      case DirectoryRequest(ImportControl message) ->
          replica.read(
              request,
              () -> context.scheduler().defer(() -> catalog.handleImport(message, request)));
      case DirectoryRequest(DrainRequest drain) -> drainNode(drain, request);
      case DirectoryRequest(StatusRequest(boolean isSummary)) ->
          status.addRequest(isSummary, request::reply);
      default ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT, "the directory does not handle this request");
    }
  }

  @Override
  public void close() {
    isClosed = true;
    catalog.close();
  }

  private void requestCompleteReports() {
    completelyReportedNodeIds.clear();
    status.recordPlannerRestart();
  }

  private void proposeTicket(Ticket ticket, Request request) {
    replica.propose(DirectoryUpdate.CODEC.encode(new DirectoryUpdate(ticket)), request::reply);
  }

  private Message recordReport(NodeReport report) {
    long nodeId = report.node().nodeId();
    for (Fact fact : report.facts()) {
      if (fact instanceof NodeRecord node) {
        NodeRecord known = nodes.get(node.nodeId());
        if (known == null || node.version() > known.version()) {
          updateNode(known == null ? node : refuseLateDowngrade(known, node));
        }
      } else if (directory.map.isNewer(fact)) {
        addPendingFact(fact);
      }
    }
    registerNode(report.node());
    durableLevelsByNodeId.put(nodeId, report.enforcedFeatureLevel());
    if (report.heapBytes() > 0) {
      catalog.recordNodeSize(nodeId, new NodeSize(report.heapBytes(), report.load().coreCount()));
    }
    catalog.recordStopping(nodeId, report.isStopping());
    failureDetector.recordReport(nodeId);
    status.recordReport(nodeId, report.load(), report.health());
    long nowNanos = context.nanoTime();
    plannerRunner.runBetweenRounds(
        planner -> {
          planner.recordReport(
              nodeId, report.load(), report.replicas(), report.isComplete(), nowNanos);
          planner.recordDiskState(nodeId, report.health().isDiskStalled());
          planner.recordAvoidance(nodeId, report.health().isAvoided());
          planner.recordStopping(nodeId, report.isStopping());
        });
    if (report.isComplete()) {
      completelyReportedNodeIds.add(nodeId);
    }
    proposePending();
    return new ReportReply(
        deltaPacer.tryAdmit(directory.map.streamFacts(report.mapVersion(), 0))
            ? directory.map.createDelta(report.mapVersion())
            : null,
        !completelyReportedNodeIds.contains(nodeId),
        /* orders= */ List.of(),
        status.getHealth(),
        context.caches().departureCounter().advanceCursor());
  }

  /**
   * Returns {@code reported}, unless its node has gone back below the committed feature level, or
   * was removed and returns below the cluster's. A later version of {@code known} then shows that
   * level to the node, which exits.
   */
  private NodeRecord refuseLateDowngrade(NodeRecord known, NodeRecord reported) {
    int minLevel =
        known.state() == NodeState.REPLACED && reported.state() != NodeState.REPLACED
            ? getRequiredFeatureLevel()
            : Math.min(known.featureLevel(), directory.map.getCommittedFeatureLevel());
    return reported.featureLevel() < minLevel && !reported.isEvicted()
        ? known.withVersion(reported.version() + 1, known.state())
        : reported;
  }

  /** A node's record does not show that it still runs that release, but a stored level does. */
  private boolean canEnableFeatureLevel() {
    int level = directory.map.getCommittedFeatureLevel();
    return level > context.map().getEnabledFeatureLevel()
        && nodes.values().stream()
            .filter(node -> node.state() != NodeState.REPLACED)
            .allMatch(node -> durableLevelsByNodeId.get(node.nodeId()) >= level);
  }

  private int getRequiredFeatureLevel() {
    return Math.max(
        FeatureLevel.getClusterLevel(nodes.values()), directory.map.getCommittedFeatureLevel());
  }

  private void registerNode(NodeRecord reported) {
    NodeRecord known = nodes.get(reported.nodeId());
    NodeState state =
        drainingNodeIds.contains(reported.nodeId()) ? NodeState.DRAINING : NodeState.UP;
    if (known != null && known.isEvicted()) {
      return;
    }
    if (known == null || known.state() == NodeState.REPLACED) {
      acceptNode(known == null ? reported.withVersion(1, state) : known.withState(state));
    } else if (known.state() != state) {
      updateNode(known.withState(state));
    }
  }

  /** A replaced node that has returned can lead, but no report reaches it, not even its own. */
  private void acceptLocalNode() {
    NodeRecord local = nodes.get(context.nodeId());
    if (local != null && local.state() == NodeState.REPLACED) {
      registerNode(local);
      failureDetector.recordReport(local.nodeId());
    }
  }

  /** Lists a new node, which replaces any other at its address. */
  private void acceptNode(NodeRecord node) {
    List<NodeRecord> predecessors = findNodes(node.address());
    // A delayed report must not displace the node that now reports from this address.
    if (predecessors.stream().allMatch(other -> other.state() == NodeState.DOWN)
        && node.featureLevel() >= getRequiredFeatureLevel()) {
      predecessors.forEach(other -> updateNode(other.withState(NodeState.REPLACED)));
      updateNode(node);
    }
  }

  /** Returns the nodes at {@code address}: several if one has moved to that of a stopped node. */
  private List<NodeRecord> findNodes(String address) {
    return nodes.values().stream()
        .filter(node -> node.address().equals(address) && node.state() != NodeState.REPLACED)
        .sorted(Comparator.comparing(node -> node.state() == NodeState.DOWN))
        .toList();
  }

  /**
   * Returns whether a node that is down is drained or has lost its address, and is not needed. In a
   * cluster too small to move its replicas, it stays in their groups until it is removed.
   */
  private boolean isRemoved(NodeRecord node) {
    long nodeId = node.nodeId();
    return (drainingNodeIds.contains(nodeId)
            || findNodes(node.address()).getFirst().state() != NodeState.DOWN)
        && directory.map.getActivePlacements().stream()
            .filter(placement -> placement.hasNode(nodeId))
            .allMatch(placement -> countLiveVoters(placement) >= ClusterSettings.CELL_VOTER_COUNT);
  }

  private long countLiveVoters(Placement placement) {
    return Arrays.stream(placement.voterNodeIds())
        .mapToObj(nodes::get)
        .filter(voter -> voter != null && voter.state() == NodeState.UP)
        .count();
  }

  /** Finds a new node that was not accepted here, because its groups needed it before that. */
  private boolean hasSuccessor(NodeRecord node) {
    NodeRecord holder = findNodes(node.address()).getFirst();
    return holder.state() != NodeState.DOWN && !NodeAnnouncer.hasSupersededRecord(holder);
  }

  private void updateNode(NodeRecord node) {
    NodeRecord previous = nodes.put(node.nodeId(), node);
    addPendingFact(node);
    if (previous != null && previous.state() != node.state()) {
      recordEvent(
          ClusterStatus.EventKind.NODE_STATE,
          Ids.DIRECTORY,
          "Node %s is %s.".formatted(node.address(), node.state()));
    }
  }

  private void addPendingFact(Fact fact) {
    pendingFacts.merge(
        ClusterMap.getKey(fact),
        fact,
        BinaryOperator.maxBy(Comparator.comparingLong(ClusterMap::getFactVersion)));
  }

  private void recordEvent(ClusterStatus.EventKind kind, long groupId, String reason) {
    LOGGER.info("{} of {}: {}", kind, Ids.formatGroup(groupId), reason);
    pendingEvents.add(
        new ClusterStatus.Event(context.scheduler().currentTimeMillis(), kind, groupId, reason));
  }

  private void drainNode(DrainRequest drain, Request request) {
    Optional<NodeRecord> node = findNodes(drain.address()).stream().findFirst();
    if (node.isEmpty() && drain.isDraining() && hasReplicaAt(drain.address())) {
      request.reply(new OkReply()); // The node is replaced, so its groups are removing it.
      return;
    }
    if (node.isEmpty()) {
      request.replyError(ErrorCode.NOT_FOUND, "no node has address=" + drain.address());
      return;
    }
    long nodeId = node.get().nodeId();
    long otherCount =
        nodes.values().stream()
            .filter(other -> other.nodeId() != nodeId && other.state() == NodeState.UP)
            .filter(other -> !drainingNodeIds.contains(other.nodeId()))
            .count();
    if (!drain.isDraining()) {
      drainingNodeIds.remove(nodeId);
    } else if (otherCount >= ClusterSettings.CELL_VOTER_COUNT) {
      drainingNodeIds.add(nodeId);
    } else if (!drainingNodeIds.contains(nodeId)) {
      request.replyError(
          ErrorCode.INVALID_ARGUMENT,
          "a drain needs %d other nodes that are up and not draining, but there are %d"
              .formatted(ClusterSettings.CELL_VOTER_COUNT, otherCount));
      return;
    }
    replica.propose(
        DirectoryUpdate.CODEC.encode(
            new DirectoryUpdate(List.of(), List.of(), 0, drainingNodeIds.toLongArray())),
        request::reply);
  }

  private boolean hasReplicaAt(String address) {
    return nodes.values().stream()
        .filter(node -> node.address().equals(address))
        .anyMatch(
            node ->
                directory.map.getActivePlacements().stream()
                    .anyMatch(placement -> placement.hasNode(node.nodeId())));
  }

  private void runPlanner() {
    if (isClosed) {
      return;
    }
    context.scheduler().schedule(PLAN_INTERVAL_NANOS, this::runPlanner);
    long nowNanos = context.nanoTime();
    failureDetector.advanceClock(nowNanos);
    acceptLocalNode();
    catalog.tick();
    for (NodeRecord node : List.copyOf(nodes.values())) {
      boolean isLive = node.state() == NodeState.UP || node.state() == NodeState.DRAINING;
      if (isLive && failureDetector.hasTimedOut(node.nodeId())) {
        updateNode(node.withState(NodeState.DOWN));
      } else if (node.state() == NodeState.DOWN && (isRemoved(node) || hasSuccessor(node))) {
        updateNode(node.withState(NodeState.REPLACED));
      }
    }
    if (directory.map.getVersion() > 0) {
      plannerRunner.startRound(nowNanos, directory.labelLimit, this::sendDecisions);
    }
    proposePending();
  }

  private void sendDecisions(List<Decision> decisions) {
    if (isClosed) {
      return;
    }
    for (Decision decision : decisions) {
      if (decision.operation() instanceof SetCaches order) {
        setCaches(order);
      } else if (decision.operation() instanceof EstimateTree order) {
        estimateTree(order);
      } else {
        context.sendToNode(decision.targetNodeId(), new OperationOrder(decision.operation()));
      }
      if (decision.kind() != null) {
        recordEvent(decision.kind(), decision.operation().groupId(), decision.reason());
      }
    }
    status.evaluateIfDue(directory.events, directory.totals);
    proposePending();
  }

  /** Carries out {@code order}, and gives the planner its result. */
  public void estimateTree(EstimateTree order) {
    new TreeEstimator(context, order, () -> isClosed, this::recordEstimate).start();
  }

  private void recordEstimate(TreeEstimate estimate) {
    plannerRunner.runBetweenRounds(planner -> planner.recordEstimate(estimate));
    String costs =
        String.format(
            Locale.ROOT,
            "Sampled queries visit %.2f cells, and would visit %.2f in a new tree.",
            estimate.cost(),
            estimate.plannedCost());
    switch (estimate.outcome()) {
      case STARTED -> recordEvent(ClusterStatus.EventKind.REBUILD, estimate.groupId(), costs);
      case DECLINED ->
          LOGGER.info("The tree of {} stays: {}", Ids.formatGroup(estimate.groupId()), costs);
      case MEASURED, FAILED -> LOGGER.debug("The estimate of a tree has ended: {}", estimate);
    }
  }

  /** Publishes {@code nodeIds} as the cache set of a cell, once all nodes know caches. */
  public void setCaches(long label, long[] nodeIds) {
    setCaches(new SetCaches(label, nodeIds));
  }

  private void setCaches(SetCaches order) {
    long label = order.groupId();
    CacheSet previous =
        Stream.of(
                proposedCacheSets.get(label),
                directory.map.getCacheSet(label),
                context.map().getCacheSet(label))
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(CacheSet::version))
            .orElse(new CacheSet(label, 0, new long[0]));
    if (!(Arrays.equals(previous.nodeIds(), order.nodeIds())
        && Arrays.equals(previous.readyNodeIds(), order.readyNodeIds()))) {
      var cacheSet =
          new CacheSet(label, previous.version() + 1, order.nodeIds(), order.readyNodeIds());
      proposedCacheSets.put(label, cacheSet);
      addPendingFact(cacheSet);
    }
  }

  private void proposeFacts(List<Fact> facts, long @Nullable [] keyHashes, Runnable onDone) {
    replica.propose(
        DirectoryUpdate.CODEC.encode(new DirectoryUpdate(facts, keyHashes)),
        _ -> {
          context.map().merge(directory.map.createDelta(context.map().getVersion()));
          onDone.run();
        });
  }

  /** The nodes that start or serve caches hear of a new set at once, before their next reports. */
  private void announceCacheSets() {
    for (CacheSet cacheSet : List.copyOf(proposedCacheSets.values())) {
      if (directory.map.isNewer(cacheSet)) {
        continue;
      }
      proposedCacheSets.remove(cacheSet.label());
      Placement placement = directory.map.getPlacement(cacheSet.label());
      var notice = new CacheNotice(cacheSet, placement, /* isStaged= */ false);
      LongStream.concat(
              Arrays.stream(placement == null ? new long[0] : placement.voterNodeIds()),
              notice.streamRecipients(-1))
          .forEach(nodeId -> context.sendToNode(nodeId, notice));
    }
  }

  private void proposePending() {
    long nextLabel = plannerRunner.getNextLabel();
    boolean needsLabels = directory.labelLimit - nextLabel < LABEL_BLOCK_SIZE / 2;
    // A new or rebuilt directory takes over the level that this node knows to be enabled.
    int enabledLevel =
        canEnableFeatureLevel()
            ? directory.map.getCommittedFeatureLevel()
            : context.map().getEnabledFeatureLevel();
    boolean enablesLevel = enabledLevel > directory.map.getEnabledFeatureLevel();
    if (isClosed
        || isProposing
        || (pendingFacts.isEmpty() && pendingEvents.isEmpty() && !needsLabels && !enablesLevel)) {
      return;
    }
    byte[] command =
        DirectoryUpdate.CODEC.encode(
            new DirectoryUpdate(
                pendingFacts.values().stream().filter(directory.map::isNewer).toList(),
                pendingEvents,
                nextLabel + LABEL_BLOCK_SIZE,
                null,
                0,
                enabledLevel,
                null,
                null));
    pendingFacts.clear();
    pendingEvents.clear();
    isProposing = true;
    replica.propose(
        command,
        _ -> {
          isProposing = false;
          announceCacheSets();
          context.map().merge(directory.map.createDelta(context.map().getVersion()));
          proposePending();
        });
  }
}
