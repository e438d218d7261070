package dev.coppice.planner;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation.DrainLeaves;
import dev.coppice.planner.message.Operation.EstimateTree;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.ConditionTimer;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.Priority;
import dev.coppice.protocol.cluster.Ids;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/**
 * Keeps the routing trees as good as those of a bulk import. It orders an estimate when {@link
 * EstimateSchedule} asks for one. While a tree has a successor, it orders the cells with old leaves
 * to drain them, a few at a time. The tree and the reports show how far a rebuild is, so a new
 * planner continues it.
 */
final class RebuildPolicy {
  /** One full cell is drained at a time for each this many nodes. */
  private static final int NODES_PER_DRAIN = 4;

  /** A cell of this size counts as full, and a smaller one as at least {@link #MIN_DRAIN_COST}. */
  private static final double FULL_CELL_BYTES = 8 << 20;

  private static final double MIN_DRAIN_COST = 0.2;

  /** A cell without caches can be hot only with this multiple of the mean load. */
  private static final double MIN_HOT_LOAD_RATIO = 3;

  /** A rebuild needs CPU time, and makes queries more expensive until it has ended. */
  private static final double MAX_SCAN_UTILIZATION = 1.0 / 3;

  /**
   * A rebuild waits this many cooldowns for less load, and as many for a hot cell, whose queries it
   * would move elsewhere.
   */
  private static final int MAX_WAIT_COOLDOWN_COUNT = 12;

  /** The search for old leaves reads the whole tree, so it waits this long per tree node. */
  private static final long SEARCH_INTERVAL_NANOS_PER_TREE_NODE = 20_000;

  /** What the policy remembers of one collection. */
  private static final class CollectionState {
    final EstimateSchedule schedule;
    final List<GroupModel> cells = new ArrayList<>();
    final ConditionTimer assignedTimer = new ConditionTimer();
    final ConditionTimer hotTimer = new ConditionTimer();
    final ConditionTimer dueTimer = new ConditionTimer();
    LongSet drainingLabels = LongSet.of();
    long lastSearchNanos = ClusterModel.NEVER;

    CollectionState(EstimateSchedule schedule) {
      this.schedule = schedule;
    }

    long countPoints() {
      return cells.stream().mapToLong(cell -> cell.pointCount).sum();
    }
  }

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final Map<Integer, CollectionState> statesByCollectionId = new TreeMap<>();

  /** One estimate runs at a time, because a plan takes a share of the heap. */
  private boolean isEstimating;

  private final ConditionTimer lowLoadTimer = new ConditionTimer();
  private boolean hasLowLoad;
  private double meanScanCores;

  RebuildPolicy(ClusterModel model, OperationTracker tracker) {
    this.model = model;
    this.tracker = tracker;
  }

  void planRebuilds(ClusterView view) {
    groupCells();
    meanScanCores = model.cells.stream().mapToDouble(cell -> cell.scanCores).average().orElse(0);
    double cores = model.eligibleNodes.stream().mapToDouble(NodeModel::getCores).sum();
    hasLowLoad =
        lowLoadTimer.update(
            meanScanCores * model.cells.size() <= MAX_SCAN_UTILIZATION * cores,
            model.nowNanos,
            model.options.settleTimeNanos());
    statesByCollectionId.forEach(
        (collectionId, state) -> {
          RoutingTree tree = view.getTree(collectionId);
          boolean isRebuilding = tree.getSuccessorId() != 0;
          for (GroupModel cell : state.cells) {
            cell.treeHistory.isInRebuild = isRebuilding;
            cell.treeHistory.isAwaitingDrain = false;
          }
          double writeRate = state.cells.stream().mapToDouble(cell -> cell.writeRate).sum();
          state.schedule.recordWrites(writeRate * model.elapsedNanos / 1e9);
          if (isRebuilding) {
            planDrains(state, tree);
          } else {
            state.assignedTimer.reset();
            planEstimate(state, writeRate);
          }
        });
  }

  void recordEstimate(TreeEstimate estimate) {
    isEstimating = false;
    CollectionState state = statesByCollectionId.get(Ids.getCollectionId(estimate.groupId()));
    if (state != null) {
      state.schedule.recordResult(estimate, model.nowNanos);
    }
  }

