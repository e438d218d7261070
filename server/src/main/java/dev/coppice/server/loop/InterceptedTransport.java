package dev.coppice.server.loop;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Transport;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The transport of one loop. Replies go to its listener, but the requests that it reads go to a
 * router, and the listener gets those that are routed to this loop.
 */
final class InterceptedTransport implements Transport, Transport.Listener {
  private final Transport sockets;
  private final BiConsumer<Connection, Envelope> router;
  private final LongSupplier inputDelayNanos;
  private @Nullable Listener listener;

  InterceptedTransport(
      Transport sockets, BiConsumer<Connection, Envelope> router, LongSupplier inputDelayNanos) {
    this.sockets = sockets;
    this.router = router;
    this.inputDelayNanos = inputDelayNanos;
  }

  /** Passes {@code envelope} to the listener, or drops it if there is none yet. */
  void deliver(Connection connection, Envelope envelope) {
    if (listener != null) {
      listener.onEnvelope(connection, envelope);
    }
  }

  @Override
  public void onEnvelope(Connection connection, Envelope envelope) {
    if (envelope.isReply()) {
      deliver(connection, envelope);
    } else {
      router.accept(connection, envelope);
    }
  }

  @Override
  public void onReplyProgress(Connection connection) {
    if (listener != null) {
      listener.onReplyProgress(connection);
    }
  }

  @Override
  public void onRequestProgress(Connection connection, Envelope ping) {
    router.accept(connection, ping);
  }

  @Override
  public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {
    if (listener != null) {
      listener.onDisconnect(connection, rejection);
    }
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
    sockets.setListener(this);
  }

  @Override
  public long getInputDelayNanos() {
    return inputDelayNanos.getAsLong();
  }

  @Override
  public long getLastTurnNanos() {
    return sockets.getLastTurnNanos();
  }

  @Override
  public Connection getConnection(String address) {
    return sockets.getConnection(address);
  }
}
