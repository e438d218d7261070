package dev.coppice.server.cell;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.LeafAssignment;
import dev.coppice.geometry.partition.OldRegion;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.schema.Added;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in a cell's log. A command whose precondition fails has no effect. */
public sealed interface CellCommand {
  RecordCodec<CellCommand> CODEC = RecordCodec.of(CellCommand.class);

  default byte[] encode() {
    return CODEC.encode(this);
  }

  /** Applies the changes that lie in owned leaves. */
  record Write(List<Watermark> watermarks, PointChanges changes) implements CellCommand {}

  /**
   * Refines or forwards leaves, or collapses subtrees, if the cell's regions still have {@code
   * epoch}.
   *
   * @param plannedGroups replaces the leaves of the cells that a bulk import expects
   */
  record Reshape(long epoch, List<TreeNode> nodes, List<long[]> plannedGroups)
      implements CellCommand {}

  /**
   * Refines, then starts to hand {@code movedLeafIds} to {@code recipient}. The donor keeps serving
   * them.
   *
   * @param oldRegion required if the cell has leaves in both trees of a rebuild; see {@link
   *     OldRegion}
   */
  record Begin(
      long epoch,
      List<TreeNode> refinements,
      long[] movedLeafIds,
      Placement recipient,
      @Added List<TreeNode> oldRegion)
      implements CellCommand {}

  /**
   * Merges {@code nodes}, which start a rebuild or are none, and replaces the cell's assignments.
   *
   * @param lastImportId a start is refused if the cell's log has the record of a later import
   */
  @Added
  record AssignLeaves(
      long epoch, List<TreeNode> nodes, List<LeafAssignment> assignments, long lastImportId)
      implements CellCommand {}

  /** Ends a rebuild in this cell: the root's successor replaces the old tree. */
  @Added
  record PromoteSuccessor(long epoch) implements CellCommand {}

  /** The donor stops taking writes to the leaves, and still answers their scans. */
  record Freeze(long handoffId) implements CellCommand {}

  /** The donor gives the leaves up, and keeps their points until {@link Finish}. */
  record Seal(long handoffId) implements CellCommand {}

  /** The donor ends a handoff that it has not frozen. */
  record Abort(long handoffId) implements CellCommand {}

  /**
   * The donor drops the points that the recipient has activated, and retires if it has no leaf
   * left.
   */
  record Finish(long handoffId) implements CellCommand {}

  /** Stores a record of the collection, unless the cell has a later one. */
  @Added
  record StoreRecord(CollectionRecord record) implements CellCommand {}

  /** A cell without a handoff starts to copy its rows of the import in {@code record}. */
  @Added
  record BeginFill(CollectionRecord record) implements CellCommand {}

  /**
   * Replaces all points by the entry's attachment, if the cell has not changed since the {@link
   * BeginFill} at {@code beginIndex}. It can only have had some of these rows, from a repair.
   */
  @Added
  record Fill(long importId, long beginIndex, List<Watermark> watermarks) implements CellCommand {}

  /** A cell without leaves, and without a handoff, retires. */
  record Retire() implements CellCommand {}

  /** The recipient starts to stage the points of an attempt. */
  record Stage(HandoffAttempt attempt) implements CellCommand {}

  /** The recipient stages the next chunk. */
  record StageChunk(HandoffAttempt attempt, int chunkIndex, PointChanges changes)
      implements CellCommand {}

  /**
   * The recipient takes ownership of the staged points and their leaves.
   *
   * @param isReadOnly the donor may still answer scans of the leaves, so they take no write until
   *     {@link Discard}
   */
  record Activate(
      HandoffAttempt attempt,
      int chunkCount,
      LeafTransfer transfer,
      @Nullable DepartureHistory departures,
      boolean isReadOnly)
      implements CellCommand {}

  /**
   * The recipient ends a handoff whose leaves the donor has kept or given up permanently. It drops
   * the points that are still staged, and starts to take writes to the activated leaves.
   */
  record Discard(HandoffAttempt attempt) implements CellCommand {}
}