  /** Orders a rebuild of the cell's collection whatever it gains, and returns whether it could. */
  boolean tryForceRebuild(GroupModel cell, ClusterView view) {
    CollectionState state = statesByCollectionId.get(Ids.getCollectionId(cell.id));
    boolean isPossible = state != null && !cell.treeHistory.isInRebuild && canEstimate(state);
    if (state != null && isPossible) {
      startEstimate(state, 0, /* isForced= */ true);
    }
    return isPossible;
  }

  private void groupCells() {
    statesByCollectionId.values().forEach(state -> state.cells.clear());
    var newCellsByCollectionId = new TreeMap<Integer, List<GroupModel>>();
    for (GroupModel cell : model.cells) {
      int collectionId = Ids.getCollectionId(cell.id);
      CollectionState state = statesByCollectionId.get(collectionId);
      (state == null
              ? newCellsByCollectionId.computeIfAbsent(collectionId, _ -> new ArrayList<>())
              : state.cells)
          .add(cell);
    }
    statesByCollectionId.values().removeIf(state -> state.cells.isEmpty());
    newCellsByCollectionId.forEach(
        (collectionId, cells) -> {
          long pointCount = cells.stream().mapToLong(cell -> cell.pointCount).sum();
          var state =
              new CollectionState(new EstimateSchedule(model.options, pointCount, model.nowNanos));
          state.cells.addAll(cells);
          statesByCollectionId.put(collectionId, state);
        });
  }

  private void planEstimate(CollectionState state, double writeRate) {
    long pointCount = state.countPoints();
    if (state.cells.getFirst().hasRunningImport && pointCount == 0) {
      state.schedule.recordImport();
    }
    if (!model.settings.isBalancerEnabled() || pointCount == 0 || !canEstimate(state)) {
      return;
    }
    OptionalDouble minCost = state.schedule.findDueEstimate(pointCount, writeRate, model.nowNanos);
    boolean isOverdue =
        state.dueTimer.update(
            minCost.isPresent(),
            model.nowNanos,
            MAX_WAIT_COOLDOWN_COUNT * model.options.cooldownNanos());
    // An infinite cost starts no rebuild. Cells that lack a replica are not drained.
    if (minCost.isPresent()
        && (hasLowLoad || isOverdue || Double.isInfinite(minCost.getAsDouble()))
        && model.downNodeCount == 0
        && listAvoidedCells(state).isEmpty()
        && state.cells.stream().allMatch(cell -> cell.getPlannedCellCount() == 1)) {
      startEstimate(state, minCost.getAsDouble(), /* isForced= */ false);
    }
  }

  private boolean canEstimate(CollectionState state) {
    return !isEstimating && state.cells.size() > 1 && !state.cells.getFirst().hasRunningImport;
  }

  private void startEstimate(CollectionState state, double minCost, boolean isForced) {
    long pointCount = state.countPoints();
    long size = state.cells.stream().mapToLong(cell -> cell.size).sum();
    // Large payloads let fewer points fit into a cell.
    double maxPointCount =
        model.settings.maxCellSize() * Math.min(1, (double) pointCount / Math.max(1, size));
    isEstimating = true;
    state.dueTimer.reset();
    state.schedule.recordStart(pointCount, model.nowNanos);
    var order =
        new EstimateTree(
            state.cells.getFirst().id,
            pointCount,
            (int) Math.max(1, maxPointCount),
            minCost,
            isForced);
    tracker.addDecision(new Decision(order, 0, null, "The collection has changed."));
  }

