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
   */
  record NodeCheckpoint(
      long nodeId,
      @Nullable MapDelta map,
      List<ReplicaRemoval> removals,
      List<DiskPosition> witnessedPositions)
      implements WalRecord {}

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
