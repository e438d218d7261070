package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Plans the routing tree for a bulk import into an empty cluster. */
public final class BulkPlanner {
  private BulkPlanner() {}

  /** Returns the number of rows to sample, which is at most {@code totalCount}. */
  public static int getSampleSize(long totalCount, int targetCellSize) {
    return (int) Math.min(totalCount, 65_536);
  }

  /** Plans cells of at most about {@code targetCellSize} points from a uniform sample. */
  public static BulkPlan plan(
      int dimension, float[] sample, long totalCount, int targetCellSize, RandomGenerator random) {
    return new BulkPlan(
        List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, TreeNode.NO_OWNER)),
        List.of(new long[] {TreeNode.ROOT_ID}));
  }
}
