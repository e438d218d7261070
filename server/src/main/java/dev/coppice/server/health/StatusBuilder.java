package dev.coppice.server.health;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.model.GroupLoad;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.ClusterStatus.Sample;
import dev.coppice.protocol.status.CollectionStatus;
import dev.coppice.protocol.status.FailureCount;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates a cluster at one time. That is linear in the group count, so it runs on a worker. */
final class StatusBuilder {
  /** A node's last figures. */
  record Observation(NodeLoad load, NodeHealth health) {}

  /** What is known of the nodes. A node may be in neither collection. */
  record Observations(
      Long2ObjectMap<Observation> byNodeId, LongSet unresponsiveNodeIds, long timeMillis) {}

  /**
   * What only the directory knows.
   *
   * @param hasElectionTimedOut is called for each group without a known leader, and tells whether
   *     that has lasted longer than an election
   * @param isWarm the nodes have had the time to report all their groups
   */
  record DirectoryView(
      LongFunction<GroupLoad> getGroupLoad,
      LongPredicate hasElectionTimedOut,
      boolean isWarm,
      int pendingOperationCount,
      List<ClusterStatus.Event> events,
      ClusterStatus.Totals totals,
      List<Sample> history) {
    static final DirectoryView NONE =
        new DirectoryView(
            _ -> new GroupLoad(0, 0, 0, 0, 0, 0),
            _ -> false,
            false,
            0,
            List.of(),
            new ClusterStatus.Totals(0, 0, 0, 0),
            List.of());
  }

  private record Group(Placement placement, GroupLoad load, GroupState state, boolean hasLoad) {}

  private record ReportedOutage(long reporterNodeId, long[] awaitedNodeIds) {}

  private final ClusterMap map;
  private final Observations observations;
  private final DirectoryView view;
  private final int treeNodeCount;
  private final LongSet liveNodeIds = new LongOpenHashSet();
  private final LongSet blockedGroupIds = new LongOpenHashSet();
  private final Long2ObjectMap<ReportedOutage> outagesByGroupId = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Group> groups = new Long2ObjectLinkedOpenHashMap<>();
  private final List<NodeStatus> nodes;
  private final Sample sample;
  private final ClusterHealth health;

  /** {@code directoryProblem} is null on the directory's leader. */
  StatusBuilder(
      ClusterMap map,
      int treeNodeCount,
      Observations observations,
      DirectoryView view,
      @Nullable Problem directoryProblem) {
    this.map = map;
    this.treeNodeCount = treeNodeCount;
    this.observations = observations;
    this.view = view;
    int memberCount = 0;
    for (NodeRecord node : map.getNodes()) {
      NodeState state = getState(node);
      memberCount += state == NodeState.REPLACED || state == NodeState.DRAINING ? 0 : 1;
      Observation observation = observations.byNodeId().get(node.nodeId());
      if (state == NodeState.UP || state == NodeState.DRAINING) {
        liveNodeIds.add(node.nodeId());
        if (observation != null) {
          Arrays.stream(observation.health().blockedGroupIds()).forEach(blockedGroupIds::add);
          observation
              .health()
              .outages()
              .forEach(
                  outage ->
                      outagesByGroupId.putIfAbsent(
                          outage.groupId(),
                          new ReportedOutage(node.nodeId(), outage.awaitedNodeIds())));
        }
      }
    }
    for (Placement placement : map.getActivePlacements()) {
      groups.put(
          placement.groupId(),
          evaluateGroup(
              placement, Math.min(CELL_VOTER_COUNT, memberCount), directoryProblem == null));
    }
    nodes = describeNodes();
    double writeRate =
        streamGroups(Ids::isShard).mapToDouble(shard -> shard.load().writeRate()).sum();
    sample = ProblemFinder.createSample(nodes, writeRate, observations.timeMillis());
    health = evaluateHealth(directoryProblem);
  }

  ClusterHealth getHealth() {
    return health;
  }

  /**
   * Returns nothing while a live node has not reported to a new leader, which would count as idle.
   */
  Optional<Sample> findSample() {
    return view.isWarm() || observations.byNodeId().keySet().containsAll(liveNodeIds)
        ? Optional.of(sample)
        : Optional.empty();
  }

