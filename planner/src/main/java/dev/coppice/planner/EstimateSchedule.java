package dev.coppice.planner;

import static dev.coppice.geometry.partition.RebuildPlanner.MIN_COST_RATIO;

import dev.coppice.planner.model.ConditionTimer;
import dev.coppice.planner.model.PlannerOptions;
import java.util.OptionalDouble;

/**
 * Decides when one collection's tree is estimated, and from which cost on the estimate includes a
 * plan. Measuring the cost takes a few thousand searches, and a plan up to minutes of one core. So
 * the first needs writes, and the second a cost above that of the last plan or import.
 */
final class EstimateSchedule {
  /** The writes between two estimates, as a share of the points. */
  private static final double MIN_WRITTEN_SHARE = 0.05;

  /** If more than this share is written per settle time, a new tree would soon be outdated. */
  private static final double MAX_WRITTEN_SHARE_PER_SETTLE_TIME = 0.1;

  /** After a declined plan the cost must rise by this factor, which exceeds its sampling error. */
  private static final double MIN_COST_GROWTH = 1.08;

  /** The pause after an estimate, as a multiple of its duration. */
  private static final int PAUSE_PER_DURATION = 5;

  private final PlannerOptions options;
  private final ConditionTimer calmTimer = new ConditionTimer();
  private final ConditionTimer dueTimer = new ConditionTimer();

  // The writes since the last estimate, the size at that time, and the writes since the last plan.
  private double writeCount;
  private long estimatedPointCount;
  private double unplannedWriteCount;

  /** Other data may allow a lower cost, so it is planned after this many writes per point. */
  private double maxUnplannedShare = 1;

  private double minPlannedCost = MIN_COST_RATIO;

  /** When a planner that has not seen the tree's origin estimates it without any write. */
  private long firstEstimateNanos;

  private long nextEstimateNanos;

  /** Whether an import has planned the tree, whose cost is yet to be measured. */
  private boolean isImported;

  /** That cost, until the reports show that no writes had preceded the measurement; or 0. */
  private double importedCost;

  // The state at the start of the running estimate.
  private long startNanos;
  private long startPointCount;
  private double startWriteCount;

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
    isImported = true;
    minPlannedCost = MIN_COST_RATIO;
    writeCount = 0;
    estimatedPointCount = 0;
    unplannedWriteCount = 0;
    firstEstimateNanos = Long.MAX_VALUE;
    calmTimer.reset();
  }

  /** Returns the cost from which the estimate that is due includes a plan; empty if none is due. */
  OptionalDouble findDueEstimate(long pointCount, double writeRate, long nowNanos) {
    // Reports omit low write rates for seconds, but every insertion shows in the size.
    double growth = isImported ? 0 : Math.abs((double) pointCount - estimatedPointCount);
    boolean hasChanged = Math.max(writeCount, growth) >= MIN_WRITTEN_SHARE * pointCount;
    boolean isCalm =
        calmTimer.update(
            writeRate * options.settleTimeNanos() / 1e9
                <= MAX_WRITTEN_SHARE_PER_SETTLE_TIME * pointCount,
            nowNanos,
            options.settleTimeNanos() / 4);
    boolean isOverdue = dueTimer.update(hasChanged, nowNanos, options.cooldownNanos());
    if (hasChanged) {
      isImported = false;
      importedCost = 0;
    }
    if (nowNanos < nextEstimateNanos) {
      return OptionalDouble.empty();
    }
    minPlannedCost = Math.max(minPlannedCost, MIN_COST_RATIO * importedCost);
    importedCost = 0;
    if (!isOverdue && !(isCalm && (hasChanged || isImported || nowNanos >= firstEstimateNanos))) {
      return OptionalDouble.empty();
    }
    if (isImported) {
      return OptionalDouble.of(Double.POSITIVE_INFINITY);
    }
    return OptionalDouble.of(
        unplannedWriteCount >= maxUnplannedShare * pointCount ? MIN_COST_RATIO : minPlannedCost);
  }

  void recordStart(long pointCount, long nowNanos) {
    startNanos = nowNanos;
    startPointCount = pointCount;
    startWriteCount = writeCount;
  }

  void recordResult(TreeEstimate estimate, long nowNanos) {
    nextEstimateNanos =
        nowNanos
            + Math.max(options.settleTimeNanos() / 4, PAUSE_PER_DURATION * (nowNanos - startNanos));
    switch (estimate.outcome()) {
      case FAILED -> {
        nextEstimateNanos += options.settleTimeNanos();
        return;
      }
      case MEASURED -> importedCost = isImported ? estimate.cost() : 0;
      case DECLINED -> {
        minPlannedCost =
            Math.max(MIN_COST_RATIO * estimate.plannedCost(), MIN_COST_GROWTH * estimate.cost());
        maxUnplannedShare *= 2;
        unplannedWriteCount = 0;
      }
      case STARTED -> {
        minPlannedCost = MIN_COST_RATIO * estimate.plannedCost();
        maxUnplannedShare = 1;
        unplannedWriteCount = 0;
      }
    }
    isImported = false;
    writeCount -= startWriteCount;
    estimatedPointCount = startPointCount;
    firstEstimateNanos = Long.MAX_VALUE;
    dueTimer.reset();
  }
}
