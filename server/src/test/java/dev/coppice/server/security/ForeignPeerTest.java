package dev.coppice.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.rpc.AddressProbe;
import dev.coppice.protocol.rpc.Rpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that refuses the handshake has the address of a node that a repair would evict. */
class ForeignPeerTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));

  @TempDir Path directory;
  private TransportSecurity node;

  @BeforeEach
  void createCredentials() {
    Credentials.create(directory, List.of());
    node = TransportSecurity.forNode(directory);
  }

  /** After a rotation of the CA, such a listener can be a running node of this cluster. */
  @Test
  void listenerWithAnUntrustedAuthorityPreventsTheEviction() throws Exception {
    Credentials.create(directory.resolve("other"), List.of());

    assertThat(isStopped(node, TransportSecurity.forNode(directory.resolve("other")))).isFalse();
  }

  @Test
  void nodeThatDiffersInItsUseOfTlsPreventsTheEviction() throws Exception {
    assertThat(isStopped(node, TransportSecurity.createPlaintext())).isFalse();
    assertThat(isStopped(TransportSecurity.createPlaintext(), node)).isFalse();
  }

  /** An expected failure: the probe cannot distinguish this listener from a node. */
  @Test
  void httpServerDoesNotPreventTheEviction() throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    try {
      boolean isStopped = isStopped(node, "localhost:" + server.getAddress().getPort());

      assertThatThrownBy(() -> assertThat(isStopped).isTrue(), "the known issue no longer shows")
          .isInstanceOf(AssertionError.class);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void nodeOfThisAuthorityThatRefusesTheTokenPreventsTheEviction() throws Exception {
    var client = TransportSecurity.forClient(directory.resolve("ca.pem"), "x".repeat(64));

    assertThat(isStopped(client, node)).isFalse();
  }

  @Test
  void silentListenerPreventsTheEviction() throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      assertThat(isStopped(node, "localhost:" + listener.getLocalPort())).isFalse();
    }
  }

  private static boolean isStopped(TransportSecurity security, TransportSecurity peerSecurity)
      throws Exception {
    try (var loop = new EventLoop("peer", _ -> {});
        var peer = new NettyTransport(loop, CODEC, peerSecurity)) {
      var _ = loop.call(() -> new Rpc(loop, peer, null));
      return isStopped(security, peer.listen("127.0.0.1:0"));
    }
  }

  private static boolean isStopped(TransportSecurity security, String address) throws Exception {
    var result = new CompletableFuture<Boolean>();
    try (var loop = new EventLoop("probe", result::completeExceptionally);
        var transport = new NettyTransport(loop, CODEC, security)) {
      loop.execute(
          () -> {
            var _ =
                AddressProbe.checkStopped(new Rpc(loop, transport, null), List.of(address), false)
                    .whenComplete((_, failure) -> result.complete(failure == null));
          });
      return result.get(30, SECONDS);
    }
  }
}
