package dev.coppice.geometry;

/** The searchable form of an inner node. It caches its distances from the current query. */
sealed interface Router permits BallRouter, CenterRouter {
  /** Returns the descendant that contains the query. */
  TreeEntry findChild(Traversal traversal);

  /**
   * Pushes each descendant that can have a vector within {@code radius} of the query.
   *
   * @param lowerBound the lower bound for this node, which holds for its descendants too
   */
  void pushChildren(Traversal traversal, double radius, double lowerBound);
}
