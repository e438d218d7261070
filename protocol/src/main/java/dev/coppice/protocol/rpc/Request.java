package dev.coppice.protocol.rpc;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.runtime.Role;

/** A received request or one-way message, and the means to answer it. */
public interface Request {
  Message getMessage();

  /** Returns the collection that a search, or a read of an id, addresses. */
  default int getCollectionId() {
    return CollectionSpec.DEFAULT_ID;
  }

  /** See {@link RoutedMessage#routeVersion}. */
  default long getRouteVersion() {
    return 0;
  }

  /** Returns the message that passes {@code read} to another node with this request's route. */
  default Message addRoute(ClientMessage read) {
    return getCollectionId() == CollectionSpec.DEFAULT_ID && getRouteVersion() == 0
        ? read
        : new CollectionRequest(getCollectionId(), getRouteVersion(), read);
  }

  Role getRole();

  /** Returns whether the request came from this process. */
  boolean isLocal();

  /** Sends the reply. Call it at most once; it does nothing for a one-way message. */
  void reply(Message reply);

  default void replyError(ErrorCode code, String message) {
    reply(new ErrorReply(code, message));
  }
}
