package dev.coppice.protocol.message;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.codec.Added;
import org.jspecify.annotations.Nullable;

/** Upserts and deletes, and their replies. */
public sealed interface WriteMessage extends ClientMessage {
  /**
   * Upserts distinct ids of one ID shard, or deletes them if {@code vectors} is empty.
   *
   * @param minOpenSequence the client will never again wait for a lower sequence
   * @param precondition null only from a release before 0.6.0, whose writes are refused
   */
  record WriteRequest(
      int shardIndex,
      String clientId,
      long sequence,
      long minOpenSequence,
      long[] ids,
      float[] vectors,
      int timeoutMillis,
      @Added @Nullable WritePrecondition precondition)
      implements WriteMessage {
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

    /** Returns the precondition of a request that the node has validated. */
    public WritePrecondition requirePrecondition() {
      return requireNonNull(precondition);
    }
  }

  /** Asks the receiver to pass {@code write} to a node that the client cannot reach. */
  record RelayedWrite(long nodeId, WriteRequest write) implements WriteMessage {}

  /**
   * The outcome of a write. Ids in neither array are acknowledged.
   *
   * @param isStale some ids are refused because of the request's token; a retry with {@code token}
   *     may admit them
   * @param isDeferred the refused and unknown ids still wait, and the client should ask again
   * @param isConflict some ids are refused because they have a vector that the precondition
   *     protects
   */
  record WriteReply(
      long[] refusedIds,
      long[] unknownIds,
      String reason,
      @Added @Nullable WriteToken token,
      @Added boolean isStale,
      @Added boolean isDeferred,
      @Added boolean isConflict)
      implements WriteMessage {
    public WriteReply(long[] refusedIds, long[] unknownIds, String reason) {
      this(refusedIds, unknownIds, reason, null, false, false, false);
    }
  }

  /** Asks for a {@link ClockReply}. Only a gateway of release 0.6.0 sends it. */
  record ClockRequest() implements WriteMessage {}

  /**
   * The current {@link HttpToken} of a node, from which the gateway computes an earlier one's age.
   */
  record ClockReply(@Added long nodeId, @Added long runId, @Added long counter)
      implements WriteMessage {}
}
