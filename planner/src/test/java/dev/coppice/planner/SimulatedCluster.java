package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.SimulatedGroup.Replica;
import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.EstimateTree;
import dev.coppice.planner.message.Operation.SetCaches;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.CoVisit;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.cluster.Stripes;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A seeded fluid model of a cluster of one-core nodes under a planner. Reports are noisy and up to
 * 300 ms late, 5% of the operations are lost, and routers make two random choices on lagging load
 * figures. It shares no logic with the planner's own prediction.
 */
final class SimulatedCluster implements ClusterView {
  private static final int SHARD_COUNT = 64;
  static final long SECOND = 1_000_000_000;
  static final int MAX_CELL_SIZE = ClusterSettings.DEFAULT_MAX_CELL_SIZE;

  private static final long STEP_NANOS = SECOND / 10;
  private static final double SCANS_PER_CORE = 2000;
  static final double WRITES_PER_CORE = 20_000;

  /** A decision that is not a repeat. */
  record Event(long timeNanos, Decision decision) {}

  private record Report(
      long arrivalNanos, long nodeId, NodeLoad load, List<ReplicaReport> replicas) {}

  final RandomGenerator random;
  final Map<Long, SimulatedNode> nodes = new LinkedHashMap<>();
  final Map<Long, SimulatedGroup> groups = new LinkedHashMap<>();
  final RoutingTree tree = new RoutingTree(1);
  final SimulatedLeaders leaders = new SimulatedLeaders(this);
  final List<Event> events = new ArrayList<>();
  final LongList roundNanos = new LongArrayList();
  Planner planner;
  long nowNanos;

  /** The cores that all queries need, and the share of them that the hotspot takes. */
  double demandCores;

  double hotspotShare;

  /** The difference in utilization that routers can barely detect. */
  double routerResolution = 0.03;

  /** The share of a scan's CPU time that nodes attribute to it in their reports. */
  double reportedCostShare = 1;

  double lostOperationShare = 0.05;

  long maxCacheBytes = 512 << 20;

  boolean hasRunningImport;

  /** Runs before every step. */
  Runnable stepListener = () -> {};

  /** Receives every order. By default an estimate finds the tree good. */
  Consumer<Operation> orderListener =
      order -> {
        if (order instanceof EstimateTree) {
          planner.recordEstimate(
              new TreeEstimate(order.groupId(), TreeEstimate.Outcome.MEASURED, 1, 1));
        }
      };

  private final Map<Long, Placement> placements = new LinkedHashMap<>();
  private final Map<Long, CacheSet> cacheSets = new LinkedHashMap<>();
  private final Stripes stripes = new Stripes();
  private final List<Report> reportsInTransit = new ArrayList<>();
  private long nextLabel = Ids.FIRST_LABEL + 1;

