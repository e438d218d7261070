package dev.coppice.server.message;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a {@link RecoveryCall}. */
public sealed interface RecoveryResult {
  /** The call has taken effect on {@code nodeId}. */
  record Applied(long nodeId) implements RecoveryResult {}

  /** The reply to {@link RecoveryCall.InspectNode}. */
  record NodeInspection(
      NodeRecord node,
      MapDelta map,
      List<ReplicaState> replicas,
      @Added boolean hasMembershipLease,
      @Added List<ClusterHistory> pendingHistories)
      implements RecoveryResult {}

  /**
   * A replica.
   *
   * @param appliedIndex 0 if it has not received its group's state
   * @param isWaiting a majority would elect it, but the restart rule needs more voters
   * @param latestPlacement that of the last configuration in its log, which may be uncommitted
   * @param committedPlacement that of its last committed configuration; null unless the replica has
   *     recovered since its start and is not halted
   * @param awaitsDemotedVoters it has a quorum, and waits only to rule out its eviction
   * @param lastIndex the end of its log
   * @param unappliedRecords those in the entries of the directory whose commit it has not seen
   */
  record ReplicaState(
      long groupId,
      long appliedIndex,
      boolean isHalted,
      boolean isWaiting,
      @Added @Nullable Placement latestPlacement,
      @Added @Nullable Placement committedPlacement,
      @Added boolean awaitsDemotedVoters,
      @Added long term,
      @Added long lastIndex,
      @Added List<CollectionRecord> unappliedRecords) {}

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

  /** The reply to a read that has met a row which fails its checksum. */
  @Added
  record DamagedRow(String reason) implements RecoveryResult {}

  /** The reply to {@link RecoveryCall.ListSurvivors}. */
  @Added
  record SurvivorList(List<Survivor> survivors) implements RecoveryResult {}

  /**
   * A halted replica, and the end of its log.
   *
   * @param hasAllRows it is of an ID shard, and not of one that a repair has yet to fill
   */
  record Survivor(long groupId, long memberId, long lastTerm, long lastIndex, boolean hasAllRows) {}

  /**
   * The reply to {@link RecoveryCall.InspectSurvivor} for a cell.
   *
   * @param regions the leaves whose rows the replica has, and up to which watermarks
   * @param unappliedChanges those of the entries whose commit the replica has not seen
   */
  @Added
  record CellSurvivor(List<LeafTransfer> regions, PointChanges unappliedChanges, boolean hasHandoff)
      implements RecoveryResult {}

  /**
   * The reply to {@link RecoveryCall.InspectSurvivor} for an ID shard.
   *
   * @param openWrites oldest first
   */
  @Added
  record ShardSurvivor(Watermark watermark, List<OpenWrite> openWrites) implements RecoveryResult {}

  /**
   * A write whose completion a halted ID shard has not seen. A null row means that the id is
   * absent.
   *
   * @param isCommitted the replica has seen the commit of the write's entry
   */
  record OpenWrite(
      long id, long version, @Nullable Row oldRow, @Nullable Row newRow, boolean isCommitted) {}

  /**
   * The reply to {@link RecoveryCall.FindRows}. The other components are those of an available
   * cell.
   *
   * @param rows the highest version of each id in each store
   * @param omittedIdCount so many of the last ids were not looked up, because the payloads of
   *     {@code rows} fill the reply
   */
  @Added
  record FoundRows(
      List<Row> rows, List<Watermark> watermarks, long[] leafIds, @Added int omittedIdCount)
      implements RecoveryResult {}

  /**
   * The ids that a cell has deleted, each with the version of its removed row, oldest first.
   *
   * @param isComplete the cell has applied no earlier delete
   */
  @Added
  record Tombstones(long[] ids, long[] versions, boolean isComplete) implements RecoveryResult {}

  /** The stored rows that kept insertions of a {@link RecoveryCall.Refill} from applying. */
  record RefillConflicts(List<Row> storedRows) implements RecoveryResult {}
}
