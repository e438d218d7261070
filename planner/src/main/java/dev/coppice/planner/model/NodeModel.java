package dev.coppice.planner.model;

import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one node. Times are on the clock of {@link ClusterModel}. */
public final class NodeModel {
  public final long id;

  /** The position in {@link ClusterModel#nodes}, which never changes. */
  public final int index;

  public String address = "an unknown node";
  public int zoneIndex;
  public int machineIndex;
  public NodeState state = NodeState.DOWN;
  @Nullable NodeLoad load;
  public long lastReportNanos = ClusterModel.NEVER;
  public boolean hasCompleteReport;

  /** The time of the first report after a gap. Its replicas get time to recover from then. */
  public long reportingSinceNanos;

  /** Whether the node has reported to this planner, and the directory has it as up or draining. */
  public boolean isLive;

  /** Whether the node's last report says that its disk stores no writes. */
  public boolean isDiskStalled;

  /** Whether the node's last report says that it is slow or cold. */
  public boolean isAvoided;

  /** Whether the node's last report says that it holds a stop permit. */
  public boolean isStopping;

  /** The last round in which the node was {@linkplain #isWritable writable}. */
  public long lastLiveNanos;

  /** Until this time the node is a destination of last resort, because it has just failed. */
  public long suspectUntilNanos = ClusterModel.NEVER;

  /** Whether the node is a directory voter that holds nothing else. */
  public boolean isDedicatedToDirectory;

  // Totals for the current round. They count operations in flight as complete.
  final List<GroupModel> votedGroups = new ArrayList<>();
  public final Set<GroupModel> cachedCells = new LinkedHashSet<>();
  public double cellWeight;
  public int shardCount;
  public int cellLeaderCount;
  int shardLeaderCount;

  /** The node's even share of the smoothed demand of the cells that it is a voter of. */
  public double steadyCores;

  /** The cores that the scans and writes offered to the node need, by its last reports. */
  public double offeredCores;

  /** {@link #offeredCores} once callers use the caches that this round has examined. */
  public double plannedCores;

  public final ConditionTimer overloadTimer = new ConditionTimer();

  /** Whether the load has exceeded the limit, and has stayed near or above it since. */
  public boolean isOverloadLasting;

  public boolean isOverloadSustained;

  final Map<Priority, Double> inboundCopyCounts = new EnumMap<>(Priority.class);

  private final Long2ObjectMap<ReplicaModel> replicasByGroupId = new Long2ObjectOpenHashMap<>();

  public NodeModel(long id, int index, long nowNanos) {
    this.id = id;
    this.index = index;
    lastLiveNanos = nowNanos;
  }

  public double getCores() {
    return load == null ? 1 : load.capacityCores();
  }

  /** Returns the memory that further caches may take. It is negative if cached cells have grown. */
  public long getFreeCacheBytes() {
    return (load == null ? 0 : load.maxCacheBytes())
        - cachedCells.stream().mapToLong(cell -> cell.byteCount).sum();
  }

  /** Returns whether the node's replicas can store new entries. */
  public boolean isWritable() {
    return isLive && !isDiskStalled;
  }

  /** Returns whether the node may receive new replicas. */
  public boolean isEligible() {
    return isWritable() && state == NodeState.UP && !isDedicatedToDirectory && !isStopping;
  }

  /** Returns whether one of the node's groups has no leader, although all its voters are live. */
  public boolean hasElectingGroup() {
    return votedGroups.stream()
        .anyMatch(
            group ->
                group.leader == null
                    && group.isIdle()
                    && group.members.voters().stream().allMatch(voter -> voter.node.isLive));
  }

  public int getLeaderCount(GroupModel groupOfKind) {
    return groupOfKind.isCell() ? cellLeaderCount : shardLeaderCount;
  }

  public ReplicaModel getOrCreateReplica(long groupId) {
    ReplicaModel replica = replicasByGroupId.get(groupId);
    if (replica == null) {
      replica = new ReplicaModel(this);
      replicasByGroupId.put(groupId, replica);
    }
    return replica;
  }

  /** Forgets all replica reports, and the replicas that no group included in {@code round}. */
  void clearReplicaReports(long round) {
    replicasByGroupId.values().removeIf(replica -> replica.lastMemberRound < round);
    replicasByGroupId.values().forEach(replica -> replica.report = null);
  }

  void resetTotals() {
    votedGroups.clear();
    cachedCells.clear();
    cellWeight = 0;
    shardCount = 0;
    cellLeaderCount = 0;
    shardLeaderCount = 0;
    steadyCores = 0;
    offeredCores = 0;
  }
}
