package dev.coppice.protocol.message;

import dev.coppice.protocol.codec.Added;
import org.jspecify.annotations.Nullable;

/** Upserts and deletes, and their replies. */
public sealed interface WriteMessage extends ClientMessage {
  /**
   * Upserts distinct ids of one ID shard, or deletes them if {@code vectors} is empty.
   *
   * @param minOpenSequence the client will never again wait for a lower sequence
   * @param fence null from release 0.5.0, whose writes are ordered only within their client
   */
  record WriteRequest(
      int shardIndex,
      String clientId,
      long sequence,
      long minOpenSequence,
      long[] ids,
      float[] vectors,
      int timeoutMillis,
      @Added @Nullable WriteFence fence)
      implements WriteMessage {
    public WriteRequest(
        int shardIndex,
        String clientId,
        long sequence,
        long minOpenSequence,
        long[] ids,
        float[] vectors,
        int timeoutMillis) {
      this(shardIndex, clientId, sequence, minOpenSequence, ids, vectors, timeoutMillis, null);
    }
  }

  /** Asks the receiver to pass {@code write} to a node that the client cannot reach. */
  record RelayedWrite(long nodeId, WriteRequest write) implements WriteMessage {}

  /**
   * The outcome of a write. Ids in neither array are acknowledged.
   *
   * @param isStale some ids are refused because of the request's fence; one with {@code token} may
   *     admit them
   * @param isDeferred the refused and unknown ids still wait, and the client should ask again
   * @param isConflict some ids are refused because they have a vector that the fence protects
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

  /** Asks for a {@link ClockReply}, which gives the age of an earlier one. */
  record ClockRequest() implements WriteMessage {}

  /** A reading of a node's monotonic clock. {@code clockId} changes when the node restarts. */
  record ClockReply(@Added long nodeId, @Added long clockId, @Added long nanos)
      implements WriteMessage {}
}
