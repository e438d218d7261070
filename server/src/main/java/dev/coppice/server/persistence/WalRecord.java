package dev.coppice.server.persistence;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.message.MachineImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of one WAL record. A checkpoint supersedes all earlier records of its subject. */
public sealed interface WalRecord {
  /**
   * The state of the node apart from its replicas.
   *
   * @param map the first page of the map; null until the node has joined a cluster
   * @param witnessedPositions unused since 0.4.0, as are the two components after it
   * @param pendingHistories see {@link HistoryChange}
   */
  record NodeCheckpoint(
      long nodeId,
      @Nullable MapDelta map,
      List<ReplicaRemoval> removals,
      List<DiskPosition> witnessedPositions,
      @Nullable BootMarker bootMarker,
      @Nullable PendingCheck pendingCheck,
      @Added List<ClusterHistory> pendingHistories)
      implements WalRecord {}

  /**
   * The history of the node's map from now on.
   *
   * @param pendingHistories the descendants that the node switches to once it meets one
   */
  @Added
  record HistoryChange(ClusterHistory history, List<ClusterHistory> pendingHistories)
      implements WalRecord {}

  /** Only decoded, from the logs of 0.3.0 and earlier. */
  record DiskPosition(long nodeId, long bootId, long bootSequence, long durableSequence) {}

  /** Only decoded, from the logs of 0.3.0. */
  record BootMarker(long bootId, long changedNanos) {}

  /** Only decoded, from the logs of 0.3.0. */
  record PendingCheck(long bootSequence, boolean isCopy) {}

  /** A further page of the map whose first page is in the preceding {@link NodeCheckpoint}. */
  record MapPart(MapDelta delta) implements WalRecord {}

  /** Facts that changed the map. They are also the forwarding stubs of cells that left the node. */
  record MapChange(List<Fact> facts) implements WalRecord {}

  /** Only decoded, from the logs of 0.3.0 and earlier. */
  record WitnessChange(List<DiskPosition> positions) implements WalRecord {}

  /**
   * The whole state of one replica.
   *
   * @param attachmentIds those of the last stores of {@code image}, which are not the state
   *     machine's
   */
  record ReplicaCheckpoint(
      long groupId,
      long memberId,
      PersistentState raft,
      MachineImage image,
      @Added long[] attachmentIds)
      implements WalRecord {
    public ReplicaCheckpoint(
        long groupId, long memberId, PersistentState raft, MachineImage image) {
      this(groupId, memberId, raft, image, new long[0]);
    }
  }

  /** A change to a replica's hard state and log. */
  record ReplicaAppend(long groupId, HardState hardState, List<Entry> entries)
      implements WalRecord {}

  /**
   * The node has forgotten {@code memberId} and must never act as it, or an earlier member, again.
   */
  record ReplicaRemoval(long groupId, long memberId) implements WalRecord {}
}
