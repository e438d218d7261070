package dev.coppice.server.persistence;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.message.ClientMessage.MapDelta;
import dev.coppice.raft.Entry;
import dev.coppice.raft.HardState;
import dev.coppice.raft.PersistentState;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.NodeMessage.DiskPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of one WAL record. A checkpoint supersedes all earlier records of its subject. */
public sealed interface WalRecord {
  /**
   * The state of the node apart from its replicas.
   *
   * @param map null until the node has joined a cluster
   * @param bootMarker null in version 1 of the WAL
   * @param pendingCheck null once the run has passed its rollback check
   */
  record NodeCheckpoint(
      long nodeId,
      @Nullable MapDelta map,
      List<ReplicaRemoval> removals,
      List<DiskPosition> witnessedPositions,
      @Nullable BootMarker bootMarker,
      @Nullable PendingCheck pendingCheck)
      implements WalRecord {}

  /**
   * What the rollback check needs to know of the disk. It survives restarts until the check passes,
   * because each run appends to the WAL and creates a new marker.
   *
   * @param bootSequence the end of the WAL before the first run that did not pass
   * @param isCopy whether the files may not be the ones that the node last wrote
   */
  record PendingCheck(long bootSequence, boolean isCopy) {}

  /** Facts that changed the map. They are also the forwarding stubs of cells that left the node. */
  record MapChange(List<Fact> facts) implements WalRecord {}

  /** Positions that peers have announced. */
  record WitnessChange(List<DiskPosition> positions) implements WalRecord {}

  /** The whole state of one replica. */
  record ReplicaCheckpoint(long groupId, long memberId, PersistentState raft, MachineImage image)
      implements WalRecord {}

  /** A change to a replica's hard state and log. */
  record ReplicaAppend(long groupId, HardState hardState, List<Entry> entries)
      implements WalRecord {}

  /**
   * The node has forgotten {@code memberId} and must never act as it, or an earlier member, again.
   */
  record ReplicaRemoval(long groupId, long memberId) implements WalRecord {}
}
