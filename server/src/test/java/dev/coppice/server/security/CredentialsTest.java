package dev.coppice.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));

  @TempDir Path directory;

  /** Returns the role that the server sees, or the rejection that the client sees. */
  private static Object connect(TransportSecurity clientSecurity, TransportSecurity serverSecurity)
      throws Exception {
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    var listener =
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            events.add(connection.getRole());
          }

          @Override
          public void onDisconnect(Connection connection, ErrorReply rejection) {
            events.add(rejection == null ? "disconnect" : rejection.code());
          }
        };
    try (var loop = new EventLoop("test", events::add);
        var server = new NettyTransport(loop, CODEC, serverSecurity);
        var client = new NettyTransport(loop, CODEC, clientSecurity)) {
      server.setListener(listener);
      client.setListener(listener);
      String address = server.listen("127.0.0.1:0");
      loop.execute(
          () -> client.getConnection(address).send(new Envelope(1, false, 0, 0, new OkReply())));
      return events.poll(30, TimeUnit.SECONDS);
    }
  }

  @Test
  void nodesThatTrustBothAuthoritiesAdmitEachOther() throws Exception {
    Path oldDirectory = directory.resolve("old");
    Path newDirectory = directory.resolve("new");
    Credentials.create(oldDirectory, List.of());
    Credentials.create(newDirectory, List.of());
    String authorities =
        Files.readString(newDirectory.resolve("ca.pem"))
            + Files.readString(oldDirectory.resolve("ca.pem"));
    Files.writeString(oldDirectory.resolve("ca.pem"), authorities);
    Files.writeString(newDirectory.resolve("ca.pem"), authorities);
    var oldNode = TransportSecurity.forNode(oldDirectory);
    var newNode = TransportSecurity.forNode(newDirectory);

    assertThat(connect(oldNode, newNode)).isEqualTo(Role.NODE);
    assertThat(connect(newNode, oldNode)).isEqualTo(Role.NODE);
  }

  @Test
  void admitsOnlyTheClustersCredentials() throws Exception {
    Credentials.create(directory, List.of("db1.example"));
    Credentials.create(directory.resolve("other"), List.of());
    var node = TransportSecurity.forNode(directory);
    Path authority = directory.resolve("ca.pem");
    var reader =
        TransportSecurity.forClient(
            authority, Files.readString(directory.resolve("read-only.token")));
    assertThat(connect(node, node)).isEqualTo(Role.NODE);
    assertThat(connect(reader, node)).isEqualTo(Role.READ_ONLY);
    assertThat(connect(TransportSecurity.forClient(authority, "x".repeat(64)), node))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(connect(TransportSecurity.createPlaintext(), node))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(connect(reader, TransportSecurity.createPlaintext()))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(connect(TransportSecurity.forNode(directory.resolve("other")), node))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);

    // This node trusts the cluster's CA, but has a certificate from another.
    Files.write(directory.resolve("other/ca.pem"), Files.readAllBytes(authority));
    assertThat(connect(TransportSecurity.forNode(directory.resolve("other")), node))
        .isNotInstanceOf(Role.class);
    assertThatThrownBy(() -> Credentials.create(directory, List.of()))
        .hasMessageContaining("never overwritten");
  }
}
