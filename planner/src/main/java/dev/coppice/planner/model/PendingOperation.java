package dev.coppice.planner.model;

/** An operation that has been sent and whose outcome the planner has not seen yet. */
public abstract sealed class PendingOperation permits PendingReconfiguration, PendingHandoff {
  public final GroupModel group;
  public final Priority priority;
  public final long startNanos;

  PendingOperation(GroupModel group, Priority priority, long startNanos) {
    this.group = group;
    this.priority = priority;
    this.startNanos = startNanos;
  }

  /** Charges the copies that the operation still has to make. */
  public abstract void chargeCopies(CopyBudget budget);

  /** Unlocks the groups that the operation involves. */
  public abstract void release();
}