  /** A summary has the history in place of the cells and ID shards. */
  ClusterStatus buildStatus(boolean isSummary) {
    List<Group> cells = streamGroups(Ids::isCell).toList();
    List<CollectionStatus> collections = describeCollections();
    Group directory = groups.get(Ids.DIRECTORY);
    return new ClusterStatus(
        map.getSettings(),
        health,
        new ClusterStatus.CellCounts(
            cells.size(),
            (int) cells.stream().filter(cell -> cell.load().leafCount() > 0).count(),
            cells.stream().mapToInt(cell -> getNonVoterNodeIds(cell.placement()).length).sum(),
            cells.stream().mapToLong(cell -> cell.load().pointCount()).sum(),
            !cells.isEmpty() && cells.stream().allMatch(Group::hasLoad)),
        view.pendingOperationCount(),
        treeNodeCount,
        nodes,
        isSummary ? List.of() : describeCells(),
        isSummary ? List.of() : streamGroups(Ids::isShard).map(this::describeGroup).toList(),
        describeGroup(
            directory != null
                ? directory
                : evaluateGroup(Placement.createRetired(Ids.DIRECTORY), 1, false)),
        view.events(),
        view.totals(),
        isSummary && health.isComplete()
            ? Stream.concat(view.history().stream(), findSample().stream()).toList()
            : List.of(),
        isSummary
            ? collections.stream().limit(ClusterStatus.MAX_SUMMARY_COLLECTION_COUNT).toList()
            : collections,
        collections.size(),
        isSummary ? sumFailures() : List.of());
  }

  private List<FailureCount> sumFailures() {
    var countsByTimeMillis = new TreeMap<Long, Long>();
    for (Observation observation : observations.byNodeId().values()) {
      for (FailureCount failure : observation.health().failures()) {
        countsByTimeMillis.merge(failure.timeMillis(), failure.count(), Long::sum);
      }
    }
    return FailureCount.createList(countsByTimeMillis);
  }

  /** A node that answers is up, although the directory may not yet have published that. */
  private NodeState getState(NodeRecord node) {
    if (node.state() == NodeState.REPLACED) {
      return NodeState.REPLACED;
    }
    if (observations.unresponsiveNodeIds().contains(node.nodeId())) {
      return node.state() == NodeState.DOWN ? NodeState.DOWN : NodeState.UNKNOWN;
    }
    return node.state() == NodeState.DOWN && observations.byNodeId().containsKey(node.nodeId())
        ? NodeState.UP
        : node.state();
  }

  private Group evaluateGroup(Placement placement, int minVoterCount, boolean hasDirectory) {
    long groupId = placement.groupId();
    GroupLoad load = view.getGroupLoad().apply(groupId);
    long[] activeVoters = placement.getActiveVoterNodeIds();
    int liveCount = 0;
    for (long nodeId : activeVoters) {
      liveCount += liveNodeIds.contains(nodeId) ? 1 : 0;
    }
    boolean hasLeader = load.leaderNodeId() != 0 || (groupId == Ids.DIRECTORY && hasDirectory);
    // An idle group elects only when its leader's node is declared down.
    boolean isElectionDeferred =
        !hasLeader
            && !outagesByGroupId.containsKey(groupId)
            && Arrays.stream(activeVoters)
                .anyMatch(id -> !liveNodeIds.contains(id) && !Outages.isDown(map, id));
    boolean isLeaderLost =
        hasDirectory
            ? !hasLeader && !isElectionDeferred && view.hasElectionTimedOut().test(groupId)
            : groupId == Ids.DIRECTORY || outagesByGroupId.containsKey(groupId);
    GroupState state;
    if (liveCount - findStalledVoters(placement).length <= activeVoters.length / 2
        || blockedGroupIds.contains(groupId)
        || isLeaderLost) {
      state = GroupState.UNAVAILABLE;
    } else if (!hasLeader && (isElectionDeferred || !view.isWarm())) {
      state = GroupState.UNKNOWN;
    } else if (liveCount < Math.max(minVoterCount, placement.voterNodeIds().length)) {
      state = GroupState.UNDER_REPLICATED;
    } else {
      state = GroupState.HEALTHY;
    }
    boolean isNewCell = view.isWarm() && state == GroupState.HEALTHY;
    return new Group(placement, load, state, hasLeader || load.pointCount() > 0 || isNewCell);
  }

  /** Returns the active voters that answer but cannot store an entry. */
  private long[] findStalledVoters(Placement placement) {
    return Arrays.stream(placement.getActiveVoterNodeIds())
        .filter(
            nodeId -> {
              Observation observation = observations.byNodeId().get(nodeId);
              return liveNodeIds.contains(nodeId)
                  && observation != null
                  && observation.health().isDiskStalled();
            })
        .toArray();
  }

