package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.server.message.Operation.RepairFanOut;
import java.util.Locale;

/**
 * Orders fan-out repairs for cells that many queries visit in vain. On some data no predicate
 * helps, so a cell is repaired again soon only if its last repair reduced its vain scans per query.
 */
final class FanOutPolicy {
  private static final double MIN_VAIN_SHARE = 0.5;

  /**
   * The least vain scan rate that is worth a repair, as a share of the mean scan rate of a cell.
   */
  private static final double MIN_RELATIVE_VAIN_RATE = 0.5;

  private static final double MIN_VAIN_SCANS_PER_SECOND = 5;

  /** A repair was effective if it left at most this share of the vain scans per query. */
  private static final double MAX_REMAINING_SHARE = 0.8;

  /** One cell's record of its repairs. */
  static final class History {
    private final ConditionTimer timer = new ConditionTimer();
    private final Backoff backoff = new Backoff();

    /**
     * The vain scans per query before the last repair, until that repair has been judged; else 0.
     */
    private double previousVainScansPerQuery;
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

  /** Starts at most one repair per retry interval: that of the cell with the most vain scans. */
  void plan() {
    double meanScanRate =
        model.cells.stream().mapToDouble(cell -> cell.scanRate).average().orElse(0);
    double queryRate =
        Math.max(
            1,
            model.nodes.stream()
                .mapToDouble(node -> node.isLive && node.load != null ? node.load.queryRate() : 0)
                .sum());
    double minVainRate = Math.max(MIN_VAIN_SCANS_PER_SECOND, MIN_RELATIVE_VAIN_RATE * meanScanRate);
    GroupModel worst = null;
    for (GroupModel cell : model.cells) {
      double vainRate = getVainRate(cell);
      boolean isWasteful = vainRate >= minVainRate && vainRate >= MIN_VAIN_SHARE * cell.scanRate;
      if (cell.fanOutHistory.timer.update(
          isWasteful, model.nowNanos, model.options.settleTimeNanos() / 2)) {
        judgeLastRepair(cell.fanOutHistory, vainRate / queryRate);
        if (cell.fanOutHistory.backoff.isElapsed(model.nowNanos)
            && cell.isReadyAndHealthy()
            && (worst == null || vainRate > getVainRate(worst))) {
          worst = cell;
        }
      }
    }
    if (worst != null
        && model.nowNanos - lastRepairNanos >= model.options.retryIntervalNanos()
        && budget.canSend(CopyPriority.BACKGROUND, worst)) {
      startRepair(worst, queryRate);
    }
  }

  private static double getVainRate(GroupModel cell) {
    return cell.leaderReport == null ? 0 : cell.leaderReport.vainScanShare() * cell.scanRate;
  }

  private void judgeLastRepair(History history, double vainScansPerQuery) {
    if (history.previousVainScansPerQuery == 0) {
      return;
    }
    if (vainScansPerQuery <= MAX_REMAINING_SHARE * history.previousVainScansPerQuery) {
      history.backoff.reset(model.nowNanos);
    } else {
      long cooldownNanos = model.options.cooldownNanos();
      history.backoff.recordFailure(model.nowNanos, 2 * cooldownNanos, 32 * cooldownNanos);
    }
    history.previousVainScansPerQuery = 0;
  }

  private void startRepair(GroupModel cell, double queryRate) {
    lastRepairNanos = model.nowNanos;
    History history = cell.fanOutHistory;
    double vainRate = getVainRate(cell);
    PendingHandoff.Listener listener =
        _ -> {
          history.timer.reset();
          history.previousVainScansPerQuery = vainRate / queryRate;
        };
    String reason =
        String.format(
            Locale.ROOT,
            "%.0f of the cell's %.0f scans/s find no neighbor.",
            vainRate,
            cell.scanRate);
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
