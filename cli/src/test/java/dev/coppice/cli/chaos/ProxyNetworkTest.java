package dev.coppice.cli.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.coppice.cli.chaos.ProxyNetwork.Link;
import dev.coppice.cli.cluster.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProxyNetworkTest {
  @Test
  void blocksOneDirectionOfOneLink() throws IOException {
    int proxyPort = Ports.findFreeBasePort(1);
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var network = new ProxyNetwork(new int[] {server.getLocalPort()}, proxyPort);
        var node = new Socket(InetAddress.ofLiteral(network.getProxyHost(0)), proxyPort);
        var nodePeer = server.accept();
        var client = new Socket(InetAddress.ofLiteral(network.getProxyHost(1)), proxyPort);
        var clientPeer = server.accept()) {
      List<Link> replies = List.of(new Link(0, 1));
      network.blockLinks(replies);
      assertDelivers(client, clientPeer);
      assertDelivers(nodePeer, node);
      clientPeer.getOutputStream().write(7);
      client.setSoTimeout(200);
      assertThatExceptionOfType(SocketTimeoutException.class)
          .isThrownBy(client.getInputStream()::read);
      client.setSoTimeout(0);
      network.unblockLinks(replies, false);
      assertThat(client.getInputStream().read()).isEqualTo(7);

      network.blockLinks(replies);
      network.unblockLinks(replies, true);
      assertThat(client.getInputStream().read()).isEqualTo(-1);
      assertDelivers(node, nodePeer);
    }
  }

  private static void assertDelivers(Socket from, Socket to) throws IOException {
    from.getOutputStream().write(1);
    assertThat(to.getInputStream().read()).isEqualTo(1);
  }
}
