package dev.coppice.server.idshard;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.schema.Added;
import dev.coppice.server.message.RecoveryCall.Refill;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one kind of entry in an ID shard's log. The leader has one in flight at a time and builds it
 * from the applied state, so every decision in it holds when it is applied.
 *
 * @param elapsedMillis monotonic time since the leader's previous batch, which ages the sessions
 * @param completedVersions intents that the cells have applied; they close before any new one opens
 * @param refill the only content of an entry of a repair, apart from {@code record}
 * @param record of the collection; it holds for the writes of later batches
 * @param importStep the only content of an entry of an import, which is proposed beside the batches
 * @param sessionCountBound if not 0, the leader has expired sessions for lack of memory, and kept
 *     fewer than this; 0 below feature level 5
 */
public record ShardBatch(
    long elapsedMillis,
    long[] completedVersions,
    List<AcceptedWrite> writes,
    @Nullable Refill refill,
    @Added @Nullable CollectionRecord record,
    @Added @Nullable ImportStep importStep,
    @Added int sessionCountBound) {
  public ShardBatch(
      long elapsedMillis,
      long[] completedVersions,
      List<AcceptedWrite> writes,
      @Nullable Refill refill,
      @Nullable CollectionRecord record) {
    this(
        elapsedMillis, completedVersions, writes, refill, record, null, /* sessionCountBound= */ 0);
  }

  public ShardBatch(long elapsedMillis, long[] completedVersions, List<AcceptedWrite> writes) {
    this(elapsedMillis, completedVersions, writes, null, null);
  }

  public static final RecordCodec<ShardBatch> CODEC = RecordCodec.of(ShardBatch.class);

  /**
   * The part of a request that is accepted. {@code vectors} is empty for a delete.
   *
   * @param refusedIds the rest as {@link RefusedRows}, which a later batch or a retry of the
   *     request may still accept
   * @param contentHash the hash of the whole request; 0 in a log of release 0.5.0 or earlier
   * @param isSequenceWithoutToken ignored; only a log of release 0.6.0 sets it
   * @param payloads one per id, or none
   * @param absentRows a bitmap of the rows whose ids the leader has found absent, which saves each
   *     replica the lookup; empty in a log of release 0.6.0
   * @param startMillis that of the request's first attempt; 0 in a log of release 0.6.0
   * @param aliasHash that of the request's precondition; 0 below feature level 5
   */
  public record AcceptedWrite(
      String clientId,
      long sequence,
      long minOpenSequence,
      long[] ids,
      float[] vectors,
      long[] refusedIds,
      @Added long contentHash,
      @Added boolean isSequenceWithoutToken,
      @Added List<byte[]> payloads,
      @Added long[] absentRows,
      @Added long startMillis,
      @Added int aliasHash) {
    boolean isAbsent(int row) {
      return row / Long.SIZE < absentRows.length && (absentRows[row / Long.SIZE] & 1L << row) != 0;
    }

    byte[] getPayload(int row) {
      return payloads.isEmpty() ? Row.NO_PAYLOAD : payloads.get(row);
    }
  }
}
