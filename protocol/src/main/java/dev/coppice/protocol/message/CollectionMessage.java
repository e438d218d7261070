package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** The messages that address or change collections. */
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
   * @param provenVersion unless 0, the sender cannot tell that its caller has waited beyond this
   *     earlier version. A negative one permits no effect. It counts from {@code
   *     FeatureLevel.VERSIONED_CATALOG} on.
   */
  @Added
  record CatalogRequest(CatalogOperation operation, long startVersion, @Added long provenVersion)
      implements CollectionMessage {
    public CatalogRequest(CatalogOperation operation, long startVersion) {
      this(operation, startVersion, 0);
    }

    /** Returns the last version at which the caller is known to have waited. */
    public long getProvenVersion() {
      return provenVersion == 0 ? startVersion : provenVersion;
    }
  }

  /**
   * The records that an operation concerns, and what a first request to them needs.
   *
   * @param isStale the change has had no effect, and can have one only if its caller shows that it
   *     has waited until {@code startVersion}
   */
  @Added
  record CatalogReply(boolean isDone, long startVersion, List<Fact> facts, @Added boolean isStale)
      implements CollectionMessage {
    public CatalogReply(boolean isDone, long startVersion, List<Fact> facts) {
      this(isDone, startVersion, facts, /* isStale= */ false);
    }

    @Override
    public boolean allowsFragments() {
      return true;
    }
  }
}
