package dev.coppice.cli;

import dev.coppice.node.NodeProcess;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = {
      "Let the first seed create a new cluster.",
      "Run it once, as the node's user, while the node runs or up to 10 minutes before it starts."
          + " Never run it for a replaced disk, or from a start script. It has no effect if any"
          + " seed has a cluster, or a member with the same seeds is running."
    },
    footer = "  coppice init --data-dir /var/lib/coppice")
final class InitCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The data directory of the first seed.")
  private Path dataDirectory;

  @Override
  public void run() {
    NodeProcess.permitFounding(dataDirectory);
    spec.commandLine()
        .getOut()
        .printf(
            "The node of %s creates a cluster once all seeds run, unless one has a cluster.%n",
            dataDirectory);
  }
}
