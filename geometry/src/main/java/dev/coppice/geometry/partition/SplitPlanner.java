package dev.coppice.geometry.partition;

import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Plans how one cell gives up part of its region. In every plan the new nodes have consecutive ids
 * from {@code firstFreeNodeId} and the owner {@code label}, and the moved leaves hold at most half
 * of the cell's points.
 */
public final class SplitPlanner {
  private SplitPlanner() {}

  /** Plans the split of a cell that is too large; empty if no division is useful. */
  public static Optional<SplitPlan> planSizeSplit(
      CellSample sample,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    return Optional.empty();
  }

  /** Plans a split that divides the sampled queries; empty if many would visit both sides. */
  public static Optional<SplitPlan> planLoadSplit(
      CellSample sample,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    return Optional.empty();
  }

  /**
   * Plans to hand the regions that another cell's queries intersect to that cell.
   *
   * @param homeLabels for each of {@code sample.queries()}, the owner of the leaf that contains its
   *     center, according to the complete routing tree
   */
  public static Optional<RepairPlan> planFanOutRepair(
      CellSample sample,
      long[] homeLabels,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    return Optional.empty();
  }
}
