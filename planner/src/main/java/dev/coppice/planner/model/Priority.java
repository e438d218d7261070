package dev.coppice.planner.model;

/** The order of the planner's operations, most urgent first. No class waits for a later one. */
public enum Priority {
  /** The replacement of a lost, draining or misplaced voter. */
  REPAIR(3),
  /** Caches for a hotspot. The limit admits two groups of cells in one step. */
  SCALE_OUT(8),
  /** The split of an oversized cell, which must keep up with bulk writes. */
  SPLIT(6),
  /** Any other operation. Its limit also counts the copies of all other classes. */
  OPTIONAL(1);

  /** The copies of a full cell that one node receives at a time. */
  final int maxCopiesPerNode;

  Priority(int maxCopiesPerNode) {
    this.maxCopiesPerNode = maxCopiesPerNode;
  }
}
