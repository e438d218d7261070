package dev.coppice.protocol.status;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.NodeState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster. Members are given as addresses.
 *
 * @param isDirectoryAvailable if false, the status comes from one node's map and has no load
 *     figures
 * @param pendingOperationCount the structural changes that are in progress or due
 * @param events the most recent decisions, oldest first
 * @param outages why groups are unavailable, and the remedies
 */
public record ClusterStatus(
    ClusterSettings settings,
    boolean isDirectoryAvailable,
    int pendingOperationCount,
    int treeNodeCount,
    List<NodeStatus> nodes,
    List<GroupStatus> cells,
    List<GroupStatus> idShards,
    GroupStatus directory,
    List<Event> events,
    Totals totals,
    List<String> outages) {

  /** Returns a copy that lists {@code firstOutages} before its own. */
  public ClusterStatus withOutages(List<String> firstOutages) {
    return new ClusterStatus(
        settings,
        isDirectoryAvailable,
        pendingOperationCount,
        treeNodeCount,
        nodes,
        cells,
        idShards,
        directory,
        events,
        totals,
        Stream.concat(firstOutages.stream(), outages.stream()).toList());
  }

  /** One node. {@code load} is null until the node has reported. */
  public record NodeStatus(
      long nodeId,
      String address,
      String httpUrl,
      String zone,
      NodeState state,
      int replicaCount,
      int leaderCount,
      @Nullable NodeLoad load) {}

  /**
   * One Raft group. Cells are listed in the depth-first order of the routing tree.
   *
   * @param groupId the label, for a cell
   * @param demotedVoters the part of {@code voters} that is absent, and counts in no quorum
   * @param scanRate the scans per second offered to all replicas
   * @param scanCores the cores that those scans need
   */
  public record GroupStatus(
      long groupId,
      long pointCount,
      int leafCount,
      @Nullable String leader,
      List<String> voters,
      List<String> demotedVoters,
      List<String> readReplicas,
      double scanRate,
      double scanCores,
      double writeRate) {}

  /** One decision of the planner, with its reason. */
  public record Event(long timeMillis, EventKind kind, long groupId, String reason) {}

  /** The kinds of decision. */
  public enum EventKind {
    SPLIT,
    MERGE,
    MOVE,
    ADD_READ_REPLICA,
    DROP_READ_REPLICA,
    TRANSFER_LEADER,
    REPAIR,
    FAN_OUT_REPAIR,
    NODE_STATE,
    REBUILD
  }

  /** Counts since the cluster was created. */
  public record Totals(
      long splitCount, long mergeCount, long moveCount, long readReplicaChangeCount) {}
}
