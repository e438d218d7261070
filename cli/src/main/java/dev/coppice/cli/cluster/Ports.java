package dev.coppice.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free loopback ports for temporary clusters.
 *
 * <p>The port of a node that is down looks free. So a process reserves each port that it has chosen
 * by listening on a second one, {@link #RANGE_SIZE} higher, until it exits. tools/local_cluster.py
 * follows the same rule.
 */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int RANGE_START = 10_000;
  private static final int RANGE_SIZE = 10_000;
  private static final int MAX_ATTEMPTS = 100;

  /** Keeps the garbage collector from closing the sockets. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  /** Reserves the ports of {@code nodeCount} nodes, and returns the first. */
  public static synchronized int findFreeBasePort(int nodeCount) throws IOException {
    int portCount = LocalClusterOptions.PORTS_PER_NODE * nodeCount;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = RANGE_START + ThreadLocalRandom.current().nextInt(RANGE_SIZE - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(Ports::tryReserve)) {
        return basePort;
      }
    }
    throw new IOException("found no %d consecutive free ports".formatted(portCount));
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(getHost(), port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean tryReserve(int port) {
    try {
      RESERVATIONS.add(new ServerSocket(port + RANGE_SIZE, 1, getHost()));
      return isFree(port);
    } catch (IOException _) {
      return false;
    }
  }

  private static InetAddress getHost() {
    return InetAddress.ofLiteral(LocalClusterOptions.HOST);
  }
}
