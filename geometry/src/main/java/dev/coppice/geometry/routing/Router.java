package dev.coppice.geometry.routing;

/** The searchable form of an inner node. It caches its distances from the current query. */
sealed interface Router permits BallRouter, CenterRouter {
  /** Returns the descendant that contains the query. */
  TreeEntry findChild(Traversal traversal);

  /** Returns a descendant that probably contains the query, at less cost than an exact answer. */
  default TreeEntry findLikelyChild(Traversal traversal) {
    return findChild(traversal);
  }

  /**
   * Pushes each descendant that can have a vector within {@code radius} of the query.
   *
   * @param lowerBound the lower bound for this node, which holds for its descendants too
   */
  void pushChildren(Traversal traversal, double radius, double lowerBound);
}
