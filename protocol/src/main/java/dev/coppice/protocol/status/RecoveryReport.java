package dev.coppice.protocol.status;

import dev.coppice.protocol.schema.Added;
import java.util.List;

/**
 * The plan and the progress of one repair.
 *
 * @param absentNodes the addresses of the nodes that do not answer; a rebuild evicts them
 * @param groups the unavailable groups
 * @param isDataAtRisk both a lost cell and a lost ID shard may lack writes, or a halted ID shard
 *     differs from the cells
 * @param steps what the repair has done so far
 * @param error why the state is {@code FAILED}; otherwise empty
 * @param mayBeEvicted a repair on an absent node may have evicted the present nodes, so the plan
 *     may start a second history. Like {@code isDataAtRisk}, it needs consent to data loss.
 */
public record RecoveryReport(
    State state,
    List<String> absentNodes,
    List<UnavailableGroup> groups,
    boolean isDataAtRisk,
    List<String> steps,
    String error,
    @Added boolean mayBeEvicted) {
  public RecoveryReport(
      State state,
      List<String> absentNodes,
      List<UnavailableGroup> groups,
      boolean isDataAtRisk,
      List<String> steps,
      String error) {
    this(state, absentNodes, groups, isDataAtRisk, steps, error, false);
  }

  /** The states of a repair. The plan is empty while it is {@code PLANNING}. */
  public enum State {
    PLANNING,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  /** What makes a group available again. */
  public enum Action {
    /** Replaces the group, from the state of the other groups. */
    REBUILD,
    /** Lets a majority that has restarted go on without the other voters. */
    TRUST_DISKS,
    /**
     * Waits for a group that has its voters, and fails if it still cannot commit. One that {@link
     * UnavailableGroup#isWaiting} first stops asking its absent voters whether it was evicted.
     */
    WAIT
  }

  /**
   * A group that cannot commit, and why.
   *
   * @param isWaiting a majority of its voters is present, and waits for the others after a restart
   */
  public record UnavailableGroup(
      long groupId, Action action, String reason, @Added boolean isWaiting) {
    public UnavailableGroup(long groupId, Action action, String reason) {
      this(groupId, action, reason, false);
    }
  }
}
