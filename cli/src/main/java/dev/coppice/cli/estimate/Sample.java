package dev.coppice.cli.estimate;

import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The input of an estimate.
 *
 * @param points drawn uniformly from the full data, in random order
 */
public record Sample(List<float[]> points, List<float[]> queries, int k, int maxCellSize) {
  /** Planning takes minutes for more. */
  private static final int MAX_PLANNED_POINT_COUNT = 200_000;

  /** With fewer sampled points per cell, the planner's cuts would be mostly noise. */
  private static final int MIN_POINTS_PER_CELL = 100;

  int getDimension() {
    return points.getFirst().length;
  }

  /** Returns the largest point count for which {@link #planTree} has enough points. */
  long getMaxPlannedCount() {
    return (long) Math.min(points.size(), MAX_PLANNED_POINT_COUNT)
        * Math.max(MIN_POINTS_PER_CELL, getTargetCellSize())
        / MIN_POINTS_PER_CELL;
  }

  int getTargetCellSize() {
    return (int) Math.ceil(BulkPlanner.PLANNED_FILL * maxCellSize);
  }

  /** Returns the tree that an import of {@code pointCount} such points would get. */
  RoutingTree planTree(long pointCount) {
    int plannedCount =
        Math.min(
            Math.min(points.size(), MAX_PLANNED_POINT_COUNT),
            BulkPlanner.getSampleSize(pointCount, getTargetCellSize()));
    return BulkPlanner.createPlan(
            getDimension(),
            Vectors.concatenate(points.subList(0, plannedCount)),
            pointCount,
            getTargetCellSize(),
            maxCellSize,
            new SplittableRandom(pointCount))
        .createTree(getDimension());
  }
}
