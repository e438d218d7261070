package dev.coppice.planner;

import dev.coppice.geometry.partition.RebuildPlanner;
import dev.coppice.planner.model.ConditionTimer;
import dev.coppice.planner.model.PlannerOptions;
import java.util.OptionalDouble;

/**
 * Decides when one collection's tree is estimated, and from which cost on the estimate includes a
 * plan. Measuring the cost takes a few thousand searches, and a plan up to minutes of one core. So
 * writes pay for the first, and the second needs a cost above what the last plan could reach.
 */
final class EstimateSchedule {
  /** The writes between two estimates, as a share of the points. */
  private static final double MIN_WRITTEN_SHARE = 0.05;

  /** If more than this share is written per settle time, a new tree would soon be outdated. */
  private static final double MAX_WRITTEN_SHARE_PER_SETTLE_TIME = 0.1;

  /** After a declined plan the cost must rise by this factor, which exceeds its sampling error. */
  private static final double MIN_COST_GROWTH = 1.08;

  /** Estimates take at most the time divided by this. */
  private static final int INTERVAL_PER_DURATION = 5;

  private final PlannerOptions options;
  private final ConditionTimer calmTimer = new ConditionTimer();
  private final ConditionTimer dueTimer = new ConditionTimer();

  /** The writes and the size since the last estimate, and the writes since the last plan. */
  private double writeCount;

  private long estimatedPointCount;
  private double unplannedWriteCount;

  /** Other data may allow a lower cost, so it is planned after this many writes per point. */
  private double maxUnplannedShare = 1;

  private double minPlannedCost = RebuildPlanner.MIN_COST_RATIO;

  /** When a planner that has not seen the tree's origin estimates it without any write. */
  private long firstEstimateNanos;

  /** Whether the tree was just planned for the points, so that its cost is the one to keep. */
  private boolean isFresh;

  /** The cost of an imported tree, until the reports show that no writes had preceded it. */
  private double importedCost;

  // The state at the start of the running estimate.
  private long startNanos;
  private long startPointCount;
  private double startWriteCount;

  private long nextEstimateNanos;

  EstimateSchedule(PlannerOptions options, long pointCount, long nowNanos) {
    this.options = options;
    estimatedPointCount = pointCount;
    firstEstimateNanos = pointCount > 0 ? nowNanos + options.cooldownNanos() : Long.MAX_VALUE;
  }

  void recordWrites(double count) {
    writeCount += count;
    unplannedWriteCount += count;
  }

  /** Notes that an import is about to fill the empty collection. */
  void recordImport() {
    isFresh = true;
    minPlannedCost = RebuildPlanner.MIN_COST_RATIO;
    estimatedPointCount = 0;
    writeCount = 0;
    unplannedWriteCount = 0;
    firstEstimateNanos = Long.MAX_VALUE;
  }

  /** Returns the cost from which the estimate that is due includes a plan; empty if none is due. */
  OptionalDouble findDueEstimate(long pointCount, double writeRate, long nowNanos) {
    boolean isImported = isFresh && estimatedPointCount == 0;
    boolean hasChanged =
        Math.max(writeCount, isImported ? 0 : Math.abs((double) pointCount - estimatedPointCount))
            >= MIN_WRITTEN_SHARE * pointCount;
    boolean isCalm =
        calmTimer.update(
            writeRate * options.settleTimeNanos() / 1e9
                <= MAX_WRITTEN_SHARE_PER_SETTLE_TIME * pointCount,
            nowNanos,
            options.settleTimeNanos() / 4);
    boolean isOverdue = dueTimer.update(hasChanged, nowNanos, options.cooldownNanos());
    if (importedCost > 0 && (hasChanged || nowNanos >= nextEstimateNanos)) {
      minPlannedCost = RebuildPlanner.MIN_COST_RATIO * (hasChanged ? 1 : importedCost);
      importedCost = 0;
    }
    isFresh &= !hasChanged;
    if (isFresh && isCalm) {
      return OptionalDouble.of(Double.POSITIVE_INFINITY);
    }
    if (nowNanos < nextEstimateNanos
        || !(isOverdue || (isCalm && (hasChanged || nowNanos >= firstEstimateNanos)))) {
      return OptionalDouble.empty();
    }
    return OptionalDouble.of(
        unplannedWriteCount >= maxUnplannedShare * pointCount
            ? RebuildPlanner.MIN_COST_RATIO
            : minPlannedCost);
  }

  void recordStart(long pointCount, long nowNanos) {
    startNanos = nowNanos;
    startPointCount = pointCount;
    startWriteCount = writeCount;
  }

  void recordResult(TreeEstimate estimate, long nowNanos) {
    nextEstimateNanos =
        nowNanos
            + Math.max(
                options.settleTimeNanos() / 4,
                estimate.outcome() == TreeEstimate.Outcome.FAILED
                    ? options.settleTimeNanos()
                    : INTERVAL_PER_DURATION * (nowNanos - startNanos));
    boolean wasFresh = isFresh;
    isFresh = estimate.outcome() == TreeEstimate.Outcome.STARTED;
    double reachableCost = RebuildPlanner.MIN_COST_RATIO * estimate.plannedCost();
    switch (estimate.outcome()) {
      case FAILED -> {
        return;
      }
      case MEASURED -> {
        if (wasFresh && estimatedPointCount == 0) {
          importedCost = estimate.cost();
        } else if (wasFresh) {
          // The plan was judged with the radii of the old cells, which are too large.
          minPlannedCost = Math.min(minPlannedCost, reachableCost);
        }
      }
      case DECLINED -> {
        minPlannedCost = Math.max(reachableCost, MIN_COST_GROWTH * estimate.cost());
        maxUnplannedShare *= 2;
        unplannedWriteCount = 0;
      }
      case STARTED -> {
        minPlannedCost = reachableCost;
        maxUnplannedShare = 1;
        unplannedWriteCount = 0;
      }
    }
    // The measurement of a fresh tree has not looked for a better one.
    writeCount -= wasFresh ? 0 : startWriteCount;
    estimatedPointCount = startPointCount;
    firstEstimateNanos = Long.MAX_VALUE;
    dueTimer.reset();
  }
}
