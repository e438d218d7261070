package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** The messages that address or change collections. They need {@code FeatureLevel.CLOCK_FREE}. */
public sealed interface CollectionMessage extends ClientMessage {
  /** A read of a collection. A write has its route in its precondition instead. */
  @Added
  record CollectionRequest(int collectionId, long routeVersion, ClientMessage request)
      implements CollectionMessage, RoutedMessage {}

  /**
   * Refuses a request whose route is outdated. No attempt of it has had, or can have, an effect.
   */
  @Added
  record CollectionChanged(CollectionRecord record) implements CollectionMessage {}

  /**
   * Asks an ID shard for a {@link CatalogReply} with its collection's record, which has every
   * acknowledged declaration and every name's departure. It works without the directory.
   */
  @Added
  record RecordRequest(int shardIndex) implements CollectionMessage {}

  /**
   * Asks the directory, through any node, to carry out {@code operation}. The sender repeats it
   * until the reply is done.
   *
   * @param startVersion from the previous reply. The first request has 0, and changes nothing. A
   *     later one changes no name that has changed since, so a late request does no harm.
   */
  @Added
  record CatalogRequest(CatalogOperation operation, long startVersion)
      implements CollectionMessage {}

  /** The records that an operation concerns, and what a first request to them needs. */
  @Added
  record CatalogReply(boolean isDone, long startVersion, List<Fact> facts)
      implements CollectionMessage {}
}