  private ClusterHealth evaluateHealth(@Nullable Problem directoryProblem) {
    List<Problem> problems = new ArrayList<>(ProblemFinder.findProblems(nodes, sample));
    Group directory = groups.get(Ids.DIRECTORY);
    if (directory != null
        && directory.state() == GroupState.UNAVAILABLE
        && (directoryProblem == null || outagesByGroupId.containsKey(Ids.DIRECTORY))) {
      problems.add(new Problem(Kind.DIRECTORY_UNAVAILABLE, 1, describeOutage(Ids.DIRECTORY)));
    } else if (directoryProblem != null) {
      problems.add(directoryProblem);
    }
    addGroupProblem(
        problems, Kind.GROUPS_UNAVAILABLE, GroupState.UNAVAILABLE, this::describeOutage);
    addGroupProblem(
        problems,
        Kind.GROUPS_UNDER_REPLICATED,
        GroupState.UNDER_REPLICATED,
        groupId -> Ids.formatGroup(groupId) + " lacks a voter");
    addGroupProblem(
        problems,
        Kind.GROUPS_UNKNOWN,
        GroupState.UNKNOWN,
        groupId -> Ids.formatGroup(groupId) + " has not reported a leader");
    addRecoveryProblem(problems);
    problems.sort(Comparator.comparing(Problem::kind));
    return new ClusterHealth(problems, directoryProblem == null);
  }

  /** A lost cell is retired, and a new group has a leader, before the new group has its rows. */
  private void addRecoveryProblem(List<Problem> problems) {
    Recovery recovery = map.getRecovery();
    if (recovery.isRunning()) {
      long otherCount =
          streamGroups(groupId -> groupId != Ids.DIRECTORY && !recovery.isRebuilding(groupId))
              .filter(group -> group.state() == GroupState.UNAVAILABLE)
              .count();
      problems.removeIf(problem -> problem.kind() == Kind.GROUPS_UNAVAILABLE);
      problems.add(
          new Problem(
              Kind.GROUPS_UNAVAILABLE,
              recovery.groupIds().length + otherCount,
              "%s is unavailable until `coppice recover` has finished; if that was interrupted, run it again"
                  .formatted(
                      Ids.formatGroup(recovery.groupIds()[recovery.groupIds().length - 1]))));
    } else if (recovery.readOnlyGroupIds().length > 0) {
      problems.add(
          new Problem(
              Kind.SHARDS_READ_ONLY,
              recovery.readOnlyGroupIds().length,
              "%s refuses writes for two minutes after its rebuild"
                  .formatted(Ids.formatGroup(recovery.readOnlyGroupIds()[0]))));
    }
  }

  /** Describes the first group in {@code state}, which is a cell if possible. */
  private void addGroupProblem(
      List<Problem> problems, Kind kind, GroupState state, Function<Long, String> describe) {
    List<Long> groupIds =
        streamGroups(groupId -> groupId != Ids.DIRECTORY || state != GroupState.UNAVAILABLE)
            .filter(group -> group.state() == state)
            .map(group -> group.placement().groupId())
            .toList();
    if (!groupIds.isEmpty()) {
      long firstId = groupIds.stream().filter(Ids::isCell).findFirst().orElse(groupIds.getFirst());
      String message = map.getCollections().formatPrefix(firstId) + describe.apply(firstId);
      problems.add(
          new Problem(
              kind,
              groupIds.size(),
              groupIds.size() == 1
                  ? message
                  : "%s (%d such groups)".formatted(message, groupIds.size())));
    }
  }

  private String describeOutage(long groupId) {
    ReportedOutage reported = outagesByGroupId.get(groupId);
    long[] stalledNodeIds = findStalledVoters(groups.get(groupId).placement());
    if (reported == null && stalledNodeIds.length > 0) {
      return "%s cannot store writes: it needs the stalled disk of %s"
          .formatted(Ids.formatGroup(groupId), String.join(" or ", getAddresses(stalledNodeIds)));
    }
    return reported != null
        ? Outages.describeWait(map, groupId, reported.awaitedNodeIds(), reported.reporterNodeId())
        : Outages.describeOutage(map, groupId, this::isUnresponsive);
  }

  private boolean isUnresponsive(String address) {
    return nodes.stream()
        .anyMatch(node -> node.address().equals(address) && node.state() == NodeState.UNKNOWN);
  }

  private Stream<Group> streamGroups(LongPredicate isSelected) {
    return groups.values().stream().filter(group -> isSelected.test(group.placement().groupId()));
  }

