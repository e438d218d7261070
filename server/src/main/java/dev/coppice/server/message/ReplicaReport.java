package dev.coppice.server.message;

import org.jspecify.annotations.Nullable;

/**
 * The state and load of one replica. Rates are per second, over the node's last report interval.
 *
 * @param scanRate the scans offered to this replica, including those that it shed
 * @param scanCores the cores that the offered scans need, including coordination
 * @param isServing false while the replica still waits for its first snapshot or log entries
 * @param leader present if the replica leads its group
 */
public record ReplicaReport(
    long groupId,
    long pointCount,
    long byteCount,
    double scanRate,
    double scanCores,
    double writeRate,
    boolean isServing,
    @Nullable LeaderReport leader) {

  /**
   * What only the leader knows.
   *
   * @param isBusy a handoff or a membership change is in progress
   * @param plannedCellCount how many cells a bulk import expects this cell to become; at least 1
   * @param vainScanShare the share of sampled scans for which the cell held no neighbor
   * @param unsplittablePointCount the point count at which a size split last found no predicate, or
   *     0
   */
  public record LeaderReport(
      long term,
      boolean isBusy,
      int leafCount,
      int plannedCellCount,
      double vainScanShare,
      long unsplittablePointCount) {}
}
