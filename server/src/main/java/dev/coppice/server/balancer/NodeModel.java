package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one node. Times are on the clock of {@link ClusterModel}. */
final class NodeModel {
  private static final double SATURATED_UTILIZATION = 0.9;

  final long id;

  /** The position in {@link ClusterModel#nodes}, which never changes. */
  final int index;

  String address = "an unknown node";
  int zoneIndex;
  NodeState state = NodeState.DOWN;
  @Nullable NodeLoad load;
  long lastReportNanos = ClusterModel.NEVER;
  boolean hasCompleteReport;

  /**
   * The time of the first report after a gap. The node's replicas get time to recover from then.
   */
  long reportingSinceNanos;

  /** Whether the node is reporting and the directory considers it up or draining. */
  boolean isLive;

  long lastLiveNanos;

  /** Until this time the node is a destination of last resort, because it has just failed. */
  long suspectUntilNanos = ClusterModel.NEVER;

  /** Whether the node is a directory voter in a cluster that can spare it for that alone. */
  boolean isDedicatedToDirectory;

  // Totals for the current round. They count operations in flight as complete.
  final List<GroupModel> votedGroups = new ArrayList<>();
  double cellWeight;
  int shardCount;
  int cellLeaderCount;
  int shardLeaderCount;

  /** The cores that the scans offered to this node need, by its last report. */
  double scanCores;

  /** The cores that the node spends on work other than scans. */
  double backgroundCores;

  /** The utilization that {@link LoadModel} predicts. */
  double utilization;

  /** The utilization that the node's last report implies, shed scans included. */
  double reportedUtilization;

  /** {@link #reportedUtilization}, averaged over about one second. */
  double smoothedUtilization;

  /** Whether a major part of the load is that of a cell which {@link LoadModel#isEqualized}. */
  boolean hasEqualizedCell;

  /** How fast the node scans, relative to the mean; see {@link SpeedEstimator}. */
  double speed = 1;

  /** The smoothed difference between the reported and the predicted utilization. */
  double predictionError;

  private final Long2ObjectMap<ReplicaModel> replicasByGroupId = new Long2ObjectOpenHashMap<>();

  NodeModel(long id, int index, long nowNanos) {
    this.id = id;
    this.index = index;
    lastLiveNanos = nowNanos;
  }

  double getCores() {
    return load == null ? 1 : load.capacityCores();
  }

  /** Returns the cores that the process used in its last report interval. */
  double getCpuCores() {
    return load == null ? 0 : load.cpuUtilization() * load.coreCount();
  }

  boolean isSaturated() {
    return isShedding() || getCpuCores() > SATURATED_UTILIZATION * getCores();
  }

  boolean isShedding() {
    return load != null && load.shedRate() > 0;
  }

  /** Returns the node's capacity in cores of average speed, the unit of all demand. */
  double getCapacity() {
    return getCores() * speed;
  }

  /** Returns whether the node may receive new replicas. */
  boolean isEligible() {
    return isLive && state == NodeState.UP && !isDedicatedToDirectory;
  }

  int getLeaderCount(GroupModel groupOfKind) {
    return groupOfKind.isCell() ? cellLeaderCount : shardLeaderCount;
  }

  ReplicaModel getOrCreateReplica(long groupId) {
    ReplicaModel replica = replicasByGroupId.get(groupId);
    if (replica == null) {
      replica = new ReplicaModel(this);
      replicasByGroupId.put(groupId, replica);
    }
    return replica;
  }

  /**
   * Forgets all replica reports, and the replicas that no group included in round {@code round}.
   */
  void clearReplicaReports(long round) {
    replicasByGroupId.values().removeIf(replica -> replica.lastMemberRound < round);
    replicasByGroupId.values().forEach(replica -> replica.report = null);
  }

  void resetTotals() {
    votedGroups.clear();
    cellWeight = 0;
    shardCount = 0;
    cellLeaderCount = 0;
    shardLeaderCount = 0;
    scanCores = 0;
  }
}
