package dev.coppice.planner.model;

import dev.coppice.planner.message.Operation;
import org.jspecify.annotations.Nullable;

/**
 * A split, merge, drain or check for unused balls in flight. It is sent once: if it has no effect,
 * the policy decides again from fresh figures, and a split gets a new label.
 */
public final class PendingHandoff extends PendingOperation {
  /** Receives the result of a handoff, as far as the planner can observe it. */
  public interface Listener {
    /**
     * {@code isSuccess} is true if a split's new cell owns leaves, or a merge's donor is retired.
     */
    void onEnd(boolean isSuccess);
  }

  public final Operation message;

  /** The cell that receives the leaves, or null if the donor chooses it. */
  public final @Nullable GroupModel recipient;

  public final Listener listener;

  private final long startPointCount;
  private final int startPlannedCellCount;
  private boolean wasDonorBusy;
  private long lastActivityNanos;

  public PendingHandoff(
      GroupModel donor,
      Operation message,
      @Nullable GroupModel recipient,
      Priority priority,
      Listener listener,
      long nowNanos) {
    super(donor, priority, nowNanos);
    this.message = message;
    this.recipient = recipient;
    this.listener = listener;
    startPointCount = donor.pointCount;
    startPlannedCellCount = donor.getPlannedCellCount();
    lastActivityNanos = nowNanos;
  }

  /** Notes whether the donor is busy, and returns for how long it has not been. */
  public long updateIdleTime(long nowNanos) {
    if (group.isLeaderBusy()) {
      wasDonorBusy = true;
      lastActivityNanos = nowNanos;
    }
    return nowNanos - lastActivityNanos;
  }

  /**
   * Returns whether the reports of both cells show the state after the handoff. The tree can change
   * before they do, and a decision from the old figures would split the donor a second time.
   */
  public boolean areReportsCurrent() {
    return !group.isLeaderBusy()
        && (wasDonorBusy
            || group.pointCount < startPointCount
            || group.getPlannedCellCount() < startPlannedCellCount)
        && recipient != null
        && recipient.leader != null
        && recipient.leafCount > 0;
  }

  @Override
  public void chargeCopies(CopyBudget budget) {
    GroupModel destination = recipient == null ? group : recipient;
    destination.target.voters().forEach(member -> budget.chargeCopy(priority, group, member.node));
  }

  @Override
  public void release() {
    unlockCell(group);
    if (recipient != null) {
      unlockCell(recipient);
    }
  }

  private static void unlockCell(GroupModel cell) {
    cell.handoff = null;
    if (cell.reconfiguration == null) {
      cell.setTarget(cell.members, cell.leader, cell.weight);
    }
  }
}
