package dev.coppice.cli.cluster;

import static dev.coppice.formats.Counts.formatCount;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Start one process per node on loopback, and return when the cluster serves.",
      "Run again, it reuses the earlier options and starts only the nodes that are down. A larger"
          + " --nodes adds nodes, and restarts a single one. DIR/cluster.json lists the nodes."
    },
    footer = {
      "  coppice cluster start --data-dir data --dimension 128",
      "  coppice cluster start --data-dir data --nodes 8 --cores-per-node 1"
    })
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;

  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of the nodes' data and logs.")
  private Path dataDirectory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes (default: " + DEFAULT_NODE_COUNT + ").")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "Node i listens on P+2i, and serves HTTP on P+2i+1 (default: "
              + LocalClusterOptions.DEFAULT_BASE_PORT
              + ").")
  private @Nullable Integer basePort;

  @Option(
      names = "--cores-per-node",
      paramLabel = "C",
      description = "Pin each node to C cores of its own (default: 0, no pinning).")
  private @Nullable Integer coresPerNode;

  @Option(
      names = "--first-core",
      paramLabel = "CORE",
      description = "The lowest core number that --cores-per-node uses (default: 0).")
  private @Nullable Integer firstCore;

  @Mixin private final SharedNodeOptions shared = new SharedNodeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalClusterOptions defaults =
        LocalCluster.readOptions(dataDirectory)
            .orElse(
                LocalClusterOptions.create(
                    DEFAULT_NODE_COUNT,
                    LocalClusterOptions.DEFAULT_BASE_PORT,
                    LocalClusterOptions.DEFAULT_SETTINGS));
    Path credentialsDirectory = shared.getCredentialsDirectory();
    var options =
        new LocalClusterOptions(
            requireNonNullElse(nodeCount, defaults.nodeCount()),
            requireNonNullElse(basePort, defaults.basePort()),
            shared.applySettings(defaults.settings()),
            requireNonNullElse(coresPerNode, defaults.coresPerNode()),
            requireNonNullElse(firstCore, defaults.firstCore()),
            credentialsDirectory == null
                ? defaults.credentialsDirectory()
                : credentialsDirectory.toRealPath().toString(),
            shared.isChurnEnabled(),
            defaults.advertiseAddresses());
    try (LocalCluster cluster = LocalCluster.openDetached(dataDirectory, options)) {
      int startedCount = cluster.start();
      spec.commandLine()
          .getOut()
          .printf(
              "The cluster serves on %s (%d started now).%n  Seeds:     %s%n  Dashboard:" + " %s%n",
              formatCount(options.nodeCount(), "node"),
              startedCount,
              String.join(",", options.getSeeds()),
              options.getHttpUrl(0));
    }
    return ExitCode.OK;
  }
}
