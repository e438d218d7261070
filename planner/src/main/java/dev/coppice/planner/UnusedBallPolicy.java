package dev.coppice.planner;

import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.TreeHistory;
import dev.coppice.protocol.status.ClusterStatus.EventKind;

/**
 * Orders the removal of unused balls, without which the tree would grow without bound under churn.
 * A check costs a leader CPU time even if it finds none, so each needs evidence in the reports.
 */
final class UnusedBallPolicy {
  /** A cell may keep fewer leaves than this unchecked. */
  private static final int MIN_CHECKED_LEAF_COUNT = 8;

  /** A check returns nothing to a recipient that is busy, so it is repeated. */
  private static final int CHECK_COUNT = 3;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private long lastCheckNanos;

  UnusedBallPolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  void planChecks() {
    GroupModel cellToCheck = null;
    for (GroupModel cell : model.cells) {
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
  }

  /** Starts a check for unused balls in a cell that is ready and whose leader is known. */
  void startCheck(GroupModel cell, String reason) {
    cell.treeHistory.remainingCheckCount--;
    cell.treeHistory.lastCheckNanos = model.nowNanos;
    var order = new DropUnusedBalls(cell.id);
    tracker.handOff(
        new PendingHandoff(cell, order, null, Priority.OPTIONAL, _ -> {}, model.nowNanos),
        EventKind.REBUILD,
        reason);
  }

  /** The rows of a bulk import, and the leaves of a rebuild, do not count: they are planned. */
  private void recordWrites(GroupModel cell) {
    TreeHistory history = cell.treeHistory;
    if (cell.leaderReport == null) {
      return;
    }
    if (model.isBeingImported(cell) || cell.getPlannedCellCount() > 1 || history.isInRebuild) {
      history.minLeafCount = Integer.MAX_VALUE;
      history.remainingCheckCount = 0;
      history.uncheckedWriteCount = 0;
      return;
    }
    history.uncheckedWriteCount += cell.writeRate * model.elapsedNanos / 1e9;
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
}
