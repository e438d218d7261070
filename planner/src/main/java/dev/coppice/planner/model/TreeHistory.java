package dev.coppice.planner.model;

/** What the policies that improve the routing tree remember of one cell. */
public final class TreeHistory {
  // The state of the checks for unused balls.
  public double uncheckedWriteCount;
  public long checkedPointCount;
  public int minLeafCount = Integer.MAX_VALUE;
  public int remainingCheckCount;
  public long lastCheckNanos = ClusterModel.NEVER;

  /** Whether the tree of the cell's collection has a successor. */
  public boolean isInRebuild;

  /** Whether the cell has old leaves, whose points it is about to hand to other cells. */
  public boolean isAwaitingDrain;

  public long lastDrainNanos = ClusterModel.NEVER;
}
