package dev.coppice.server.balancer;

/**
 * The classes of copy. Each has its own budget, so that none can starve another. Limits count the
 * concurrent copies of a full cell.
 */
enum CopyPriority {
  /** A read replica for an overloaded node. */
  QUERY_LOAD(3, 1),
  /** The replacement of a lost or draining voter. */
  REPAIR(3, 1),
  /** The split of an oversized cell, which must keep up with bulk writes. */
  GROWTH(6, 4),
  /** Any other copy. Its limits also count the copies of all other classes. */
  BACKGROUND(2, 0.125);

  /** The limit for each destination, and separately for each source. */
  final double maxCopiesPerNode;

  /** The limit for the cluster, divided by its node count. */
  final double maxMeanCopiesPerNode;

  CopyPriority(double maxCopiesPerNode, double maxMeanCopiesPerNode) {
    this.maxCopiesPerNode = maxCopiesPerNode;
    this.maxMeanCopiesPerNode = maxMeanCopiesPerNode;
  }
}
