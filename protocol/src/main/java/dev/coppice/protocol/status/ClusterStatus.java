package dev.coppice.protocol.status;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster. Members are given as addresses.
 *
 * @param pendingOperationCount the structural changes that are in progress or due
 * @param cells empty in a summary, as is {@code idShards}
 * @param events the most recent decisions, oldest first
 * @param history in a summary, up to five minutes, oldest first
 * @param collections unavailable and busiest first; a summary has only the first few
 * @param failures in a summary, what clients have reported for the last five minutes, oldest first
 */
public record ClusterStatus(
    ClusterSettings settings,
    ClusterHealth health,
    CellCounts cellCounts,
    int pendingOperationCount,
    int treeNodeCount,
    List<NodeStatus> nodes,
    List<GroupStatus> cells,
    List<GroupStatus> idShards,
    GroupStatus directory,
    List<Event> events,
    Totals totals,
    List<Sample> history,
    @Added List<CollectionStatus> collections,
    @Added int collectionCount,
    @Added List<FailureCount> failures) {
  /** The most collections that a summary lists. */
  public static final int MAX_SUMMARY_COLLECTION_COUNT = 20;

  /** Creates a status without collections, as a node of release 0.6.0 reports it. */
  public ClusterStatus(
      ClusterSettings settings,
      ClusterHealth health,
      CellCounts cellCounts,
      int pendingOperationCount,
      int treeNodeCount,
      List<NodeStatus> nodes,
      List<GroupStatus> cells,
      List<GroupStatus> idShards,
      GroupStatus directory,
      List<Event> events,
      Totals totals,
      List<Sample> history) {
    this(
        settings,
        health,
        cellCounts,
        pendingOperationCount,
        treeNodeCount,
        nodes,
        cells,
        idShards,
        directory,
        events,
        totals,
        history,
        List.of(),
        0,
        List.of());
  }

  public ClusterStatus withAddedComponents(
      List<CollectionStatus> newCollections, int newCount, List<FailureCount> newFailures) {
    return new ClusterStatus(
        settings,
        health,
        cellCounts,
        pendingOperationCount,
        treeNodeCount,
        nodes,
        cells,
        idShards,
        directory,
        events,
        totals,
        history,
        newCollections,
        newCount,
        newFailures);
  }

  /** Returns the names of the listed collections, by id. */
  public Map<Integer, String> getCollectionNames() {
    return collections.stream()
        .collect(Collectors.toMap(each -> each.spec().id(), CollectionStatus::name));
  }

  /** If false, the operation count, the leader counts, the events and the totals are unknown. */
  public boolean isDirectoryAvailable() {
    return !health.hasProblem(ClusterHealth.Kind.DIRECTORY_UNAVAILABLE);
  }

  public ClusterStatus withHealth(ClusterHealth newHealth, List<NodeStatus> newNodes) {
    return new ClusterStatus(
        settings,
        newHealth,
        cellCounts,
        pendingOperationCount,
        treeNodeCount,
        newNodes,
        cells,
        idShards,
        directory,
        events,
        totals,
        history,
        collections,
        collectionCount,
        failures);
  }

  /**
   * Sums over the cells.
   *
   * @param leafOwnerCount the cells that are known to own a leaf
   * @param isPointCountKnown if false, {@code pointCount} omits some cells
   */
  public record CellCounts(
      int cellCount,
      int leafOwnerCount,
      int readReplicaCount,
      long pointCount,
      boolean isPointCountKnown) {}

  /** One node. {@code load} and {@code health} are null if they are unknown. */
  public record NodeStatus(
      long nodeId,
      String address,
      String httpUrl,
      String zone,
      NodeState state,
      int replicaCount,
      int leaderCount,
      @Nullable NodeLoad load,
      @Nullable NodeHealth health) {
    public boolean hasDivergedData() {
      return health != null && health.hasDivergedData();
    }

    /** See {@link NodeHealth#withoutAddedComponents}. */
    public NodeStatus withoutAddedComponents() {
      return new NodeStatus(
          nodeId,
          address,
          httpUrl,
          zone,
          state,
          replicaCount,
          leaderCount,
          load == null ? null : load.withoutAddedComponents(),
          health == null ? null : health.withoutAddedComponents());
    }
  }

  /** Whether a group can commit. */
  public enum GroupState {
    HEALTHY,
    /** A voter is absent or demoted, or there are fewer than the nodes permit, up to three. */
    UNDER_REPLICATED,
    /** A majority of the voters is absent, or the group cannot elect a leader. */
    UNAVAILABLE,
    UNKNOWN
  }

  /**
   * One Raft group. Cells are listed in the depth-first order of the routing tree.
   *
   * @param groupId the label, for a cell
   * @param hasLoad if false, the counts and rates are unknown
   * @param demotedVoters the part of {@code voters} that is absent, and counts in no quorum
   * @param scanRate the scans per second offered to all replicas
   * @param scanCores the cores that those scans need
   */
  public record GroupStatus(
      long groupId,
      GroupState state,
      boolean hasLoad,
      long pointCount,
      int leafCount,
      @Nullable String leader,
      List<String> voters,
      List<String> demotedVoters,
      List<String> readReplicas,
      double scanRate,
      double scanCores,
      double writeRate) {}

  /**
   * The traffic of the nodes that answer. Rates are per second.
   *
   * @param shedRate the queries that clients offer beyond those that the nodes take
   * @param meanUtilization the nodes' mean {@link NodeLoad#getCapacityUtilization}
   */
  public record Sample(
      long timeMillis,
      double queryRate,
      double writeRate,
      double shedRate,
      double failedRate,
      double meanP50Millis,
      double maxP99Millis,
      double meanUtilization,
      double maxUtilization) {}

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
