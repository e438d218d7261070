package dev.coppice.cli;

import static dev.coppice.cli.format.Counts.formatCount;

import dev.coppice.cli.format.Json;
import dev.coppice.cli.format.PartWriter;
import dev.coppice.cli.format.PointWriter;
import dev.coppice.client.CoppiceClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description = {
      "Write all points of a live cluster to a directory or a file, as a backup that 'import'"
          + " restores.",
      "The export has each point once and reflects every write that was acknowledged before it"
          + " began. A directory is written in parallel parts and can be resumed. A file is"
          + " replaced only when the export is complete."
    },
    footer = {
      "  coppice export backup --resume",
      "  coppice export backup.npy     # also writes backup.ids.npy",
      "  coppice export backup.jsonl --seeds db1:7400"
    })
final class ExportCommand implements Callable<Integer> {
  /** A node keeps at most this many export cursors open. */
  private static final int MAX_THREAD_COUNT = 64;

  private record Report(long pointCount, List<String> files) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "OUTPUT",
      description = "A new directory, or a file name that ends in .npy or .jsonl.")
  private Path output;

  @Option(
      names = "--resume",
      description = "Keep the finished parts of an export in the directory.")
  private boolean isResumed;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "The parts that are written at a time (default: ${DEFAULT-VALUE}).")
  private int threadCount = 8;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    Arguments.checkRange("--parallel", threadCount, 1, MAX_THREAD_COUNT);
    boolean isFile = PointWriter.isFileName(output);
    if (isFile && isResumed) {
      throw new IllegalArgumentException(
          "--resume needs a directory, but %s names a file".formatted(output));
    }
    Report report;
    try (CoppiceClient client = connection.connect()) {
      report = isFile ? exportFile(client) : exportParts(client);
    }
    spec.commandLine()
        .getOut()
        .println(
            isJson
                ? Json.MAPPER.writeValueAsString(report)
                : "Exported %s to %s."
                    .formatted(
                        formatCount(report.pointCount(), "point"),
                        String.join(" and ", report.files())));
    return ExitCode.OK;
  }

  private Report exportParts(CoppiceClient client) throws IOException {
    try (var writer =
            new PartWriter(
                output,
                client.getClusterId(),
                client.getSettings().dimension(),
                client.getSettings().shardCount(),
                isResumed);
        ProgressBar progress = startProgress(client)) {
      progress.stepTo(writer.getPointCount());
      new PartExporter(client, writer, progress::stepBy).exportParts(threadCount);
      progress.maxHint(progress.getCurrent());
      return new Report(writer.getPointCount(), List.of(output.toString()));
    }
  }

  private Report exportFile(CoppiceClient client) throws IOException {
    try (PointWriter writer = PointWriter.create(output, client.getSettings().dimension());
        ProgressBar progress = startProgress(client)) {
      client.export(
          batch -> {
            try {
              writer.writeBatch(batch);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            progress.stepBy(batch.ids().length);
          });
      progress.maxHint(progress.getCurrent());
      return new Report(
          progress.getCurrent(), writer.commit().stream().map(Path::toString).toList());
    }
  }

  private static ProgressBar startProgress(CoppiceClient client) {
    return ProgressBars.start("Exporting", client.getStatusSummary().cellCounts().pointCount());
  }
}
