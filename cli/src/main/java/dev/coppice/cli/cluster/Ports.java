package dev.coppice.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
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
  /** A closed range of ports. */
  record Range(int first, int last) {}

  private static final Range IANA_EPHEMERAL_RANGE = new Range(49_152, 65_535);
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int RANGE_START = 10_000;
  private static final int RANGE_SIZE = 10_000;
  private static final int MAX_ATTEMPTS = 100;

  /** Keeps the garbage collector from closing the sockets. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  /** Reserves the ports of {@code nodeCount} nodes, and returns the first. */
  public static synchronized int findFreeBasePort(int nodeCount) throws IOException {
    int portCount = LocalClusterOptions.PORTS_PER_NODE * nodeCount;
    int[] basePorts = listBasePorts(portCount, readEphemeralRange());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = basePorts[ThreadLocalRandom.current().nextInt(basePorts.length)];
      if (IntStream.range(basePort, basePort + portCount).allMatch(Ports::tryReserve)) {
        return basePort;
      }
    }
    throw new IOException("found no %d consecutive free ports".formatted(portCount));
  }

  /**
   * Avoids the ephemeral ports if it can. An outgoing connection could take one of them before the
   * node listens on it, or while the node is stopped.
   */
  static int[] listBasePorts(int portCount, Range ephemeral) {
    int[] all = IntStream.range(RANGE_START, RANGE_START + RANGE_SIZE - portCount).toArray();
    int[] outside =
        Arrays.stream(all)
            .filter(port -> port + portCount <= ephemeral.first() || port > ephemeral.last())
            .toArray();
    return outside.length > 0 ? outside : all;
  }

  private static Range readEphemeralRange() throws IOException {
    if (!Files.exists(EPHEMERAL_RANGE_FILE)) {
      return IANA_EPHEMERAL_RANGE;
    }
    // The kernel answers only the first read of this file, so it needs a buffered one.
    try (var scanner = new Scanner(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst())) {
      return new Range(scanner.nextInt(), scanner.nextInt());
    }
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
