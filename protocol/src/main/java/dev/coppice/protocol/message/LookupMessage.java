package dev.coppice.protocol.message;

import dev.coppice.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads of an ID shard: gets and exports. */
public sealed interface LookupMessage extends ClientMessage {
  /** Reads one point from its ID shard. */
  record GetRequest(long id) implements LookupMessage {}

  /** The vector, or null if the id is absent. */
  record GetReply(float @Nullable [] vector) implements LookupMessage {}

  /** Restarts the timeout of an export cursor, or closes the cursor. */
  enum CursorAction {
    RENEW,
    RELEASE
  }

  /**
   * Reads the next page of an ID shard. {@code cursorId} 0 opens a snapshot of the shard.
   *
   * @param action if not null, it replaces the read, and the reply is an {@link OkReply}
   * @param acceptsPayloads false from a client of 0.6.0, which gets no page that has a payload
   */
  record ExportRequest(
      int shardIndex,
      long cursorId,
      @Added @Nullable CursorAction action,
      @Added boolean acceptsPayloads)
      implements LookupMessage {
    public ExportRequest(int shardIndex, long cursorId, @Nullable CursorAction action) {
      this(shardIndex, cursorId, action, /* acceptsPayloads= */ true);
    }

    public ExportRequest(int shardIndex, long cursorId) {
      this(shardIndex, cursorId, null);
    }
  }

  /**
   * One page. {@code cursorId} is valid on the same node, and is 0 after the last page.
   *
   * @param acceptsAction whether there is a cursor; read only by clients of 0.6.0
   * @param payloads one per id, or none
   */
  record ExportReply(
      long cursorId,
      long[] ids,
      float[] vectors,
      @Added boolean acceptsAction,
      @Added List<byte[]> payloads)
      implements LookupMessage {
    public ExportReply(long cursorId, long[] ids, float[] vectors, List<byte[]> payloads) {
      this(cursorId, ids, vectors, /* acceptsAction= */ cursorId != 0, payloads);
    }
  }
}
