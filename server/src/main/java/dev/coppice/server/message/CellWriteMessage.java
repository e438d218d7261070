package dev.coppice.server.message;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.state.LogPosition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes that an ID shard's leader sends to a cell's leader. */
public sealed interface CellWriteMessage extends NodeMessage {
  /**
   * Succeeds if the group has a leader with a majority.
   *
   * @param requestsCellWriteReply a cell answers with its read-only leaves, in place of an {@code
   *     OkReply}
   */
  record QuorumProbe(long groupId, @Added boolean requestsCellWriteReply)
      implements CellWriteMessage, LeaderRequest {
    public QuorumProbe(long groupId) {
      this(groupId, false);
    }
  }

  /**
   * Applies the changes whose leaves the cell owns. It is safe to repeat.
   *
   * @param recoveryVersion that of the sender's {@link Fact.Recovery}
   * @param removalIntentVersions for each removal the version of its intent, by which a watermark
   *     fences it; empty for the removals by which a repair resolves a conflict
   */
  record CellWrite(
      long groupId,
      List<Watermark> watermarks,
      PointChanges changes,
      long recoveryVersion,
      @Added long[] removalIntentVersions)
      implements CellWriteMessage, LeaderRequest {
    public CellWrite(
        long groupId, List<Watermark> watermarks, PointChanges changes, long recoveryVersion) {
      this(groupId, watermarks, changes, recoveryVersion, new long[0]);
    }
  }

  /**
   * The changes of all leaves except {@code unownedLeafIds} are durable and visible.
   *
   * @param fencedIds the ids whose changes were all ignored, because a watermark has their intent
   *     as completed
   * @param readOnlyLeafIds all leaves to which a handoff of the cell forbids writes, sorted
   * @param refusesUpserts no majority of the cell has the disk space for new upserts
   * @param relayNodeIds the nodes through which a hot cell wants small calls, as {@link
   *     MergeableCall}s
   * @param commit a committed entry at or after that of the changes; null from 0.7.0
   */
  record CellWriteReply(
      long[] unownedLeafIds,
      @Added long[] fencedIds,
      @Added long[] readOnlyLeafIds,
      @Added boolean refusesUpserts,
      @Added long[] relayNodeIds,
      @Added @Nullable LogPosition commit)
      implements CellWriteMessage {}

  /**
   * Asks a relay to pass a call to the cell's leader, together with those of other nodes.
   *
   * @param write null for a {@link QuorumProbe}
   */
  @Added
  record MergeableCall(long label, @Nullable CellWrite write) implements CellWriteMessage {}

  /**
   * The calls that a relay has received in one tick; at least one. It is safe to repeat.
   *
   * @param hasProbe one {@link QuorumProbe} follows the writes
   */
  @Added
  record CellWriteBatch(long groupId, List<CellWrite> writes, boolean hasProbe)
      implements CellWriteMessage, LeaderRequest {}

  /** Has a result for each call of the batch, in the same order. */
  @Added
  record CellWriteBatchReply(List<CellWriteResult> results) implements CellWriteMessage {}

  /** The reply to one call of a batch. Exactly one component is not null. */
  record CellWriteResult(@Nullable CellWriteReply applied, @Nullable ErrorReply error) {
    public Message getReply() {
      return applied != null ? applied : Objects.requireNonNull(error);
    }
  }
}
