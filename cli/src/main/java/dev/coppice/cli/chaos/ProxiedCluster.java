package dev.coppice.cli.chaos;

import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalClusterOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** A {@link LocalCluster} whose traffic passes through a {@link ProxyNetwork}. */
record ProxiedCluster(LocalCluster cluster, ProxyNetwork network) implements Closeable {
  /** Creates the cluster without starting it. The proxy ports follow those of the nodes. */
  static ProxiedCluster open(Path directory, LocalClusterOptions options) throws IOException {
    int nodeCount = options.nodeCount();
    int firstProxyPort = options.getPort(nodeCount);
    var network =
        new ProxyNetwork(
            IntStream.range(0, nodeCount).map(options::getPort).toArray(), firstProxyPort);
    try {
      Files.createDirectories(directory);
      var hostsFiles = new Path[nodeCount];
      for (int index = 0; index < nodeCount; index++) {
        hostsFiles[index] =
            Files.writeString(
                directory.resolve("node-%d.hosts".formatted(index)),
                network.getProxyHost(index) + " localhost\n");
      }
      LocalCluster cluster =
          LocalCluster.open(
              directory,
              options.withAdvertiseAddresses(
                  IntStream.range(0, nodeCount)
                      .mapToObj(index -> "localhost:" + (firstProxyPort + index))
                      .toList()));
      for (int index = 0; index < nodeCount; index++) {
        cluster.getNode(index).setHostsFile(hostsFiles[index]);
      }
      return new ProxiedCluster(cluster, network);
    } catch (IOException | RuntimeException e) {
      network.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (network) {
      cluster.close();
      cluster.deleteCommitPositions();
    }
  }
}
