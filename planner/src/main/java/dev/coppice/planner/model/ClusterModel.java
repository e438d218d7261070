package dev.coppice.planner.model;

import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The planner's picture of the cluster: the directory's facts joined with the nodes' reports. It is
 * refreshed once per round, in time linear in the number of replicas. Its clock starts at 0.
 */
public final class ClusterModel {
  /** A time that precedes all others and can be subtracted from them without overflow. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  /** The most that writes may cost a leader, whose event loop has one core. */
  public static final double MAX_WRITE_CORES = 0.5;

  /** From this node count on, the directory's voters hold nothing else: that costs at most 4%. */
  private static final int DEDICATED_DIRECTORY_NODE_COUNT = 128;

  /** The relative size below which a cell is merged, and is not split for its writes. */
  public static final double SMALL_CELL_SIZE = 0.25;

  /** The least demand that is worth a copy of a cell. */
  public static final double MIN_USEFUL_CORES = 0.02;

  /** Nodes this busy have short queues, so a lower mean does not lower the thresholds. */
  private static final double MIN_REFERENCE_UTILIZATION = 1.0 / 3;

  /** The load margin as a share of the idle capacity. */
  private static final double MARGIN_SHARE = 0.25;

  /** Near saturation the margin is this share of the mean, which exceeds the reports' noise. */
  private static final double MIN_RELATIVE_MARGIN = 0.05;

  /** A ramp of a minute keeps a share this far above its mean over the settle time. */
  private static final double MIN_SHARE_GROWTH = 1.5;

  /** The noise of a scan rate, in standard deviations of the Poisson count of one second. */
  private static final double NOISE_DEVIATION_COUNT = 4;

  /** The weight of a planned cell until it is filled. */
  private static final double PLANNED_CELL_WEIGHT = 0.6;

  /** The weight of an empty cell. It is positive so that empty cells spread over the nodes too. */
  public static final double MIN_CELL_WEIGHT = 1.0 / 16;

  /**
   * The growth of the point count, within a quarter of the settle time, that indicates an import.
   */
  private static final double MIN_IMPORT_GROWTH = 1.005;

  public final ClusterSettings settings;
  public final PlannerOptions options;
  public final RandomGenerator random;
  public final List<NodeModel> nodes = new ArrayList<>();
  public final List<NodeModel> eligibleNodes = new ArrayList<>();
  public final List<GroupModel> groups = new ArrayList<>();
  public final List<GroupModel> cells = new ArrayList<>();
  public long round;
  public long nowNanos;

  /** The time since the previous round. */
  public long elapsedNanos;

  public double meanCellWeight;
  public double meanShardCount;
  public double meanCellLeaderCount;
  public double meanShardLeaderCount;

  /** The offered load of the eligible nodes, as a share of their capacity. */
  public double meanUtilization;

  public double meanSteadyUtilization;

  /** The unit, as a share of a node, in which a load counts as above the mean. */
  public double loadMargin;

  /** The number of nodes that have not been replaced, whether they are up or down. */
  public int memberNodeCount;

  public int eligibleZoneCount;
  public int eligibleMachineCount;

  /** The number of nodes that are voters of some group but are not writable, and may return. */
  public int downNodeCount;

  private final Long2ObjectMap<NodeModel> nodesById = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<GroupModel> groupsById = new Long2ObjectOpenHashMap<>();
  private final Map<String, Integer> zoneIndexesByName = new HashMap<>();
  private final Map<String, Integer> machineIndexesById = new HashMap<>();
  private double totalScanRate;
  private double totalSteadyRate;
  private int liveNodeCount;
  private long growthCheckNanos = NEVER;
  private long pointCountAtGrowthCheck;
  public boolean isImporting;

  public ClusterModel(ClusterSettings settings, PlannerOptions options, RandomGenerator random) {
    this.settings = settings;
    this.options = options;
    this.random = random;
  }

  @Nullable NodeModel findNode(long nodeId) {
    return nodesById.get(nodeId);
  }

  public @Nullable GroupModel findGroup(long groupId) {
    return groupsById.get(groupId);
  }

  /** Adds a group. It stays in the model while it has a placement or an operation. */
  public GroupModel addGroup(long groupId) {
    GroupModel group = new GroupModel(groupId, nowNanos);
    groupsById.put(groupId, group);
    groups.add(group);
    return group;
  }

