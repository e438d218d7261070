package dev.coppice.planner;

/** An operation that has been sent and whose outcome the planner has not seen yet. */
abstract sealed class PendingOperation permits PendingReconfiguration, PendingHandoff {
  final GroupModel group;
  final Priority priority;
  final long startNanos;

  PendingOperation(GroupModel group, Priority priority, long startNanos) {
    this.group = group;
    this.priority = priority;
    this.startNanos = startNanos;
  }

  /** Charges the copies that the operation still has to make. */
  abstract void chargeCopies(CopyBudget budget);

  /** Unlocks the groups that the operation involves. */
  abstract void release();
}
