package dev.coppice.planner;

import dev.coppice.planner.message.Operation.EstimateTree;

/**
 * The result of an {@link EstimateTree} for the collection of {@code groupId}.
 *
 * @param cost the mean number of cells that a query visits
 * @param plannedCost the same in the planned tree, or {@code cost} without a plan
 */
public record TreeEstimate(long groupId, Outcome outcome, double cost, double plannedCost) {
  /** How far the estimate has gone. */
  public enum Outcome {
    /** Cells did not answer. The costs mean nothing. */
    FAILED,
    /** The cost was too low for a plan. */
    MEASURED,
    /** The plan showed too small a gain. */
    DECLINED,
    /** A rebuild has started. */
    STARTED
  }
}
