package dev.coppice.cli;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.init.ClusterInitializer;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.membership.StoredMembership;
import dev.coppice.server.storage.FileDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = {
      "Create a new cluster.",
      "With --seeds, it asks the running nodes, and needs the admin token if they have credentials."
          + " With --data-dir, it lets the first seed create the cluster once all seeds run.",
      "It changes nothing if any seed has a cluster, or a member with the same seeds is running."
          + " Never run it for replaced disks, or from a start script."
    },
    footer = {
      "  coppice init --seeds db1:7400,db2:7400,db3:7400",
      "  coppice init --data-dir /var/lib/coppice"
    })
final class InitCommand implements Callable<Integer> {
  /** The command often starts together with the nodes, which take 5 to 18 s to answer. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The data directory of the first seed. Run the command as that node's user, on its"
              + " machine or in its container. A reboot withdraws the permission.")
  private @Nullable Path dataDirectory;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions(DEFAULT_TIMEOUT);

  @Override
  public Integer call() throws IOException {
    ParseResult options = spec.commandLine().getParseResult();
    // The default seeds could be those of another cluster than the operator means.
    if (options.hasMatchedOption("--seeds") == (dataDirectory != null)) {
      throw new ParameterException(spec.commandLine(), "give either --seeds or --data-dir");
    }
    if (options.hasMatchedOption("--cluster-id")) {
      throw new ParameterException(
          spec.commandLine(), "init takes no --cluster-id, because a new cluster draws its own");
    }
    PrintWriter output = spec.commandLine().getOut();
    if (dataDirectory == null) {
      requestFounding(output);
    } else if (StoredMembership.hasCluster(dataDirectory)) {
      // The permission would outlast this disk, and let a replacement found a second cluster.
      output.printf("The node of %s already has a cluster; nothing was changed.%n", dataDirectory);
    } else {
      FileDisk.permitFounding(dataDirectory);
      output.printf(
          "The node of %s creates a cluster once all seeds run, unless one has a cluster.%n",
          dataDirectory);
    }
    return ExitCode.OK;
  }

  private void requestFounding(PrintWriter output) {
    ClusterInitializer.Result result =
        ClusterInitializer.initializeCluster(connection.toClientOptions());
    output.printf(
        result.isCreated()
            ? "Created the cluster %s.%n"
            : "The nodes already have the cluster %s; nothing was changed.%n",
        Ids.formatClusterId(result.clusterId()));
  }
}
