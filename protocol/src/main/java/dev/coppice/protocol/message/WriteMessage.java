package dev.coppice.protocol.message;

import static java.util.Objects.requireNonNull;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Upserts and deletes, and their replies. */
public sealed interface WriteMessage extends ClientMessage {
  /**
   * Upserts distinct ids of one ID shard, or deletes them if {@code vectors} and {@code payloads}
   * are empty. With only payloads, it merges them into those of the stored points.
   *
   * @param minOpenSequence the client will never again wait for a lower sequence
   * @param precondition null only from a release before 0.6.0, whose writes are refused
   * @param payloads normalized; one per id, or none
   * @param deleteCondition if not null, only the points that match it at acceptance are deleted
   */
  record WriteRequest(
      int shardIndex,
      String clientId,
      long sequence,
      long minOpenSequence,
      long[] ids,
      float[] vectors,
      int timeoutMillis,
      @Added @Nullable WritePrecondition precondition,
      @Added List<byte[]> payloads,
      @Added @Nullable Condition deleteCondition)
      implements WriteMessage, Extensible {
    /** Creates an upsert without payloads, or a delete. */
    public WriteRequest(
        int shardIndex,
        String clientId,
        long sequence,
        long minOpenSequence,
        long[] ids,
        float[] vectors,
        int timeoutMillis,
        @Nullable WritePrecondition precondition) {
      this(
          shardIndex,
          clientId,
          sequence,
          minOpenSequence,
          ids,
          vectors,
          timeoutMillis,
          precondition,
          List.of(),
          null);
    }

    /** Creates a request without a token, which is stale if its ids may ever have been written. */
    public WriteRequest(
        int shardIndex,
        String clientId,
        long sequence,
        long minOpenSequence,
        long[] ids,
        float[] vectors,
        int timeoutMillis) {
      this(
          shardIndex,
          clientId,
          sequence,
          minOpenSequence,
          ids,
          vectors,
          timeoutMillis,
          WritePrecondition.create(WriteToken.NONE));
    }

    /** Creates a request that changes nothing, and whose reply has the shard's current token. */
    public static WriteRequest createTokenRequest(
        CollectionSpec collection,
        int shardIndex,
        String clientId,
        long sequence,
        int timeoutMillis) {
      long[] ids =
          LongStream.iterate(0, id -> id + 1)
              .filter(id -> collection.findShardIndex(id) == shardIndex)
              .limit(1)
              .toArray();
      return new WriteRequest(
          shardIndex,
          clientId,
          sequence,
          sequence,
          ids,
          new float[0],
          timeoutMillis,
          WritePrecondition.create(WriteToken.NONE).withSkippedIds(ids));
    }

    public WriteRequest withTimeoutMillis(int newTimeoutMillis) {
      return new WriteRequest(
          shardIndex,
          clientId,
          sequence,
          minOpenSequence,
          ids,
          vectors,
          newTimeoutMillis,
          precondition,
          payloads,
          deleteCondition);
    }

    public boolean isDelete() {
      return vectors.length == 0 && payloads.isEmpty();
    }

    public boolean isPayloadUpdate() {
      return vectors.length == 0 && !payloads.isEmpty();
    }

    /** Returns whether the effect of a row depends on the stored point. */
    public boolean isConditional() {
      return isPayloadUpdate() || deleteCondition != null;
    }

    @Override
    public boolean isExtended() {
      return !payloads.isEmpty() || deleteCondition != null;
    }

    public byte[] getPayload(int row) {
      return payloads.isEmpty() ? Payloads.NONE : payloads.get(row);
    }

    /** Returns the precondition of a request that the node has validated. */
    public WritePrecondition requirePrecondition() {
      return requireNonNull(precondition);
    }
  }

  /** Asks the receiver to pass {@code write} to a node that the client cannot reach. */
  record RelayedWrite(long nodeId, WriteRequest write) implements WriteMessage, Extensible {
    @Override
    public boolean isExtended() {
      return write.isExtended();
    }
  }

  /**
   * The outcome of a write. Ids in neither array are acknowledged.
   *
   * @param isStale some ids are refused because of the request's token; a retry with {@code token}
   *     may accept them
   * @param isDeferred the refused and unknown ids still wait, and the client should ask again
   * @param isConflict some ids are refused because they have a vector that the precondition
   *     protects, or because their merged payload is too large
   * @param unmatchedIds the ids that a conditional request has finally left alone
   */
  record WriteReply(
      long[] refusedIds,
      long[] unknownIds,
      String reason,
      @Added @Nullable WriteToken token,
      @Added boolean isStale,
      @Added boolean isDeferred,
      @Added boolean isConflict,
      @Added long[] unmatchedIds)
      implements WriteMessage {
    public WriteReply(long[] refusedIds, long[] unknownIds, String reason) {
      this(refusedIds, unknownIds, reason, null, false, false, false);
    }

    public WriteReply(
        long[] refusedIds,
        long[] unknownIds,
        String reason,
        @Nullable WriteToken token,
        boolean isStale,
        boolean isDeferred,
        boolean isConflict) {
      this(refusedIds, unknownIds, reason, token, isStale, isDeferred, isConflict, new long[0]);
    }
  }

  /** Asks for a {@link ClockReply}. No supported release sends it. */
  record ClockRequest() implements WriteMessage {}

  /**
   * The current {@link HttpToken} of a node, from which the gateway computes an earlier one's age.
   */
  record ClockReply(@Added long nodeId, @Added long runId, @Added long counter)
      implements WriteMessage {}
}
