package dev.coppice.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free loopback ports. */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_RANDOM_PORT = 10_000;
  private static final int MAX_RANDOM_PORT = 32_000;
  private static final int MAX_ATTEMPTS = 100;

  private Ports() {}

  /** Returns a base port from which the ports of {@code nodeCount} nodes are free at present. */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    int portCount = LocalClusterOptions.PORTS_PER_NODE * nodeCount;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, MAX_RANDOM_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(Ports::isFree)) {
        return basePort;
      }
    }
    throw new IOException("found no %d consecutive free ports".formatted(portCount));
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(LocalClusterOptions.HOST), port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
