package dev.coppice.server.balancer;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.server.message.Operation.RepairFanOut;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Orders fan-out repairs for cells that many queries visit in vain. A leader declines a repair that
 * shows no gain on its query sample. On some data no predicate helps, so that cell then waits until
 * its leaves change or a long backoff has elapsed.
 */
final class FanOutPolicy {
  private static final double MIN_VAIN_SHARE = 1.0 / 3;

  /**
   * The least vain scan rate that is worth a repair, as a share of the mean scan rate of a cell.
   */
  private static final double MIN_RELATIVE_VAIN_RATE = 0.2;

  private static final double MIN_VAIN_SCANS_PER_SECOND = 5;

  /** One repair starts per retry interval for each this many cells. */
  private static final int CELLS_PER_REPAIR = 16;

  /** One cell's record of its repairs. */
  static final class History {
    private final ConditionTimer timer = new ConditionTimer();
    private final Backoff backoff = new Backoff();
    private int leafCountAtLastRepair;
  }

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private long lastRepairNanos = ClusterModel.NEVER;

  FanOutPolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  /** Starts the repairs of the cells with the most vain scans, once per retry interval. */
  void plan(RoutingTree tree) {
    double meanScanRate =
        model.cells.stream().mapToDouble(cell -> cell.scanRate).average().orElse(0);
    double minVainRate = Math.max(MIN_VAIN_SCANS_PER_SECOND, MIN_RELATIVE_VAIN_RATE * meanScanRate);
    List<GroupModel> candidates = new ArrayList<>();
    for (GroupModel cell : model.cells) {
      History history = cell.fanOutHistory;
      double vainRate = getVainRate(cell);
      boolean isWasteful =
          history.timer.update(
              vainRate >= minVainRate && vainRate >= MIN_VAIN_SHARE * cell.scanRate,
              model.nowNanos,
              model.options.settleTimeNanos() / 8);
      if (cell.leafCount != history.leafCountAtLastRepair) {
        history.backoff.reset(model.nowNanos);
      }
      if (isWasteful && history.backoff.isElapsed(model.nowNanos) && cell.isReadyAndHealthy()) {
        candidates.add(cell);
      }
    }
    if (model.nowNanos - lastRepairNanos >= model.options.retryIntervalNanos()) {
      candidates.sort(Comparator.comparingDouble(cell -> -getVainRate(cell)));
      int remainingCount = Math.ceilDiv(model.cells.size(), CELLS_PER_REPAIR);
      for (GroupModel cell : candidates) {
        if (remainingCount > 0 && budget.canSend(CopyPriority.BACKGROUND, cell)) {
          remainingCount--;
          startRepair(cell, tree);
        }
      }
    }
  }

  private static double getVainRate(GroupModel cell) {
    return cell.leaderReport == null ? 0 : cell.leaderReport.vainScanShare() * cell.scanRate;
  }

  /**
   * The backoff starts now, and ends early if the cell's leaf count or the tree changes: a repair
   * that divides a leaf and hands off one half leaves the count as it was.
   */
  private void startRepair(GroupModel cell, RoutingTree tree) {
    String reason =
        String.format(
            Locale.ROOT,
            "%.0f of the cell's %.0f scans/s find no neighbor.",
            getVainRate(cell),
            cell.scanRate);
    lastRepairNanos = model.nowNanos;
    History history = cell.fanOutHistory;
    history.leafCountAtLastRepair = cell.leafCount;
    long cooldownNanos = model.options.cooldownNanos();
    history.backoff.recordFailure(model.nowNanos, 2 * cooldownNanos, 32 * cooldownNanos);
    int startNodeCount = tree.getNodeCount();
    PendingHandoff.Listener listener =
        _ -> {
          history.timer.reset();
          if (tree.getNodeCount() != startNodeCount) {
            history.backoff.reset(model.nowNanos);
          }
        };
    tracker.handOff(
        new PendingHandoff(
            cell,
            new RepairFanOut(cell.id),
            null,
            CopyPriority.BACKGROUND,
            listener,
            model.nowNanos),
        EventKind.FAN_OUT_REPAIR,
        reason);
  }
}
