package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import java.util.List;

/**
 * A refinement of a cell's leaves followed by a handoff.
 *
 * @param refinements new versions of owned leaves and their new descendants, parents first; empty
 *     if the existing leaves suffice.
 * @param movedLeafIds the leaves to hand off after the refinement
 */
public record SplitPlan(List<TreeNode> refinements, long[] movedLeafIds) {}
