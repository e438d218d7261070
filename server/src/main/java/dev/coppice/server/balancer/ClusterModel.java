package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.message.ReplicaReport;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The planner's picture of the cluster: the directory's facts joined with the nodes' reports. It is
 * refreshed once per round, in time linear in the number of replicas. Its clock starts at 0.
 */
final class ClusterModel {
  /** A time that precedes all others and can be subtracted from them without overflow. */
  static final long NEVER = Long.MIN_VALUE / 4;

  /** From this node count on, the directory's voters hold nothing else: that costs at most 4%. */
  private static final int DEDICATED_DIRECTORY_NODE_COUNT = 128;

  /** A draining node that stops is not marked DOWN, so liveness also requires a recent report. */
  private static final long MAX_REPORT_AGE_NANOS = 4_000_000_000L;

  private static final double FAR_OVERSIZE = 2;
  private static final double PLANNED_CELL_WEIGHT = 0.6;

  /** The weight of an empty cell. It is positive so that empty cells spread over the nodes too. */
  private static final double MIN_CELL_WEIGHT = 1.0 / 16;

  /**
   * The growth of the point count, within a quarter of the settle time, that indicates an import.
   */
  private static final double MIN_IMPORT_GROWTH = 1.005;

  /** The size for which a copy may take one more operation timeout. */
  private static final double BYTES_PER_TIMEOUT = 256 << 20;

  final ClusterSettings settings;
  final PlannerOptions options;
  final RandomGenerator random;
  final List<NodeModel> nodes = new ArrayList<>();
  final List<NodeModel> eligibleNodes = new ArrayList<>();
  final List<GroupModel> groups = new ArrayList<>();
  final List<GroupModel> cells = new ArrayList<>();
  long round;
  long nowNanos;

  /** The time since the previous round. */
  long elapsedNanos;

  double meanCellWeight;
  int eligibleZoneCount;

  /** The number of nodes that are voters of some group but are not live, and may return. */
  int downNodeCount;

  private final Long2ObjectMap<NodeModel> nodesById = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<GroupModel> groupsById = new Long2ObjectOpenHashMap<>();
  private final Map<String, Integer> zoneIndexesByName = new HashMap<>();
  private int liveNodeCount;
  private long growthCheckNanos = NEVER;
  private long pointCountAtGrowthCheck;
  boolean isImporting;

  ClusterModel(ClusterSettings settings, PlannerOptions options, RandomGenerator random) {
    this.settings = settings;
    this.options = options;
    this.random = random;
  }

  @Nullable NodeModel findNode(long nodeId) {
    return nodesById.get(nodeId);
  }

  @Nullable GroupModel findGroup(long groupId) {
    return groupsById.get(groupId);
  }

  /** Adds a group. It stays in the model while it has a placement or an operation. */
  GroupModel addGroup(long groupId) {
    GroupModel group = new GroupModel(groupId, nowNanos);
    groupsById.put(groupId, group);
    groups.add(group);
    return group;
  }

  void recordReport(
      long nodeId,
      NodeLoad load,
      List<ReplicaReport> reports,
      boolean isComplete,
      long reportNanos) {
    NodeModel node = getOrCreateNode(nodeId);
    node.load = load;
    if (reportNanos - node.lastReportNanos > options.repairDelayNanos() / 2) {
      node.reportingSinceNanos = reportNanos;
    }
    node.lastReportNanos = reportNanos;
    if (isComplete) {
      node.hasCompleteReport = true;
      node.clearReplicaReports(round);
    }
    for (ReplicaReport report : reports) {
      node.getOrCreateReplica(report.groupId()).report = report;
    }
  }

