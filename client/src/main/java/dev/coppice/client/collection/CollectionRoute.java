package dev.coppice.client.collection;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.CollectionMessage.CollectionRequest;
import dev.coppice.protocol.message.Message;

/**
 * The collection that one attempt of a request addresses.
 *
 * @param routeVersion see {@link RoutedMessage#routeVersion}
 */
public record CollectionRoute(CollectionRecord record, long routeVersion) {
  public CollectionSpec getSpec() {
    return record.spec();
  }

  public boolean isCosine() {
    return getSpec().metric() == CollectionSpec.Metric.COSINE;
  }

  /** Returns the fields that a filter may name. */
  public Fields getFields() {
    return record.fields().declared();
  }

  /** Returns the message that sends {@code read} to this collection. */
  public Message wrap(ClientMessage read) {
    return record.getId() == CollectionSpec.DEFAULT_ID && routeVersion == 0
        ? read
        : new CollectionRequest(record.getId(), routeVersion, read);
  }
}
