package dev.coppice.server.lookup;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;

/** Runs {@code onReplied} after the reply to {@code request}. */
record ObservedRequest(Request request, Runnable onReplied) implements Request {
  @Override
  public Message getMessage() {
    return request.getMessage();
  }

  @Override
  public int getCollectionId() {
    return request.getCollectionId();
  }

  @Override
  public long getRouteVersion() {
    return request.getRouteVersion();
  }

  @Override
  public Role getRole() {
    return request.getRole();
  }

  @Override
  public boolean isLocal() {
    return request.isLocal();
  }

  @Override
  public void reply(Message reply) {
    request.reply(reply);
    onReplied.run();
  }
}