  void refresh(ClusterView view, long newNowNanos) {
    elapsedNanos = newNowNanos - nowNanos;
    nowNanos = newNowNanos;
    round++;
    Collection<NodeRecord> records = view.getNodes();
    refreshNodes(records);
    refreshPlacements(view.getPlacements());
    cells.clear();
    for (GroupModel group : groups) {
      group.aggregateReports(round, nowNanos);
      if (group.isCell()) {
        cells.add(group);
      }
    }
    detectImport();
    groups.forEach(this::refreshGroup);
    GroupModel directory = findGroup(Ids.DIRECTORY);
    if (directory != null
        && records.stream().filter(record -> record.state() != NodeState.REPLACED).count()
            >= DEDICATED_DIRECTORY_NODE_COUNT) {
      directory.members.voters().forEach(voter -> voter.node.isDedicatedToDirectory = true);
    }
    summarizeNodes();
  }

  /**
   * Removes the cells without a placement whose last operation has ended in this round. A policy
   * that started another operation on such a cell would keep it in the model forever.
   */
  void removeReleasedCells() {
    if (cells.removeIf(this::isRetired)) {
      groups.stream().filter(this::isRetired).forEach(group -> group.addToNodeTotals(-1));
      nodes.forEach(node -> node.votedGroups.removeIf(this::isRetired));
      removeRetiredGroups();
    }
  }

  /** Returns whether every node that the directory considers up has sent a complete report. */
  boolean hasAllReports() {
    return nodes.stream().allMatch(node -> node.hasCompleteReport || node.state != NodeState.UP);
  }

  /** Returns whether so many nodes are down that a partition or a restart is the likely cause. */
  boolean isMassFailure() {
    return downNodeCount >= 3 && 4 * downNodeCount > downNodeCount + liveNodeCount;
  }

  /** Returns the time after which a copy of {@code group} counts as stalled. */
  long getCopyTimeoutNanos(GroupModel group) {
    return (long) (options.operationTimeoutNanos() * (1 + group.byteCount / BYTES_PER_TIMEOUT));
  }

  /** Returns the size of {@code group} in units of maxCellSize. */
  double getRelativeSize(GroupModel group) {
    return (double) group.pointCount / settings.maxCellSize();
  }

  /**
   * Returns whether splits have fallen far behind the cell's growth. Read replicas would not help:
   * each would repeat all of its writes, and the splits spread the queries too.
   */
  boolean isFarOversized(GroupModel cell) {
    return getRelativeSize(cell) > FAR_OVERSIZE
        && (cell.leaderReport == null || cell.leaderReport.unsplittablePointCount() == 0);
  }

  /**
   * Returns whether the cell was split or planned within the cooldown, and has not been emptied
   * since.
   */
  boolean isRecentlySplit(GroupModel cell) {
    return nowNanos - cell.lastSplitNanos < options.cooldownNanos()
        && 3 * cell.pointCount >= cell.peakPointCount;
  }

  /**
   * Returns the weight of a cell of the given relative size. An oversized or planned cell weighs
   * what it will keep after its splits, so placement balances the final state.
   */
  double computeWeight(GroupModel cell, double relativeSize) {
    boolean expectsData = cell.isPlanned && (isImporting || cell.pointCount == 0);
    return Math.clamp(relativeSize, expectsData ? PLANNED_CELL_WEIGHT : MIN_CELL_WEIGHT, 1);
  }

  private NodeModel getOrCreateNode(long nodeId) {
    NodeModel node = nodesById.get(nodeId);
    if (node == null) {
      node = new NodeModel(nodeId, nodes.size(), nowNanos);
      nodesById.put(nodeId, node);
      nodes.add(node);
    }
    return node;
  }

  private void refreshNodes(Collection<NodeRecord> records) {
    for (NodeModel node : nodes) {
      node.state = NodeState.REPLACED; // A node that the directory does not list never returns.
      node.isDedicatedToDirectory = false;
      node.resetTotals();
    }
    for (NodeRecord record : records) {
      NodeModel node = getOrCreateNode(record.nodeId());
      node.state = record.state();
      node.address = record.address();
      node.zoneIndex =
          zoneIndexesByName.computeIfAbsent(record.zone(), _ -> zoneIndexesByName.size());
    }
    for (NodeModel node : nodes) {
      boolean wasLive = node.isLive;
      node.isLive =
          (node.state == NodeState.UP || node.state == NodeState.DRAINING)
              && nowNanos - node.lastReportNanos <= MAX_REPORT_AGE_NANOS;
      if (node.isLive) {
        node.lastLiveNanos = nowNanos;
      } else if (wasLive || node.state == NodeState.DOWN) {
        node.suspectUntilNanos = nowNanos + options.settleTimeNanos() / 4;
      }
    }
  }

