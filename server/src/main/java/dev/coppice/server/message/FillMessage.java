package dev.coppice.server.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/** How the cells copy the rows of an import from the ID shards. */
public sealed interface FillMessage extends NodeMessage {
  /** Asks a cell to get its rows. Once it has them, it replies with {@code RecordCommitted}. */
  @Added
  record FillRequest(long groupId, CollectionRecord record) implements FillMessage, LeaderRequest {}

  /** The cell lacks its rows. {@code lastFailure} is empty unless an attempt has failed. */
  @Added
  record FillRunning(String lastFailure) implements FillMessage {}

  /**
   * The leaves of a cell, and the versions of their ancestors that it knows. In a tree that has
   * those leaves and no earlier version, they have the same regions as in the cell.
   */
  record FillRegion(long[] leafIds, long[] ancestorIds, long[] ancestorVersions) {}

  /**
   * Asks an ID shard for its next rows in {@code region}.
   *
   * @param indexId that of the previous page. If the shard has another, it starts again.
   */
  @Added
  record FillPull(long groupId, long importId, FillRegion region, long indexId, long position)
      implements FillMessage, LeaderRequest {}

  /**
   * Rows of an ID shard; none while it is still routing them.
   *
   * @param watermark present in the last page
   */
  @Added
  record FillPage(
      PointRows rows,
      long[] versions,
      long indexId,
      long nextPosition,
      @Nullable Watermark watermark)
      implements FillMessage {}
}
