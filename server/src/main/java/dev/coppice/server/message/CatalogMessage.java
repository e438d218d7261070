package dev.coppice.server.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** How the directory gives a collection's record to its groups. */
public sealed interface CatalogMessage extends NodeMessage {
  /** Gives a node the facts of a new collection, before its groups get their first request. */
  @Added
  record CollectionAnnouncement(List<Fact> facts) implements CatalogMessage {}

  /**
   * Asks a group to commit {@code record}, unless it has that or a later one.
   *
   * @param checksField an ID shard then also checks its payloads against the pending field
   * @param checksFence an ID shard then also checks that it has the fence of the record's import,
   *     and a cell that it is in no rebuild
   */
  @Added
  record RecordUpdate(
      long groupId, CollectionRecord record, boolean checksField, boolean checksFence)
      implements CatalogMessage, LeaderRequest {}

  /**
   * The group has committed the record.
   *
   * @param leafIds of a cell, the leaves whose every present and future owner has the record
   */
  @Added
  record RecordCommitted(long[] leafIds) implements CatalogMessage {}

  /** The ID shard is still checking its payloads. The sender asks again. */
  @Added
  record FieldCheckRunning() implements CatalogMessage {}

  /** The payload of {@code pointId} has a value of another type than the pending field. */
  @Added
  record FieldConflict(long pointId) implements CatalogMessage {}

  /** The ID shard has points or open intents, and so has no fence for the import. */
  @Added
  record FenceConflict() implements CatalogMessage {}

  /** The cell takes part in a rebuild of the routing tree, so an import could not fill it. */
  @Added
  record RebuildConflict() implements CatalogMessage {}
}
