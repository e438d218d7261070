package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.server.message.Operation.DropUnusedBalls;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;

/**
 * Orders cells with many leaves to drop the balls of deleted clusters, which keeps the tree bounded
 * under churn. A cell is checked again after writes to much of it, or after it has gained leaves.
 */
final class UnusedBallPolicy {
  /** A cell may keep fewer leaves than this unchecked. */
  private static final int MIN_LEAF_COUNT = 8;

  private static final double MIN_WRITTEN_SHARE = 0.5;
  private static final int REPEAT_COUNT = 2;

  /** A check takes time linear in the leaf count, so its delay grows with each this many leaves. */
  private static final int LEAVES_PER_DELAY = 64;

  /** One check starts per retry interval for each this many cells. */
  private static final int CELLS_PER_CHECK = 32;

  /** What has happened to one cell since its last check. */
  private static final class History {
    final ConditionTimer timer = new ConditionTimer();
    double writeCount;
    int minLeafCount = Integer.MAX_VALUE;

    /** A check returns nothing to a recipient that is busy, so it is repeated. */
    int remainingRepeatCount;

    boolean hasChanged(GroupModel cell) {
      return writeCount > MIN_WRITTEN_SHARE * cell.pointCount
          || cell.leafCount - minLeafCount >= MIN_LEAF_COUNT;
    }
  }

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final Long2ObjectMap<History> historiesByLabel = new Long2ObjectOpenHashMap<>();
  private long lastPlanNanos;

  UnusedBallPolicy(ClusterModel model, OperationTracker tracker) {
    this.model = model;
    this.tracker = tracker;
  }

  void plan() {
    long elapsedNanos = model.nowNanos - lastPlanNanos;
    if (elapsedNanos < model.options.retryIntervalNanos() / 2) {
      return;
    }
    lastPlanNanos = model.nowNanos;
    historiesByLabel.keySet().removeIf((long label) -> model.findGroup(label) == null);
    model.cells.stream()
        .filter(cell -> updateHistory(cell, elapsedNanos) && cell.isReadyAndHealthy())
        .sorted(Comparator.comparingInt(cell -> -cell.leafCount))
        .limit(Math.ceilDiv(model.cells.size(), CELLS_PER_CHECK))
        .filter(tracker::ensureLeader)
        .forEach(
            cell ->
                startCheck(
                    cell,
                    "The cell has changed, and some of its %d leaves may be unused."
                        .formatted(cell.leafCount)));
  }

  /** Starts a check in a cell that is ready and whose leader is known. */
  void startCheck(GroupModel cell, String reason) {
    History next = new History();
    History previous = historiesByLabel.put(cell.id, next);
    if (previous != null) {
      next.remainingRepeatCount =
          previous.hasChanged(cell) ? REPEAT_COUNT : previous.remainingRepeatCount - 1;
    }
    tracker.handOff(
        new PendingHandoff(
            cell,
            new DropUnusedBalls(cell.id),
            null,
            CopyPriority.BACKGROUND,
            _ -> {},
            model.nowNanos),
        EventKind.REBUILD,
        reason);
  }

  /** Returns whether a check is due. The balls of a bulk import are empty until it reaches them. */
  private boolean updateHistory(GroupModel cell, long elapsedNanos) {
    if (RebuildPolicy.isBeingImported(model, cell)) {
      historiesByLabel.remove(cell.id);
      return false;
    }
    History history = historiesByLabel.computeIfAbsent(cell.id, (long _) -> new History());
    history.writeCount += cell.writeRate * elapsedNanos / 1e9;
    history.minLeafCount = Math.min(history.minLeafCount, cell.leafCount);
    return history.timer.update(
        (history.hasChanged(cell) || history.remainingRepeatCount > 0)
            && cell.leafCount >= MIN_LEAF_COUNT
            && cell.getPlannedCellCount() == 1,
        model.nowNanos,
        model.options.settleTimeNanos() / 4 * (1 + cell.leafCount / LEAVES_PER_DELAY));
  }
}
