package dev.coppice.planner.model;

/** What the policy that improves the routing tree remembers of one cell. */
public final class TreeHistory {
  public final ConditionTimer emptyScanTimer = new ConditionTimer();
  public final Backoff repairBackoff = new Backoff();
  public double emptyScanRatioAtRepair;
  public double writeCount;

  /** The writes since the last search for rebuilds, and since the last check for balls. */
  public double unsearchedWriteCount;

  public double uncheckedWriteCount;
  public long checkedPointCount;
  public int minLeafCount = Integer.MAX_VALUE;
  public int remainingCheckCount;
  public long lastCheckNanos = ClusterModel.NEVER;
  public boolean isInRebuild;
}
