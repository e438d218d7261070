package dev.coppice.planner.message;

import dev.coppice.protocol.schema.Added;

/**
 * An order from the planner to the leader of a group. A leader runs one operation at a time,
 * ignores one that it cannot start, and forgets it when it loses leadership.
 */
public sealed interface Operation {
  long groupId();

  /**
   * Converges the membership on the given nodes, one safe step at a time: a new voter first catches
   * up as a learner. It replaces an earlier {@code Reconfigure}, and may be repeated.
   *
   * @param leaderNodeId the voter that should lead afterwards, or 0 for any
   */
  record Reconfigure(long groupId, long[] voterNodeIds, long[] learnerNodeIds, long leaderNodeId)
      implements Operation {}

  /**
   * Hands at most half of a cell to a new cell, whose first voter leads. The leader declines if it
   * finds no useful predicate.
   *
   * @param learnerNodeIds empty; only release 0.6.0 gave the new cell learners
   */
  record Split(
      long groupId, SplitCause cause, long newLabel, long[] voterNodeIds, long[] learnerNodeIds)
      implements Operation {}

  /** Hands all leaves of a cell to {@code recipientLabel}, and retires the cell. */
  record Merge(long groupId, long recipientLabel) implements Operation {}

  /** Only a planner of release 0.6.0 orders it, and leaders decline it. */
  record RepairFanOut(long groupId) implements Operation {}

  /** Only a planner of release 0.6.0 orders it, and leaders decline it. */
  record RebuildSubtree(long groupId, long subtreeId, boolean isForced) implements Operation {}

  /**
   * Measures the cost of the tree of a cell's collection. If that is at least {@code minCost},
   * plans a new tree, and starts a rebuild if the plan is better. The directory's leader carries it
   * out itself.
   *
   * @param pointCount the points of the collection
   * @param maxPointCount how many of them fit into a cell
   * @param isForced whether to rebuild without a gain, which only fault tests do
   */
  @Added
  record EstimateTree(
      long groupId, long pointCount, int maxPointCount, double minCost, boolean isForced)
      implements Operation {}

  /**
   * Forwards the cell's leaves in the old tree of a rebuild, or hands them to the cells that their
   * points belong to in the new tree, other than {@code avoidedLabels}.
   */
  @Added
  record DrainLeaves(long groupId, long[] avoidedLabels) implements Operation {}

  /** Drops the cell's balls that hold no points, or hands them to the cells that can drop them. */
  record DropUnusedBalls(long groupId) implements Operation {}

  /** Replaces the cache set of a cell. The directory's leader carries it out itself. */
  @Added
  record SetCaches(long groupId, long[] nodeIds, long[] readyNodeIds) implements Operation {
    public SetCaches(long groupId, long[] nodeIds) {
      this(groupId, nodeIds, new long[0]);
    }
  }

  /** Why a cell splits. */
  enum SplitCause {
    /** Too many points or writes: divide the points. */
    SIZE,
    /** A bulk import reserved several cells: hand off half of them. */
    PLANNED
  }
}
