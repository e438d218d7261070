package dev.coppice.cli;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.SharedNodeOptions;
import dev.coppice.cli.common.AddressConverter;
import dev.coppice.node.NodeOptions;
import dev.coppice.node.NodeProcess;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.net.HostAndPort;
import dev.coppice.server.runtime.ProcessPriority;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "After 'coppice init', the first seed creates the cluster, with its own settings, once every"
          + " other seed has answered that it has none."
          + " Other nodes take the settings from the cluster. On SIGTERM the node transfers its"
          + " leaderships and exits."
    },
    footer = {
      "  coppice init --data-dir data",
      "  coppice node --data-dir data --listen 127.0.0.1:7400 --seeds 127.0.0.1:7400",
      "  coppice node --data-dir /var/lib/coppice --listen 0.0.0.0:7400 --advertise db1:7400 \\",
      "      --seeds db1:7400,db2:7400,db3:7400 --zone a --credentials /etc/coppice"
    })
final class NodeCommand implements Callable<Integer> {
  private static final ClusterSettings DEFAULT_SETTINGS =
      new ClusterSettings(
          LocalClusterOptions.DEFAULT_DIMENSION,
          ClusterSettings.DEFAULT_SHARD_COUNT,
          ClusterSettings.DEFAULT_MAX_CELL_SIZE,
          true);
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCommand.class);

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of this node's data.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "The address of the binary protocol. Beyond loopback it needs --credentials"
              + " (default: ${DEFAULT-VALUE}).")
  private String listenAddress = "127.0.0.1:" + LocalClusterOptions.DEFAULT_BASE_PORT;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      converter = AddressConverter.class,
      description = "The advertised addresses of the initial nodes, in one order on all nodes.")
  private List<String> seeds = List.of();

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The address at which others reach this node (default: --listen).")
  private @Nullable String advertiseAddress;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The failure domain. The voters of a cell go to distinct zones, and to distinct"
              + " machines.")
  private String zone = "";

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The address of the HTTP API (default: --listen with the next port).")
  private @Nullable String httpListenAddress;

  @Mixin private final SharedNodeOptions shared = new SharedNodeOptions();

  @Option(
      names = "--cpu-capacity",
      paramLabel = "CORES",
      description =
          "The cores for the balancer and the query loops, if the node shares them or has a CPU"
              + " quota; may be a fraction (default: all).")
  private double cpuCapacity = Double.POSITIVE_INFINITY;

  @Override
  public Integer call() throws Exception {
    if (!(cpuCapacity > 0)) {
      throw new IllegalArgumentException(
          "--cpu-capacity=%s is not positive".formatted(cpuCapacity));
    }
    String address = requireNonNullElse(advertiseAddress, listenAddress);
    if (address.startsWith("0.0.0.0:") || address.startsWith("[::]:")) {
      throw new IllegalArgumentException(
          "other nodes cannot connect to the wildcard address %s; set --advertise"
              .formatted(address));
    }
    HostAndPort listen = HostAndPort.parse(listenAddress);
    String httpAddress =
        requireNonNullElse(
            httpListenAddress, new HostAndPort(listen.host(), listen.port() + 1).toString());
    NodeProcess node =
        NodeProcess.start(
            new NodeOptions(
                dataDirectory,
                listenAddress,
                address,
                httpAddress,
                seeds,
                zone,
                shared.applySettings(DEFAULT_SETTINGS),
                shared.getCredentialsDirectory(),
                shared.isChurnEnabled(),
                cpuCapacity));
    ProcessPriority.lowerJvmThreads();
    LOGGER.info("Listening on {}, and for HTTP on {}", listenAddress, httpAddress);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "coppice-shutdown"));
    node.awaitTermination();
    return ExitCode.OK;
  }
}
