package dev.coppice.server.loop;

import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import java.util.function.Consumer;

/** An inbound connection as the loop that handles one of its requests sees it. */
record ForwardedConnection(Connection socket, Consumer<Envelope> sender) implements Connection {
  @Override
  public void send(Envelope envelope) {
    sender.accept(envelope);
  }

  @Override
  public Role getRole() {
    return socket.getRole();
  }

  @Override
  public String toString() {
    return socket.toString();
  }
}