  /** Founds a cluster with one empty cell, 64 ID shards and the directory on the first nodes. */
  SimulatedCluster(long seed, int nodeCount) {
    random = new SplittableRandom(seed);
    addNodes(nodeCount, "");
    List<SimulatedNode> founders = nodes.values().stream().limit(5).toList();
    addGroup(Ids.DIRECTORY, founders);
    for (int index = 0; index < SHARD_COUNT; index++) {
      addGroup(Ids.getShardGroupId(index), founders);
    }
    SimulatedGroup cell = addGroup(Ids.FIRST_LABEL, founders.stream().limit(3).toList());
    cell.leafIds.add(TreeNode.ROOT_ID);
    cell.popularity = 1;
    tree.merge(List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, cell.id)));
    replacePlanner(true, PlannerOptions.createDefault());
  }

  /**
   * Returns a cluster after a bulk import of {@code cellCount} cells of unequal size and
   * popularity.
   */
  static SimulatedCluster createLoaded(long seed, int nodeCount, int cellCount) {
    return importCells(new SimulatedCluster(seed, nodeCount), cellCount);
  }

  /** Runs the import of {@link #createLoaded} on an empty {@code cluster}, and returns it. */
  static SimulatedCluster importCells(SimulatedCluster cluster, int cellCount) {
    return importCells(cluster, cellCount, () -> {});
  }

  /** Runs {@code onPlanned} as soon as the first cell has the plan. */
  static SimulatedCluster importCells(SimulatedCluster cluster, int cellCount, Runnable onPlanned) {
    cluster.groups.get(Ids.FIRST_LABEL).plannedCellCount = cellCount;
    onPlanned.run();
    cluster.runUntilIdle(120);
    for (SimulatedGroup cell : cluster.getCells()) {
      cell.pointCount = cluster.random.nextDouble(0.45, 0.75) * MAX_CELL_SIZE;
      cell.popularity = cell.pointCount * cluster.random.nextDouble(0.8, 1.2);
    }
    cluster.runFor(12);
    cluster.runUntilIdle(60);
    cluster.clearHistory();
    return cluster;
  }

  /** Makes {@code share} of the queries of each cell need each other cell. */
  static void shareQueries(List<SimulatedGroup> cells, float share) {
    for (SimulatedGroup cell : cells) {
      cell.coVisits =
          cells.stream()
              .filter(other -> other != cell)
              .map(other -> new CoVisit(other.id, share))
              .toList();
    }
  }

  /**
   * Replaces the cells' placement with that of an import by release 0.6.0: three staggered copies
   * in blocks. The node count must be a multiple of 3.
   */
  void placeAllVotersInBlocks() {
    List<SimulatedNode> nodeList = List.copyOf(nodes.values());
    List<SimulatedGroup> cells = getCells();
    int nodesPerCopy = nodeList.size() / 3;
    for (SimulatedGroup cell : cells) {
      List.copyOf(cell.replicas).forEach(cell::removeReplica);
      for (int copy = 0; copy < 3; copy++) {
        int block = (cell.planIndex * nodeList.size() / cells.size() + copy) / 3 % nodesPerCopy;
        cell.addReplica(nodeList.get(copy * nodesPerCopy + block), true, 0);
      }
      cell.leader = cell.replicas.get(cell.planIndex % 3).node;
      cell.term++;
      publish(cell);
    }
  }

  void clearHistory() {
    events.clear();
    leaders.copiedPointCount = 0;
  }

  /** Starts a new planner, as a new directory leader does. */
  void replacePlanner(boolean isBalancerEnabled, PlannerOptions options) {
    var settings = new ClusterSettings(1, SHARD_COUNT, MAX_CELL_SIZE, isBalancerEnabled);
    planner = new Planner(settings, options, new SplittableRandom(random.nextLong()));
  }

  void addNodes(int count, String zone) {
    for (int index = 0; index < count; index++) {
      SimulatedNode node = new SimulatedNode(nodes.size() + 1, zone);
      node.lastReportNanos = nowNanos;
      node.nextReportNanos = nowNanos + random.nextLong(SECOND / 2);
      nodes.put(node.id, node);
    }
  }

  SimulatedGroup addGroup(long groupId, List<SimulatedNode> voters) {
    SimulatedGroup group = new SimulatedGroup(groupId);
    voters.forEach(node -> group.addReplica(node, true, 0));
    group.leader = voters.getFirst();
    assertThat(groups.put(groupId, group)).as("earlier group with id %d", groupId).isNull();
    publish(group);
    return group;
  }

  void publish(SimulatedGroup group) {
    Placement placement = group.createPlacement();
    stripes.replacePlacement(placements.put(group.id, placement), placement);
  }

  void retire(SimulatedGroup group) {
    group.reconfiguration = null;
    group.replicas.forEach(replica -> replica.node.groups.remove(group));
    group.caches.forEach(cache -> cache.node.cachedCells.remove(group));
    cacheSets.remove(group.id);
    groups.remove(group.id);
    stripes.replacePlacement(placements.remove(group.id), null);
  }

  List<SimulatedGroup> getCells() {
    return groups.values().stream().filter(SimulatedGroup::isCell).toList();
  }

  /** Sends {@code share} of the queries to {@code cellCount} cells that are adjacent by label. */
  void setHotspot(int firstIndex, int cellCount, double share) {
    List<SimulatedGroup> cells = getCells();
    cells.forEach(cell -> cell.hotspotPopularity = 0);
    cells.subList(firstIndex, firstIndex + cellCount).forEach(cell -> cell.hotspotPopularity = 1);
    hotspotShare = share;
  }

  /** Sends {@code share} of the queries to the cells of one node. */
  void setHotspotOnNode(long nodeId, double share) {
    Set<SimulatedGroup> hotGroups = nodes.get(nodeId).groups;
    getCells().forEach(cell -> cell.hotspotPopularity = hotGroups.contains(cell) ? 1 : 0);
    hotspotShare = share;
  }

  double findMaxUtilization() {
    return nodes.values().stream().mapToDouble(node -> node.utilization).max().orElseThrow();
  }

  int countCaches() {
    return cacheSets.values().stream().mapToInt(cacheSet -> cacheSet.nodeIds().length).sum();
  }

  long countEvents(EventKind kind) {
    return events.stream().filter(event -> event.decision().kind() == kind).count();
  }

  /** Runs the model, and returns the highest utilization that any node had. */
  double runFor(double seconds) {
    double maxUtilization = 0;
    long endNanos = nowNanos + (long) (seconds * SECOND);
    while (nowNanos < endNanos) {
      runStep();
      maxUtilization = Math.max(maxUtilization, findMaxUtilization());
    }
    return maxUtilization;
  }

  /** Runs until no operation has been pending for one second, and returns the time that it took. */
  double runUntilIdle(double timeoutSeconds) {
    long startNanos = nowNanos;
    long lastBusyNanos = nowNanos;
    while (nowNanos - lastBusyNanos < SECOND) {
      runStep();
      if (planner.getPendingOperationCount() > 0) {
        lastBusyNanos = nowNanos;
      }
      assertThat((double) (lastBusyNanos - startNanos) / SECOND)
          .as("seconds with pending operations")
          .isLessThan(timeoutSeconds);
    }
    return (double) (lastBusyNanos - startNanos) / SECOND;
  }

  @Override
  public Collection<NodeRecord> getNodes() {
    return nodes.values().stream().map(node -> node.record).toList();
  }

  @Override
  public Collection<Placement> getPlacements() {
    return placements.values();
  }

  @Override
  public long findStripedNodeId(long label) {
    return stripes.findStripedNodeId(placements.get(label));
  }

  @Override
  public Collection<CacheSet> getCacheSets() {
    return cacheSets.values();
  }

  @Override
  public boolean hasRunningImport(int collectionId) {
    return hasRunningImport;
  }

  @Override
  public RoutingTree getTree(int collectionId) {
    return tree;
  }

  @Override
  public long allocateLabel() {
    return nextLabel++;
  }

  private void runStep() {
    nowNanos += STEP_NANOS;
    stepListener.run();
    leaders.advance();
    cacheSets.values().forEach(this::updateCaches);
    routeQueries();
    nodes.values().forEach(this::updateNode);
    for (Report report : reportsInTransit) {
      if (report.arrivalNanos() <= nowNanos) {
        planner.recordReport(report.nodeId(), report.load(), report.replicas(), true, nowNanos);
      }
    }
    reportsInTransit.removeIf(report -> report.arrivalNanos() <= nowNanos);
    if (nowNanos % (2 * STEP_NANOS) == 0) {
      long startNanos = System.nanoTime();
      List<Decision> decisions = planner.planRound(this, nowNanos);
      roundNanos.add(System.nanoTime() - startNanos);
      for (Decision decision : decisions) {
        if (decision.kind() != null) {
          events.add(new Event(nowNanos, decision));
        }
        orderListener.accept(decision.operation());
        if (decision.operation()
            instanceof SetCaches(long label, long[] nodeIds, long[] readyNodeIds)) {
          cacheSets.put(label, new CacheSet(label, 0, nodeIds, readyNodeIds));
        } else if (!(decision.operation() instanceof EstimateTree)
            && random.nextDouble() >= lostOperationShare) {
          leaders.deliver(decision);
        }
      }
    }
  }

  /** Lets the nodes follow {@code cacheSet}. They report a finished copy at once. */
  private void updateCaches(CacheSet cacheSet) {
    SimulatedGroup cell = groups.get(cacheSet.label());
    if (cell == null) {
      return;
    }
    List<SimulatedNode> listedNodes =
        Arrays.stream(cacheSet.nodeIds()).mapToObj(nodes::get).toList();
    for (Replica cache : List.copyOf(cell.caches)) {
      if (!listedNodes.contains(cache.node)) {
        cell.caches.remove(cache);
        cache.node.cachedCells.remove(cell);
      } else if (nowNanos >= cache.copyEndNanos && nowNanos - STEP_NANOS < cache.copyEndNanos) {
        cache.node.nextReportNanos = nowNanos;
      }
    }
    for (SimulatedNode node : listedNodes) {
      if (node.cachedCells.add(cell)) {
        cell.caches.add(
            new Replica(
                node, false, node.isStalled ? Long.MAX_VALUE : leaders.computeCopyEnd(cell)));
        leaders.copiedPointCount += cell.pointCount;
      }
    }
  }

  /** Returns the voters and the caches to which callers send the queries of {@code cell}. */
  private List<Replica> findRoutedCopies(SimulatedGroup cell) {
    CacheSet cacheSet = cacheSets.get(cell.id);
    List<Replica> readyCaches =
        cell.caches.stream()
            .filter(cache -> LongArrayList.wrap(cacheSet.readyNodeIds()).contains(cache.node.id))
            .toList();
    boolean usesVoters = readyCaches.size() < CacheSet.MIN_COUNT_FOR_IDLE_VOTERS;
    return Stream.concat(
            readyCaches.stream(),
            cell.replicas.stream().filter(replica -> replica.isVoter && usesVoters))
        .filter(copy -> copy.isServing(nowNanos))
        .toList();
  }

  private void routeQueries() {
    nodes.values().forEach(node -> node.offeredCores = 0);
    if (demandCores == 0) {
      return;
    }
    List<SimulatedGroup> cells = getCells();
    double popularity = cells.stream().mapToDouble(cell -> cell.popularity).sum();
    double hotspotPopularity =
        Math.max(1e-9, cells.stream().mapToDouble(cell -> cell.hotspotPopularity).sum());
    for (SimulatedGroup cell : cells) {
      double cores =
          demandCores
              * ((1 - hotspotShare) * cell.popularity / popularity
                  + hotspotShare * cell.hotspotPopularity / hotspotPopularity);
      List<Replica> replicas = findRoutedCopies(cell);
      cell.replicas.forEach(replica -> replica.scanCores *= 2.0 / 3);
      cell.caches.forEach(cache -> cache.scanCores *= 2.0 / 3);
      for (Replica replica : replicas) {
        double offeredCores =
            cores * computeChoiceProbability(replica, replicas) / replica.node.speed;
        replica.node.offeredCores += offeredCores;
        replica.scanCores += offeredCores / 3;
      }
    }
  }

  /**
   * Returns the probability that {@code replica} is one of two random choices and appears less
   * loaded.
   */
  private double computeChoiceProbability(Replica replica, List<Replica> replicas) {
    if (replicas.size() == 1) {
      return 1;
    }
    double winCount = 0;
    for (Replica other : replicas) {
      if (other != replica) {
        winCount +=
            1
                / (1
                    + Math.exp(
                        (replica.node.advertisedUtilization - other.node.advertisedUtilization)
                            / routerResolution));
      }
    }
    return 2 * winCount / (replicas.size() * (replicas.size() - 1));
  }

  private void updateNode(SimulatedNode node) {
    node.advertisedUtilization += 0.12 * (node.offeredCores - node.advertisedUtilization);
    node.utilization += 0.15 * (node.offeredCores - node.utilization);
    NodeState state = node.record.state();
    if (!node.isRunning) {
      if (state == NodeState.UP && nowNanos - node.lastReportNanos > 3 * SECOND) {
        node.record = node.record.withState(NodeState.DOWN);
      }
      return;
    }
    if (nowNanos >= node.nextReportNanos) {
      if (state == NodeState.DOWN) {
        node.record = node.record.withState(NodeState.UP);
      }
      node.lastReportNanos = nowNanos;
      node.nextReportNanos = nowNanos + SECOND / 2;
      reportsInTransit.add(createReport(node));
    }
  }

  private Report createReport(SimulatedNode node) {
    List<ReplicaReport> reports = new ArrayList<>();
    double scanCores = 0;
    double writeRate = 0;
    for (SimulatedGroup group :
        Stream.concat(node.groups.stream(), node.cachedCells.stream()).distinct().toList()) {
      boolean isCache = !node.groups.contains(group);
      Replica replica = isCache ? group.findCache(node) : group.findReplica(node);
      if (replica.isDestroyed) {
        continue;
      }
      // The number of scans in half a second is a Poisson variable.
      double scanCount = replica.scanCores * node.speed * SCANS_PER_CORE / 2;
      double scanRate = 2 * Math.max(0, scanCount + Math.sqrt(scanCount) * random.nextGaussian());
      scanCores += scanRate / SCANS_PER_CORE / node.speed;
      writeRate += group.writeRate;
      LeaderReport leaderReport =
          group.leader == node
              ? new LeaderReport(
                  group.term,
                  group.handoff != null || group.reconfiguration != null,
                  group.leafIds.size(),
                  group.plannedCellCount,
                  0,
                  group.unsplittablePointCount,
                  0,
                  false)
              : null;
      long pointCount = (long) group.pointCount;
      reports.add(
          new ReplicaReport(
              group.id,
              pointCount,
              264 * pointCount,
              scanRate,
              reportedCostShare * scanRate / SCANS_PER_CORE / node.speed,
              group.writeRate,
              group.writeRate / WRITES_PER_CORE,
              replica.isServing(nowNanos),
              leaderReport,
              scanRate > 0 && random.nextInt(4) == 0 ? group.coVisits : null,
              isCache,
              /* payloadBytes= */ 0));
    }
    double cpuUtilization =
        Math.min(1, scanCores + writeRate / WRITES_PER_CORE + random.nextDouble(0.02));
    NodeLoad load =
        new NodeLoad(
            1,
            cpuUtilization,
            scanCores * SCANS_PER_CORE,
            Math.max(0, scanCores - 1) * SCANS_PER_CORE,
            writeRate,
            0,
            0,
            0,
            0,
            1,
            maxCacheBytes,
            0);
    // The delay is fixed per node, because reports travel over one connection and stay in order.
    return new Report(nowNanos + node.id % 4 * STEP_NANOS, node.id, load, reports);
  }
}
