package dev.coppice.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.InputPacer;
import dev.coppice.protocol.runtime.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only credentials tell clients from nodes, so the transport's rotation is tested here. */
class ClientRotationTest implements Transport.Listener {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));
  private static final Envelope REQUEST = new Envelope(1, false, 0, 0, new OkReply());
  private static final int CLIENT_COUNT = 4 * InputPacer.READ_COUNT_PER_TURN;

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private NettyTransport server;
  private long maxDelayNanos;

  @Test
  void answersEveryClientWhenMoreSendThanOneTurnReads(@TempDir Path directory) throws Exception {
    Credentials.create(directory, List.of());
    var clientSecurity =
        TransportSecurity.forClient(
            directory.resolve("ca.pem"), Files.readString(directory.resolve("read-only.token")));
    try (var loop = new EventLoop("test", events::add)) {
      server = new NettyTransport(loop, CODEC, TransportSecurity.forNode(directory));
      server.setListener(this);
      String address = server.listen("127.0.0.1:0");
      List<NettyTransport> clients =
          Stream.generate(() -> new NettyTransport(loop, CODEC, clientSecurity))
              .limit(CLIENT_COUNT)
              .toList();
      clients.forEach(client -> client.setListener(this));

      for (int round = 0; round < 5; round++) {
        loop.execute(() -> clients.forEach(client -> client.getConnection(address).send(REQUEST)));
        for (int index = 0; index < CLIENT_COUNT; index++) {
          assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo(new OkReply());
        }
      }

      assertThat(loop.call(() -> maxDelayNanos)).as("some connections were paused").isPositive();
    }
  }

  @Override
  public void onEnvelope(Connection connection, Envelope envelope) {
    if (envelope.isReply()) {
      events.add(envelope.message());
    } else {
      maxDelayNanos = Math.max(maxDelayNanos, server.getInputDelayNanos());
      connection.send(new Envelope(envelope.requestId(), true, 0, 0, new OkReply()));
    }
  }

  @Override
  public void onDisconnect(Connection connection, ErrorReply rejection) {
    events.add("disconnect");
  }
}
