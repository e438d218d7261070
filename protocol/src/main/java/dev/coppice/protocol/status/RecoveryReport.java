package dev.coppice.protocol.status;

import dev.coppice.protocol.schema.Added;
import java.util.List;

/**
 * The plan and the progress of one repair.
 *
 * @param absentNodes the addresses of the nodes that do not answer; a rebuild evicts them
 * @param groups the unavailable groups
 * @param isDataAtRisk the plan has {@code dataRisks}
 * @param steps what the repair has done so far
 * @param error why the state is {@code FAILED}; otherwise empty
 * @param mayBeEvicted a repair on an absent node may have evicted the present nodes, so the plan
 *     may start a second history. Like {@code isDataAtRisk}, it needs consent to data loss.
 * @param planDigest identifies the plan in a {@link PlanApproval}; empty if it changes nothing
 * @param evictedNodes {@code absentNodes} if the plan evicts them; otherwise empty
 */
public record RecoveryReport(
    State state,
    List<String> absentNodes,
    List<UnavailableGroup> groups,
    boolean isDataAtRisk,
    List<String> steps,
    String error,
    @Added boolean mayBeEvicted,
    @Added List<DataRisk> dataRisks,
    @Added String planDigest,
    @Added List<String> evictedNodes) {
  public RecoveryReport(
      State state,
      List<String> absentNodes,
      List<UnavailableGroup> groups,
      boolean isDataAtRisk,
      List<String> steps,
      String error,
      boolean mayBeEvicted) {
    this(
        state,
        absentNodes,
        groups,
        isDataAtRisk,
        steps,
        error,
        mayBeEvicted,
        List.of(),
        "",
        List.of());
  }

  public RecoveryReport(
      State state,
      List<String> absentNodes,
      List<UnavailableGroup> groups,
      boolean isDataAtRisk,
      List<String> steps,
      String error) {
    this(state, absentNodes, groups, isDataAtRisk, steps, error, false);
  }

  /** A reason why a plan may lose acknowledged changes. */
  public enum DataRisk {
    /** A lost cell and a lost ID shard of one collection may both lack writes. */
    CELL_AND_SHARD,
    /** A halted ID shard may have writes that the cells lack. */
    DIFFERING_SHARD,
    /** The lost directory may have changed collections, aliases or fields. */
    CATALOG,
    /** A lost ID shard may have the only copy of the rows of a committed import. */
    IMPORT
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