  private void refreshPlacements(Collection<Placement> placements) {
    for (Placement placement : placements) {
      GroupModel group = groupsById.get(placement.groupId());
      if (group == null) {
        group = addGroup(placement.groupId());
      }
      group.lastPlacedRound = round;
      if (group.placementVersion != placement.version()) {
        group.placementVersion = placement.version();
        group.setMembers(
            new Membership(
                getReplicas(group, placement.voterNodeIds()),
                getReplicas(group, placement.learnerNodeIds())),
            nowNanos);
      }
    }
    if (groups.size() > placements.size()) {
      removeRetiredGroups();
    }
  }

  private void removeRetiredGroups() {
    groups.stream().filter(this::isRetired).forEach(group -> groupsById.remove(group.id));
    groups.removeIf(this::isRetired);
  }

  private boolean isRetired(GroupModel group) {
    return group.lastPlacedRound < round && group.isIdle();
  }

  private List<ReplicaModel> getReplicas(GroupModel group, long[] nodeIds) {
    return Arrays.stream(nodeIds)
        .mapToObj(nodeId -> getOrCreateNode(nodeId).getOrCreateReplica(group.id))
        .toList();
  }

  private void refreshGroup(GroupModel group) {
    if (group.isCell()) {
      group.demand.update(group.scanRate, group.scanCores, nowNanos, elapsedNanos);
      if (group.getPlannedCellCount() > 1 || (group.isPlanned && isImporting)) {
        group.isPlanned = true;
        group.lastSplitNanos = nowNanos;
      }
      group.isPlanned = group.isPlanned && isRecentlySplit(group);
    }
    if (group.isIdle()) {
      group.targetLeader = group.leader;
      group.weight = computeWeight(group, getRelativeSize(group));
    }
    if (!group.departureNanosByNodeId.isEmpty()) {
      group
          .departureNanosByNodeId
          .values()
          .removeIf((long departureNanos) -> nowNanos - departureNanos > options.cooldownNanos());
    }
    group.addToNodeTotals(1);
    for (ReplicaModel voter : group.target.voters()) {
      voter.node.votedGroups.add(group);
    }
  }

  private void summarizeNodes() {
    eligibleNodes.clear();
    liveNodeCount = 0;
    downNodeCount = 0;
    for (NodeModel node : nodes) {
      if (node.isEligible()) {
        eligibleNodes.add(node);
      }
      if (node.isLive) {
        liveNodeCount++;
      } else if (node.state != NodeState.REPLACED && !node.votedGroups.isEmpty()) {
        downNodeCount++;
      }
    }
    meanCellWeight =
        eligibleNodes.stream().mapToDouble(node -> node.cellWeight).average().orElse(0);
    eligibleZoneCount =
        (int) eligibleNodes.stream().mapToInt(node -> node.zoneIndex).distinct().count();
  }

  /** An import is noticed in its first round, and ends with the first interval without growth. */
  private void detectImport() {
    long pointCount = cells.stream().mapToLong(cell -> cell.pointCount).sum();
    boolean hasGrown = pointCount > MIN_IMPORT_GROWTH * pointCountAtGrowthCheck;
    isImporting |= hasGrown;
    if (nowNanos - growthCheckNanos >= options.settleTimeNanos() / 4) {
      isImporting = hasGrown;
      pointCountAtGrowthCheck = pointCount;
      growthCheckNanos = nowNanos;
    }
  }
}
