package dev.coppice.geometry.routing;

import dev.coppice.geometry.LeafSet;

/** Receives the owners of the leaves that a query ball can intersect. */
public interface OwnerVisitor {
  /** Returns the leaves of {@code owner} that the search omits, such as those already read. */
  default LeafSet getSkippedLeaves(long owner) {
    return LeafSet.EMPTY;
  }

  /**
   * Called once for each owner of another leaf that the ball can intersect.
   *
   * @param lowerBound the lowest of the bounds that a {@link LeafVisitor} would get for those
   */
  void visit(long owner, double lowerBound);
}