  public void recordReport(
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
      node.getOrCreateReplica(report.groupId()).recordReport(report, reportNanos);
      GroupModel group = report.coVisits() == null ? null : findGroup(report.groupId());
      if (group != null && report.coVisits() != null) {
        group.coVisits.addSample(this, group.id, report.coVisits(), report.scanRate());
      }
    }
  }

  public void refreshFromView(ClusterView view, long newNowNanos) {
    elapsedNanos = newNowNanos - nowNanos;
    nowNanos = newNowNanos;
    round++;
    Collection<NodeRecord> records = view.getNodes();
    refreshNodes(records);
    refreshPlacements(view.getPlacements());
    refreshCaches(view.getCacheSets());
    cells.clear();
    for (GroupModel group : groups) {
      group.aggregateReports(round, nowNanos);
      if (group.isCell()) {
        cells.add(group);
      }
    }
    HiddenDemand.addTo(this);
    detectImport();
    for (GroupModel group : groups) {
      group.hasRunningImport =
          group.id != Ids.DIRECTORY && view.hasRunningImport(Ids.getCollectionId(group.id));
      refreshGroup(group);
    }
    GroupModel directory = findGroup(Ids.DIRECTORY);
    memberNodeCount =
        (int) records.stream().filter(record -> record.state() != NodeState.REPLACED).count();
    if (directory != null && memberNodeCount >= DEDICATED_DIRECTORY_NODE_COUNT) {
      directory.members.voters().forEach(voter -> voter.node.isDedicatedToDirectory = true);
    }
    summarizeNodes();
  }

  /**
   * Removes the cells without a placement whose last operation has ended in this round. A policy
   * that started another operation on such a cell would keep it in the model forever.
   */
  public void removeReleasedCells() {
    if (cells.removeIf(this::isRetired)) {
      groups.stream().filter(this::isRetired).forEach(group -> group.addToNodeTotals(-1));
      nodes.forEach(node -> node.votedGroups.removeIf(this::isRetired));
      removeRetiredGroups();
    }
  }

  /** Returns whether every node that the directory considers up has sent a complete report. */
  public boolean hasAllReports() {
    return nodes.stream().allMatch(node -> node.hasCompleteReport || node.state != NodeState.UP);
  }

  /** Returns whether so many nodes are down that a partition or a restart is the likely cause. */
  public boolean isMassFailure() {
    return downNodeCount >= 3 && 4 * downNodeCount > downNodeCount + liveNodeCount;
  }

  void sumDemand() {
    totalScanRate = cells.stream().mapToDouble(cell -> cell.scanRate).sum();
    totalSteadyRate = cells.stream().mapToDouble(cell -> cell.steadyRate).sum();
  }

  /**
   * Returns whether a cell's scan rate has grown much faster than that of all cells together.
   * Unlike the cost of the scans, it does not rise when a node stalls or has yet to compile its
   * code.
   */
  public boolean hasShareGrown(GroupModel cell) {
    double certainRate = cell.scanRate - NOISE_DEVIATION_COUNT * Math.sqrt(cell.scanRate);
    return certainRate * totalSteadyRate > MIN_SHARE_GROWTH * cell.steadyRate * totalScanRate;
  }

  /** Returns the cores that further work could take before any threshold rises. */
  public double getSpareCores() {
    return Math.max(0, MIN_REFERENCE_UTILIZATION - meanUtilization)
        * eligibleNodes.stream().mapToDouble(NodeModel::getCores).sum();
  }

  /** Returns the cores that the scans of an average cell need. */
  public double getMeanCellCores() {
    return cells.stream().mapToDouble(cell -> cell.scanCores).average().orElse(0);
  }

  /** Returns the utilization to which caches bring the nodes of a hotspot. */
  public double getTargetUtilization() {
    return Math.max(meanUtilization, MIN_REFERENCE_UTILIZATION) + loadMargin;
  }

  /** Returns the utilization above which a node is overloaded. */
  public double getLimitUtilization() {
    return getTargetUtilization() + loadMargin;
  }

  /**
   * Returns whether {@code recipient} could take the load of all {@code cells}, its own included.
   */
  public boolean canCombine(List<GroupModel> cells, GroupModel recipient) {
    return cells.stream().allMatch(cell -> cell.caches.isEmpty())
        && cells.stream().mapToDouble(cell -> Math.max(cell.scanCores, cell.steadyCores)).sum()
            <= 2 * loadMargin * recipient.members.sumVoterCores()
        && cells.stream().mapToDouble(cell -> cell.leaderWriteCores).sum() <= MAX_WRITE_CORES / 2;
  }

  /** Returns the size of {@code group} in units of maxCellSize. */
  public double getRelativeSize(GroupModel group) {
    return (double) group.size / settings.maxCellSize();
  }

  /** Returns whether a bulk import planned the cell and has yet to fill it. */
  public boolean isBeingImported(GroupModel cell) {
    return cell.isPlanned && (isImporting || getRelativeSize(cell) < SMALL_CELL_SIZE);
  }

  /**
   * Returns whether the cell was split or planned within the cooldown, and has not been emptied
   * since.
   */
  public boolean isRecentlySplit(GroupModel cell) {
    return nowNanos - cell.lastSplitNanos < options.cooldownNanos();
  }

  /**
   * Returns the weight of a cell of the given relative size. An oversized or planned cell weighs
   * what it will keep after its splits, so placement balances the final state.
   */
  public double computeWeight(GroupModel cell, double relativeSize) {
    boolean expectsData = cell.isPlanned && (isImporting || cell.pointCount == 0);
    return Math.clamp(relativeSize, expectsData ? PLANNED_CELL_WEIGHT : MIN_CELL_WEIGHT, 1);
  }

  public NodeModel getOrCreateNode(long nodeId) {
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
      node.machineIndex =
          record.machineId().isEmpty()
              ? -1 - node.index
              : machineIndexesById.computeIfAbsent(
                  record.machineId(), _ -> machineIndexesById.size());
    }
    for (NodeModel node : nodes) {
      boolean wasLive = node.isLive;
      node.isLive =
          (node.state == NodeState.UP || node.state == NodeState.DRAINING) && node.load != null;
      if (node.isWritable()) {
        node.lastLiveNanos = nowNanos;
      } else if (wasLive || node.state == NodeState.DOWN) {
        node.suspectUntilNanos = nowNanos + options.settleTimeNanos() / 4;
      }
      if (node.isAvoided) {
        node.suspectUntilNanos =
            Math.max(node.suspectUntilNanos, nowNanos + options.retryIntervalNanos());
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
        getReplicas(group, placement.demotedNodeIds()).forEach(voter -> voter.isDemoted = true);
      }
    }
    if (groups.size() > placements.size()) {
      removeRetiredGroups();
    }
  }

  private void refreshCaches(Collection<CacheSet> cacheSets) {
    for (CacheSet cacheSet : cacheSets) {
      GroupModel cell = groupsById.get(cacheSet.label());
      if (cell != null && !cell.isCacheSetUnpublished) {
        cell.caches = getReplicas(cell, cacheSet.nodeIds());
      }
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
      double gain = elapsedNanos / (elapsedNanos + options.settleTimeNanos() + 1.0);
      group.steadyCores +=
          gain * ((group.servingCount == 0 ? 0 : group.getServableCores()) - group.steadyCores);
      group.steadyRate += gain * (group.scanRate - group.steadyRate);
      if (group.hasRunningImport) {
        group.peakPointCount = group.pointCount;
      }
      if (group.getPlannedCellCount() > 1
          || group.hasRunningImport
          || (group.isPlanned && isImporting)) {
        group.isPlanned = true;
        group.lastSplitNanos = nowNanos;
      }
      // An emptied cell stays free to merge, even after other cells have merged into it.
      if (3 * group.pointCount < group.peakPointCount) {
        group.lastSplitNanos = NEVER;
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
      if (node.isWritable()) {
        liveNodeCount++;
      } else if (node.state != NodeState.REPLACED && !node.votedGroups.isEmpty()) {
        downNodeCount++;
      }
    }
    meanCellWeight = computeMean(node -> node.cellWeight);
    meanShardCount = computeMean(node -> node.shardCount);
    meanCellLeaderCount = computeMean(node -> node.cellLeaderCount);
    meanShardLeaderCount = computeMean(node -> node.shardLeaderCount);
    double meanCores = eligibleNodes.isEmpty() ? 1 : computeMean(NodeModel::getCores);
    meanUtilization = computeMean(node -> node.offeredCores) / meanCores;
    meanSteadyUtilization = computeMean(node -> node.steadyCores) / meanCores;
    loadMargin =
        Math.max(
            MARGIN_SHARE * (1 - Math.max(meanUtilization, MIN_REFERENCE_UTILIZATION)),
            MIN_RELATIVE_MARGIN * meanUtilization);
    eligibleZoneCount = countDistinct(node -> node.zoneIndex);
    eligibleMachineCount = countDistinct(node -> node.machineIndex);
  }

  private double computeMean(ToDoubleFunction<NodeModel> getValue) {
    return eligibleNodes.stream().mapToDouble(getValue).average().orElse(0);
  }

  private int countDistinct(ToIntFunction<NodeModel> getValue) {
    return (int) eligibleNodes.stream().mapToInt(getValue).distinct().count();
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
