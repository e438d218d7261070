package dev.coppice.cli.chaos;

import dev.coppice.bench.history.HistoryChecker;
import dev.coppice.bench.history.HistoryFile;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.Ports;
import dev.coppice.cli.cluster.SettingsOptions;
import dev.coppice.cli.common.Arguments;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "chaos",
    description = {
      "Run load and faults on a new local cluster, and check the five promises.",
      "The cluster splits, merges and moves cells all the time. The exit code is 1 if a promise is"
          + " violated; the history and the logs of the nodes are then kept."
    },
    footer = {
      "  coppice chaos",
      "  coppice chaos --duration 3600 --output-dir run1",
      "  coppice chaos --faults kill,pause,old_disk --seed 7"
    },
    subcommands = {ChaosRecordCommand.class, ChaosCheckCommand.class})
public final class ChaosCommand implements Callable<Integer> {
  /** Small cells and few ID shards, so that each group sees many operations. */
  private static final ClusterSettings DEFAULT_SETTINGS = new ClusterSettings(8, 8, 1500, true);

  @Spec private CommandSpec spec;

  @Mixin private final ChaosLoadOptions load = new ChaosLoadOptions();

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "The faults to inject, in any letter case (default: ${COMPLETION-CANDIDATES}).")
  private List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes (default: ${DEFAULT-VALUE}).")
  private int nodeCount = 5;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of three loopback ports per node (default: any free ones).")
  private @Nullable Integer basePort;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "A new directory that keeps the history, the logs and the data.")
  private @Nullable Path outputDirectory;

  @Mixin private final SettingsOptions settings = new SettingsOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Arguments.checkRange("--nodes", nodeCount, 3, ChaosRun.MAX_NODE_COUNT);
    var options =
        new ChaosRun.Options(
            LocalClusterOptions.create(
                    nodeCount,
                    basePort == null ? Ports.findFreeBasePort(2 * nodeCount) : basePort,
                    settings.applyTo(DEFAULT_SETTINGS))
                .withChurn(true),
            load.toLoadOptions(/* hasPayloads= */ true),
            faultKinds,
            load.getDuration());
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("coppice-chaos-")
            : Files.createDirectory(outputDirectory);
    PrintWriter output = spec.commandLine().getOut();
    output.printf("Running with --seed %d in %s%n", options.load().seed(), directory).flush();
    Path historyPath = directory.resolve("history.jsonl");
    try (var history = new HistoryWriter(historyPath)) {
      ChaosRun.recordHistory(directory, options, history, output);
      history.finishFile();
    }
    int exitCode =
        ChaosCheckCommand.printReport(
            HistoryChecker.checkHistories(List.of(new HistoryFile(historyPath)), Duration.ZERO),
            output);
    if (exitCode == ExitCode.OK && outputDirectory == null) {
      PathUtils.deleteDirectory(directory);
    }
    return exitCode;
  }
}
