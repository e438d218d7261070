package dev.coppice.geometry.routing;

import dev.coppice.geometry.TreeNode;

/** Receives the leaves that a query ball can intersect. */
@FunctionalInterface
public interface LeafVisitor {
  /**
   * Called once for each leaf, in no particular order.
   *
   * @param lowerBound no vector of the leaf is at a smaller Euclidean (not squared) distance from
   *     the query; 0 for the leaf that contains the query
   */
  void visit(TreeNode leaf, double lowerBound);
}
