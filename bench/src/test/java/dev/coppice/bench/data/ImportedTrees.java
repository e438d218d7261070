package dev.coppice.bench.data;

import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.SplittableRandom;

/** Plans routing trees as an import does. */
public final class ImportedTrees {
  private ImportedTrees() {}

  /** Returns the tree for rows in random order. Its cells have consecutive labels from 1. */
  public static RoutingTree planTree(Rows base, int maxCellSize, long seed) {
    int targetCellSize = (int) (BulkPlanner.PLANNED_FILL * maxCellSize);
    float[] sample = base.readRows(0, BulkPlanner.getSampleSize(base.count(), targetCellSize));
    BulkPlan plan =
        BulkPlanner.createPlan(
            base.dimension(),
            sample,
            base.count(),
            targetCellSize,
            maxCellSize,
            new SplittableRandom(seed));
    return plan.createTree(base.dimension());
  }
}