  private void planDrains(CollectionState state, RoutingTree tree) {
    tracker.addWaitingOperation();
    findDrainingCells(state, tree);
    List<GroupModel> avoidedCells = listAvoidedCells(state);
    List<GroupModel> dueCells = new ArrayList<>();
    boolean isAssigned = !state.cells.getFirst().hasRunningImport;
    boolean areCellsAvailable = true;
    for (GroupModel cell : state.cells) {
      // Only a leader passes new leaves on, and promotes the new tree.
      boolean hasLeader = cell.members.hasLiveMajority() && tracker.ensureLeader(cell);
      areCellsAvailable &= hasLeader || cell.lastPlacedRound < model.round;
      isAssigned &= !hasLeader || !hasLeavesOfOthers(cell);
      cell.treeHistory.isAwaitingDrain =
          state.drainingLabels.contains(cell.id) && !avoidedCells.contains(cell);
      // The tree of the last search may lack the changes of the cell's last drain.
      if (cell.treeHistory.isAwaitingDrain
          && hasLeader
          && cell.isReadyAndHealthy()
          && cell.treeHistory.lastDrainNanos < state.lastSearchNanos) {
        dueCells.add(cell);
      }
    }
    // Points that moved before the new leaves have reached their cells would move twice.
    if (!state.assignedTimer.update(
        isAssigned, model.nowNanos, 2 * model.options.retryIntervalNanos())) {
      return;
    }
    // A drain gives empty space to the owners of the new leaves, without asking them.
    if (!areCellsAvailable) {
      return;
    }
    dueCells.sort(
        Comparator.<GroupModel, Boolean>comparing(cell -> model.getRelativeSize(cell) <= 1)
            .thenComparingLong(cell -> cell.treeHistory.lastDrainNanos)
            .thenComparingLong(cell -> -cell.size));
    long[] avoidedLabels = avoidedCells.stream().mapToLong(cell -> cell.id).toArray();
    double remainingCost =
        Math.max(1, (double) model.eligibleNodes.size() / NODES_PER_DRAIN)
            - model.cells.stream().filter(this::isDraining).mapToDouble(this::getDrainCost).sum();
    for (int index = 0; index < dueCells.size() && remainingCost > 0; index++) {
      remainingCost -= getDrainCost(dueCells.get(index));
      startDrain(dueCells.get(index), avoidedLabels);
    }
  }

  private static boolean hasLeavesOfOthers(GroupModel cell) {
    return cell.getPlannedCellCount() > 1
        || (cell.leaderReport != null && cell.leaderReport.hasAssignments());
  }

  private void findDrainingCells(CollectionState state, RoutingTree tree) {
    if (model.nowNanos - state.lastSearchNanos
        >= Math.max(
            model.options.retryIntervalNanos() / 4,
            SEARCH_INTERVAL_NANOS_PER_TREE_NODE * tree.getNodeCount())) {
      state.lastSearchNanos = model.nowNanos;
      state.drainingLabels =
          LongOpenHashSet.toSet(tree.listOldLeaves().stream().mapToLong(TreeNode::owner));
    }
  }

  /** Returns the hot cells, which neither give nor get points, unless that has lasted too long. */
  private List<GroupModel> listAvoidedCells(CollectionState state) {
    List<GroupModel> hotCells = state.cells.stream().filter(this::isHot).toList();
    return state.hotTimer.update(
            !hotCells.isEmpty(),
            model.nowNanos,
            MAX_WAIT_COOLDOWN_COUNT * model.options.cooldownNanos())
        ? List.of()
        : hotCells;
  }

  private boolean isHot(GroupModel cell) {
    return cell.leaderWriteCores > ClusterModel.MAX_WRITE_CORES / 2
        || (cell.scanCores > 2 * model.loadMargin * cell.members.sumVoterCores()
            && (!cell.caches.isEmpty() || cell.scanCores > MIN_HOT_LOAD_RATIO * meanScanCores));
  }

  /** The order stays pending for a while after its leader has ended it. */
  private boolean isDraining(GroupModel cell) {
    return cell.handoff != null
        && cell.handoff.message instanceof DrainLeaves
        && (cell.isLeaderBusy()
            || model.nowNanos - cell.handoff.startNanos < model.options.retryIntervalNanos());
  }

  private double getDrainCost(GroupModel cell) {
    return Math.clamp(cell.byteCount / FULL_CELL_BYTES, MIN_DRAIN_COST, 1);
  }

  private void startDrain(GroupModel cell, long[] avoidedLabels) {
    tracker.handOff(
        new PendingHandoff(
            cell,
            new DrainLeaves(cell.id, avoidedLabels),
            null,
            Priority.OPTIONAL,
            _ -> cell.treeHistory.lastDrainNanos = model.nowNanos,
            model.nowNanos),
        null,
        "The cell has leaves of the old routing tree.");
  }
}
