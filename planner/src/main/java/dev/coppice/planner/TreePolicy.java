package dev.coppice.planner;

import dev.coppice.geometry.partition.RebuildCandidates;
import dev.coppice.geometry.partition.RebuildCandidates.Candidate;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.message.Operation.RebuildSubtree;
import dev.coppice.planner.message.Operation.RepairFanOut;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.TreeHistory;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * Orders the improvements of the routing tree: fan-out repairs, subtree rebuilds and the removal of
 * unused balls. Planning one costs a leader CPU time even if it then declines, so each needs
 * evidence in the reports, and repairs and rebuilds share the budget of {@link
 * CopyBudget#canOptimize}. Checks for unused balls have their own interval: under churn, rebuilds
 * would use up that budget, and the tree would grow without bound.
 */
final class TreePolicy {
  /** The share of scans that must be avoidable. Leaders decline a smaller gain. */
  private static final double MIN_AVOIDABLE_SHARE = 1.0 / 3;

  /** A cell keeps the boundaries that an import has planned until this share of it is written. */
  private static final double MIN_WRITTEN_SHARE = 0.3;

  /** A cell may keep fewer leaves than this unchecked. */
  private static final int MIN_CHECKED_LEAF_COUNT = 8;

  /** A check returns nothing to a recipient that is busy, so it is repeated. */
  private static final int CHECK_COUNT = 3;

  /** The search for rebuilds reads the whole tree, so it waits this long per tree node. */
  private static final long SEARCH_INTERVAL_NANOS_PER_TREE_NODE = 200_000;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final Map<Integer, RebuildCandidates> candidatesByCollectionId = new TreeMap<>();
  private long lastSearchNanos;
  private long lastCheckNanos;

  TreePolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  void planTreeChanges(ClusterView view) {
    GroupModel cellToRepair = null;
    GroupModel cellToCheck = null;
    for (GroupModel cell : model.cells) {
      if (isRepairDue(cell)
          && (cellToRepair == null || getEmptyScanCores(cell) > getEmptyScanCores(cellToRepair))) {
        cellToRepair = cell;
      }
      recordWrites(cell);
      if (isCheckDue(cell) && (cellToCheck == null || cell.leafCount > cellToCheck.leafCount)) {
        cellToCheck = cell;
      }
    }
    if (cellToCheck != null
        && model.nowNanos - lastCheckNanos >= model.options.retryIntervalNanos()
        && budget.canStartOptionalCopy()
        && tracker.ensureLeader(cellToCheck)) {
      lastCheckNanos = model.nowNanos;
      startCheck(
          cellToCheck,
          "The cell has changed, and some of its "
              + cellToCheck.leafCount
              + " leaves may be unused.");
    }
    planRebuilds(view);
    if (cellToRepair != null && tryReserve(cellToRepair)) {
      startRepair(cellToRepair);
    }
  }

  /** Starts a rebuild in a cell that is ready and whose leader is known. */
  void startRebuild(GroupModel collector, RebuildSubtree order, long[] ownerLabels, String reason) {
    List<GroupModel> owners = findCells(ownerLabels);
    owners.forEach(owner -> owner.treeHistory.isInRebuild = true);
    sendOrder(
        collector,
        order,
        EventKind.REBUILD,
        _ -> owners.forEach(owner -> owner.treeHistory.isInRebuild = false),
        reason);
  }

  /** Starts a check for unused balls in a cell that is ready and whose leader is known. */
  void startCheck(GroupModel cell, String reason) {
    cell.treeHistory.remainingCheckCount--;
    cell.treeHistory.lastCheckNanos = model.nowNanos;
    sendOrder(cell, new DropUnusedBalls(cell.id), EventKind.REBUILD, _ -> {}, reason);
  }

  private boolean tryReserve(GroupModel cell) {
    if (!budget.canOptimize() || !cell.isReadyAndHealthy() || !tracker.ensureLeader(cell)) {
      return false;
    }
    budget.chargeOptimization();
    return true;
  }

  private void sendOrder(
      GroupModel cell,
      Operation order,
      EventKind kind,
      PendingHandoff.Listener listener,
      String reason) {
    tracker.handOff(
        new PendingHandoff(cell, order, null, Priority.OPTIONAL, listener, model.nowNanos),
        kind,
        reason);
  }

  private static double getEmptyScanRatio(GroupModel cell) {
    return cell.leaderReport == null ? 0 : cell.leaderReport.emptyScanRatio();
  }

  private static double getEmptyScanCores(GroupModel cell) {
    return getEmptyScanRatio(cell) * cell.scanCores;
  }

  /**
   * On some data no predicate helps, so a cell is repaired again at once only if the last repair
   * has lowered its share of empty scans.
   */
  private boolean isRepairDue(GroupModel cell) {
    TreeHistory history = cell.treeHistory;
    double ratio = getEmptyScanRatio(cell);
    boolean isWasteful =
        history.emptyScanTimer.update(
            ratio >= MIN_AVOIDABLE_SHARE
                && getEmptyScanCores(cell) >= ClusterModel.MIN_USEFUL_CORES / 4,
            model.nowNanos,
            model.options.settleTimeNanos() / 4);
    return isWasteful
        && history.writeCount >= MIN_WRITTEN_SHARE * cell.pointCount
        && (history.repairBackoff.isElapsed(model.nowNanos)
            || ratio < (1 - Allocator.MIN_GAIN) * history.emptyScanRatioAtRepair)
        && cell.caches.isEmpty()
        && cell.isReadyAndHealthy();
  }

  private void startRepair(GroupModel cell) {
    TreeHistory history = cell.treeHistory;
    history.emptyScanRatioAtRepair = getEmptyScanRatio(cell);
    history.repairBackoff.recordFailure(
        model.nowNanos, model.options.cooldownNanos(), Long.MAX_VALUE);
    sendOrder(
        cell,
        new RepairFanOut(cell.id),
        EventKind.FAN_OUT_REPAIR,
        _ -> history.emptyScanTimer.reset(),
        String.format(
            Locale.ROOT,
            "%.0f%% of the cell's %.0f scans/s find no neighbor.",
            100 * history.emptyScanRatioAtRepair,
            cell.scanRate));
  }

  /** The rows of a bulk import do not count: its plan was made for them. */
  private void recordWrites(GroupModel cell) {
    TreeHistory history = cell.treeHistory;
    if (cell.leaderReport == null) {
      return;
    }
    if (model.isBeingImported(cell) || cell.getPlannedCellCount() > 1) {
      history.minLeafCount = Integer.MAX_VALUE;
      history.remainingCheckCount = 0;
      return;
    }
    double writeCount = cell.writeRate * model.elapsedNanos / 1e9;
    history.writeCount += writeCount;
    history.unsearchedWriteCount += writeCount;
    history.uncheckedWriteCount += writeCount;
    if (history.minLeafCount == Integer.MAX_VALUE) {
      history.checkedPointCount = cell.pointCount;
    }
    history.minLeafCount = Math.min(history.minLeafCount, cell.leafCount);
    // Only removals empty a ball. They are half of the writes that have not added to the size.
    double removalCount =
        (history.uncheckedWriteCount - cell.pointCount + history.checkedPointCount) / 2;
    if (removalCount > ClusterModel.SMALL_CELL_SIZE * cell.pointCount
        || cell.leafCount >= 2L * history.minLeafCount + MIN_CHECKED_LEAF_COUNT) {
      history.uncheckedWriteCount = 0;
      history.checkedPointCount = cell.pointCount;
      history.minLeafCount = cell.leafCount;
      history.remainingCheckCount = CHECK_COUNT;
    }
  }

  /** A new planner does not know which cells an import has planned, and has yet to fill. */
  private boolean isCheckDue(GroupModel cell) {
    return cell.treeHistory.remainingCheckCount > 0
        && !(model.isImporting && model.getRelativeSize(cell) < ClusterModel.SMALL_CELL_SIZE)
        && cell.leafCount >= MIN_CHECKED_LEAF_COUNT
        && model.nowNanos - cell.treeHistory.lastCheckNanos >= model.options.settleTimeNanos()
        && (cell.caches.isEmpty() || cell.hasLostDemand())
        && cell.isReadyAndHealthy();
  }

  private void planRebuilds(ClusterView view) {
    long elapsedNanos = model.nowNanos - lastSearchNanos;
    if (elapsedNanos < model.options.retryIntervalNanos() || !budget.canOptimize()) {
      return;
    }
    var collectionIds = new TreeSet<Integer>();
    model.cells.forEach(cell -> collectionIds.add(Ids.getCollectionId(cell.id)));
    long nodeCount = collectionIds.stream().mapToLong(id -> view.getTree(id).getNodeCount()).sum();
    if (elapsedNanos < SEARCH_INTERVAL_NANOS_PER_TREE_NODE * nodeCount) {
      return;
    }
    lastSearchNanos = model.nowNanos;
    candidatesByCollectionId.keySet().retainAll(collectionIds);
    for (int collectionId : collectionIds) {
      RoutingTree tree = view.getTree(collectionId);
      RebuildCandidates candidates =
          candidatesByCollectionId.computeIfAbsent(collectionId, _ -> new RebuildCandidates());
      candidates
          .updateCandidates(
              tree,
              label -> getRelativeCount(label, cell -> cell.size),
              label -> getRelativeCount(label, cell -> cell.treeHistory.unsearchedWriteCount))
          .forEach(candidate -> tryRebuild(candidates, candidate, tree));
    }
    model.cells.forEach(cell -> cell.treeHistory.unsearchedWriteCount = 0);
  }

  private double getRelativeCount(long label, ToDoubleFunction<GroupModel> getCount) {
    GroupModel cell = model.findGroup(label);
    return cell == null ? 0 : getCount.applyAsDouble(cell) / model.settings.maxCellSize();
  }

  private List<GroupModel> findCells(long[] labels) {
    return Arrays.stream(labels).mapToObj(model::findGroup).filter(Objects::nonNull).toList();
  }

  private void tryRebuild(RebuildCandidates candidates, Candidate candidate, RoutingTree tree) {
    long[] labels = candidate.ownerLabels();
    List<GroupModel> owners = findCells(labels);
    GroupModel collector = model.findGroup(candidate.collectorLabel());
    if (collector == null
        || owners.size() < labels.length
        || !owners.stream().allMatch(TreePolicy::canTakePart)
        || !model.canCombine(owners, collector)) {
      return;
    }
    double sharedRatio = computeSharedScanRatio(owners);
    if (sharedRatio >= MIN_AVOIDABLE_SHARE && tryReserve(collector)) {
      candidates.recordEstimate(tree, candidate);
      startRebuild(
          collector,
          new RebuildSubtree(collector.id, candidate.subtreeId(), false),
          labels,
          String.format(
              Locale.ROOT,
              "Writes changed a subtree of %d cells, and up to %.0f%% of their scans repeat a"
                  + " query; it is rebuilt if samples show a gain.",
              labels.length,
              100 * sharedRatio));
    }
  }

  private static boolean canTakePart(GroupModel owner) {
    return !owner.treeHistory.isInRebuild
        && owner.members.hasLiveMajority()
        && owner.getPlannedCellCount() == 1;
  }

  /** Returns the share of the owners' scans that would go if each query needed only one of them. */
  private static double computeSharedScanRatio(List<GroupModel> owners) {
    double scanRate = 0;
    double queryRate = 0;
    for (GroupModel owner : owners) {
      Long2DoubleMap shares = owner.coVisits.getShares();
      double otherCount = owners.stream().mapToDouble(other -> shares.get(other.id)).sum();
      scanRate += owner.scanRate;
      queryRate += owner.scanRate / (1 + otherCount);
    }
    return scanRate > 0 ? 1 - queryRate / scanRate : 0;
  }
}
