package dev.coppice.protocol.message;

/**
 * A request, together with the collection that its sender has resolved a name to. A node answers it
 * with {@link CollectionMessage.CollectionChanged} if a name has left that collection since.
 */
public interface RoutedMessage extends Message {
  int collectionId();

  /** The version of the sender's record of the collection; 0 if it has not used a name. */
  long routeVersion();

  Message request();

  /** Returns the request inside {@code message}, or else {@code message}. */
  static Message unwrap(Message message) {
    return message instanceof RoutedMessage routed ? routed.request() : message;
  }
}
