package dev.coppice.server.message;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.ClientMessage.MapDelta;
import java.util.List;

/** The reply to a {@link RecoveryCall}. */
public sealed interface RecoveryResult {
  /** The call has taken effect on {@code nodeId}. */
  record Applied(long nodeId) implements RecoveryResult {}

  /** The reply to {@link RecoveryCall.InspectNode}. */
  record NodeInspection(NodeRecord node, MapDelta map, List<ReplicaState> replicas)
      implements RecoveryResult {}

  /**
   * A replica.
   *
   * @param appliedIndex 0 if it has not received its group's state
   * @param isWaiting a majority would elect it, but the restart rule needs more voters
   */
  record ReplicaState(long groupId, long appliedIndex, boolean isHalted, boolean isWaiting) {}

  /**
   * The reply to {@link RecoveryCall.InspectCell}.
   *
   * @param isBusy the cell takes part in a handoff
   */
  record CellInspection(boolean isBusy, long[] leafIds, MapDelta map) implements RecoveryResult {}

  /**
   * A page of rows, which may be empty. The first page also has the other state of the snapshot.
   *
   * @param cursorId 0 in the last page
   * @param openMoves the open intents of an ID shard that move a point out of the selected leaves
   */
  record RowPage(
      long cursorId,
      List<PointChanges.Insertion> rows,
      List<Watermark> watermarks,
      List<Row> openMoves)
      implements RecoveryResult {}

  /** The stored rows that kept insertions of a {@link RecoveryCall.Refill} from applying. */
  record RefillConflicts(List<Row> storedRows) implements RecoveryResult {}
}
