package dev.coppice.cli.cluster;

import static dev.coppice.formats.Counts.formatCount;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "stop",
    description = "Stop the nodes that 'cluster start' started. Their data stays.",
    footer = "  coppice cluster stop --data-dir data")
final class ClusterStopCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory that was given to 'cluster start'.")
  private Path dataDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalClusterOptions options =
        LocalCluster.readOptions(dataDirectory)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--data-dir=%s contains no cluster".formatted(dataDirectory)));
    try (LocalCluster cluster = LocalCluster.openDetached(dataDirectory, options)) {
      spec.commandLine().getOut().printf("Stopped %s.%n", formatCount(cluster.stop(), "node"));
    }
    return ExitCode.OK;
  }
}