  private List<NodeStatus> describeNodes() {
    var replicaCounts = new Long2IntOpenHashMap();
    var leaderCounts = new Long2IntOpenHashMap();
    for (Group group : groups.values()) {
      for (long nodeId : group.placement().voterNodeIds()) {
        replicaCounts.addTo(nodeId, 1);
      }
      for (long nodeId : getNonVoterNodeIds(group.placement())) {
        replicaCounts.addTo(nodeId, 1);
      }
      leaderCounts.addTo(group.load().leaderNodeId(), 1);
    }
    return map.getNodes().stream()
        .filter(
            node ->
                node.state() != NodeState.REPLACED
                    || (replicaCounts.get(node.nodeId()) > 0 && isRemovedByDrain(node)))
        .map(
            node -> {
              long id = node.nodeId();
              Observation observation =
                  liveNodeIds.contains(id) ? observations.byNodeId().get(id) : null;
              return new NodeStatus(
                  id,
                  node.address(),
                  node.httpUrl(),
                  node.zone(),
                  node.state() == NodeState.REPLACED ? NodeState.DOWN : getState(node),
                  replicaCounts.get(id),
                  leaderCounts.get(id),
                  observation == null ? null : observation.load(),
                  observation == null ? null : observation.health());
            })
        .sorted(Comparator.comparing(NodeStatus::address))
        .toList();
  }

  /** Such a node is replaced before its groups remove it, and a drain must wait for those. */
  private boolean isRemovedByDrain(NodeRecord replaced) {
    return !replaced.isEvicted()
        && map.getNodes().stream()
            .noneMatch(
                node ->
                    node.state() != NodeState.REPLACED
                        && node.address().equals(replaced.address()));
  }

  private List<CollectionStatus> describeCollections() {
    Map<Integer, List<GroupStatus>> groupsByCollectionId =
        streamGroups(groupId -> groupId != Ids.DIRECTORY)
            .map(this::describeGroup)
            .collect(Collectors.groupingBy(group -> Ids.getCollectionId(group.groupId())));
    return CollectionSummaries.summarizeCollections(map.getCollections(), groupsByCollectionId);
  }

  private List<GroupStatus> describeCells() {
    return LongStream.concat(
            map.getCollections().getSpecs().stream()
                .flatMapToLong(collection -> listOwnersDepthFirst(map.getTree(collection.id()))),
            groups.keySet().longStream())
        .filter(id -> Ids.isCell(id) && groups.containsKey(id))
        .distinct()
        .mapToObj(groups::get)
        .map(this::describeGroup)
        .toList();
  }

  private GroupStatus describeGroup(Group group) {
    Placement placement = group.placement();
    GroupLoad load = group.load();
    return new GroupStatus(
        placement.groupId(),
        group.state(),
        group.hasLoad(),
        load.pointCount(),
        load.leafCount(),
        group.state() != GroupState.UNAVAILABLE && liveNodeIds.contains(load.leaderNodeId())
            ? map.getAddress(load.leaderNodeId())
            : null,
        getAddresses(placement.voterNodeIds()),
        getAddresses(placement.demotedNodeIds()),
        getAddresses(getNonVoterNodeIds(placement)),
        load.scanRate(),
        load.scanCores(),
        load.writeRate());
  }

  /** Returns the owner of each leaf in an order that keeps the leaves of a subtree adjacent. */
  private static LongStream listOwnersDepthFirst(RoutingTree tree) {
    LongStream.Builder owners = LongStream.builder();
    var stack = LongArrayList.of(TreeNode.ROOT_ID);
    while (!stack.isEmpty()) {
      TreeNode node = tree.getNode(stack.popLong());
      if (node == null) {
        continue;
      }
      if (node.isActiveLeaf()) {
        owners.add(node.owner());
      } else if (node.hasSuccessor()) {
        stack.push(node.successorId());
      }
      for (int index = node.getChildCount() - 1; index >= 0; index--) {
        stack.push(node.firstChildId() + index);
      }
    }
    return owners.build();
  }

  /** Returns the nodes of the group's caches, and then those of its learners. */
  private long[] getNonVoterNodeIds(Placement placement) {
    long[] cacheNodeIds = map.getCacheNodeIds(placement.groupId());
    return cacheNodeIds.length == 0
        ? placement.learnerNodeIds()
        : LongStream.concat(Arrays.stream(cacheNodeIds), Arrays.stream(placement.learnerNodeIds()))
            .distinct()
            .toArray();
  }

  private List<String> getAddresses(long[] nodeIds) {
    return Arrays.stream(nodeIds).mapToObj(map::getAddress).filter(Objects::nonNull).toList();
  }
}
