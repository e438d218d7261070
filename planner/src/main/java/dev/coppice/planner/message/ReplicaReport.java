package dev.coppice.planner.message;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state and load of one replica. Rates are per second, over the node's last report interval.
 *
 * @param byteCount includes what has arrived of a snapshot
 * @param scanRate the scans offered to this replica, including those that it shed or that wait at
 *     clients
 * @param scanCores the cores that the offered scans need, including coordination
 * @param writeCores the cores that the writes cost this replica
 * @param isServing false while the replica still waits for its first snapshot or log entries
 * @param leader present if the replica leads its group
 * @param coVisits present in the first report after the replica has examined a sample of queries
 * @param isCache whether the report is that of a cache, which is no member of the group
 * @param payloadBytes an estimate for the payloads of the points
 */
public record ReplicaReport(
    long groupId,
    long pointCount,
    long byteCount,
    double scanRate,
    double scanCores,
    double writeRate,
    double writeCores,
    boolean isServing,
    @Nullable LeaderReport leader,
    @Nullable List<CoVisit> coVisits,
    @Added boolean isCache,
    @Added long payloadBytes) {
  /** Creates the report of a member of the group. */
  public ReplicaReport(
      long groupId,
      long pointCount,
      long byteCount,
      double scanRate,
      double scanCores,
      double writeRate,
      double writeCores,
      boolean isServing,
      @Nullable LeaderReport leader,
      @Nullable List<CoVisit> coVisits) {
    this(
        groupId,
        pointCount,
        byteCount,
        scanRate,
        scanCores,
        writeRate,
        writeCores,
        isServing,
        leader,
        coVisits,
        false,
        0);
  }

  public long computeCellSize() {
    return ClusterSettings.computeCellSize(pointCount, payloadBytes);
  }

  /** The share of the sampled scans whose queries also need the cell {@code label}. */
  public record CoVisit(long label, float share) {}

  /**
   * What only the leader knows.
   *
   * @param isBusy a handoff or a membership change is in progress
   * @param plannedCellCount how many cells a bulk import expects this cell to become; at least 1
   * @param emptyScanRatio 0; only release 0.6.0 measures it
   * @param unsplittablePointCount the point count at which a size split last found no predicate, or
   *     0
   * @param maxMemberCount unused
   * @param hasAssignments whether the cell has new leaves of a rebuild that are meant for others
   */
  public record LeaderReport(
      long term,
      boolean isBusy,
      int leafCount,
      int plannedCellCount,
      double emptyScanRatio,
      long unsplittablePointCount,
      @Added int maxMemberCount,
      @Added boolean hasAssignments) {}
}
