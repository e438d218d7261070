package dev.coppice.cli.chaos;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * TCP proxies on loopback that can block each direction between two endpoints. The endpoints are
 * the nodes and, with the next index, the clients. Thread-safe.
 *
 * <p>Each node advertises {@code localhost} with the port of its proxy. Each endpoint resolves that
 * name to a loopback address of its own, which tells the proxy where a connection comes from. A
 * blocked direction holds its bytes back, as TCP does when packets are lost.
 */
final class ProxyNetwork implements Closeable {
  /** The loopback addresses 127.0.0.2 to 127.0.0.254 identify the nodes. */
  static final int MAX_NODE_COUNT = 253;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final double LOSS_PROBABILITY = 0.2;
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  /** The direction from one endpoint to another. */
  record Link(int source, int target) {}

  private record Connection(Link link, Socket sourceSocket, Socket targetSocket) {}

  private final int nodeCount;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  private final Set<Integer> lossyEndpoints = ConcurrentHashMap.newKeySet();

  /** A link that two faults block is in this list twice. */
  private final List<Link> blockedLinks = new ArrayList<>();

  /** Forwards port {@code firstProxyPort + i} to port {@code nodePorts[i]}. */
  ProxyNetwork(int[] nodePorts, int firstProxyPort) throws IOException {
    nodeCount = nodePorts.length;
    try {
      for (int target = 0; target < nodeCount; target++) {
        for (int source = 0; source <= nodeCount; source++) {
          listen(new Link(source, target), firstProxyPort + target, nodePorts[target]);
        }
      }
    } catch (IOException e) {
      close();
      throw new IOException(
          "cannot listen on the proxy ports from %d: %s".formatted(firstProxyPort, e.getMessage()),
          e);
    }
  }

  int getClientEndpoint() {
    return nodeCount;
  }

  /** Returns the address to which {@code endpoint} must resolve {@code localhost}. */
  String getProxyHost(int endpoint) {
    return "127.0.0." + (endpoint == nodeCount ? 1 : endpoint + 2);
  }

  /** Starts or ends the delays of retransmissions on all links of {@code endpoint}. */
  void setLossy(int endpoint, boolean isLossy) {
    if (isLossy) {
      lossyEndpoints.add(endpoint);
    } else {
      lossyEndpoints.remove(endpoint);
    }
  }

  synchronized void blockLinks(List<Link> links) {
    blockedLinks.addAll(links);
  }

  /**
   * Unblocks {@code links}.
   *
   * @param isDelayedDataLost whether their connections close instead of delivering the held bytes
   */
  synchronized void unblockLinks(List<Link> links, boolean isDelayedDataLost) {
    if (isDelayedDataLost) {
      connections.stream()
          .filter(
              connection ->
                  links.contains(connection.link) || links.contains(reverseLink(connection.link)))
          .forEach(this::closeConnection);
    }
    links.forEach(blockedLinks::remove);
    notifyAll();
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    connections.forEach(this::closeConnection);
    blockedLinks.clear();
    notifyAll();
  }

  private void listen(Link link, int proxyPort, int nodePort) throws IOException {
    var listener = new ServerSocket(proxyPort, 0, InetAddress.ofLiteral(getProxyHost(link.source)));
    listeners.add(listener);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket sourceSocket = listener.accept();
              Thread.startVirtualThread(() -> forwardConnection(link, sourceSocket, nodePort));
            }
          } catch (IOException _) {
            // The listener was closed.
          }
        });
  }

  private void forwardConnection(Link link, Socket sourceSocket, int nodePort) {
    try (sourceSocket) {
      awaitUnblocked(link);
      var connection =
          new Connection(
              link, sourceSocket, new Socket(InetAddress.getLoopbackAddress(), nodePort));
      connections.add(connection);
      Thread.startVirtualThread(
          () -> copyBytes(connection, reverseLink(link), connection.targetSocket, sourceSocket));
      copyBytes(connection, link, sourceSocket, connection.targetSocket);
    } catch (IOException | InterruptedException _) {
      // The node is down. The source sees its connection close.
    }
  }

  private void copyBytes(Connection connection, Link link, Socket from, Socket to) {
    var buffer = new byte[BUFFER_BYTES];
    try {
      to.setTcpNoDelay(true);
      InputStream input = from.getInputStream();
      while (true) {
        int byteCount = input.read(buffer);
        awaitRetransmissions(link);
        awaitUnblocked(link);
        if (byteCount < 0) {
          break;
        }
        to.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException _) {
      // One side has gone, and the other sees its connection close.
    }
    closeConnection(connection);
  }

  private void awaitRetransmissions(Link link) throws InterruptedException {
    Duration timeout = RETRANSMISSION_TIMEOUT;
    while ((lossyEndpoints.contains(link.source) || lossyEndpoints.contains(link.target))
        && ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY) {
      Thread.sleep(timeout);
      timeout = timeout.multipliedBy(2);
    }
  }

  private synchronized void awaitUnblocked(Link link) throws InterruptedException {
    while (blockedLinks.contains(link)) {
      wait();
    }
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    try (Socket _ = connection.sourceSocket) {
      connection.targetSocket.close();
    } catch (IOException _) {
      // A socket is unusable even if closing it fails.
    }
  }

  private static Link reverseLink(Link link) {
    return new Link(link.target, link.source);
  }
}
