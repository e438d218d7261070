package dev.coppice.cli;

import static dev.coppice.cli.format.Counts.formatCount;

import dev.coppice.cli.format.Json;
import dev.coppice.cli.format.PointWriter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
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
      "Write all points of a live cluster to a file, as a backup that 'import' restores.",
      "The export has each point once and reflects every write that was acknowledged before it"
          + " began. OUTPUT is replaced only when the export is complete."
    },
    footer = {
      "  coppice export backup.npy     # also writes backup.ids.npy",
      "  coppice export backup.jsonl --seeds db1:7400"
    })
final class ExportCommand implements Callable<Integer> {
  private record Report(long pointCount, List<String> files) {}

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "OUTPUT", description = "A file name that ends in .npy or .jsonl.")
  private Path outputFile;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    Report report;
    try (CoppiceClient client = connection.connect();
        PointWriter writer = PointWriter.create(outputFile, client.getSettings().dimension())) {
      long pointCount = exportPoints(client, writer);
      report = new Report(pointCount, writer.commit().stream().map(Path::toString).toList());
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

  private static long exportPoints(CoppiceClient client, PointWriter writer) {
    long estimatedCount =
        client.getStatus().cells().stream().mapToLong(GroupStatus::pointCount).sum();
    try (ProgressBar progress = ProgressBars.start("Exporting", estimatedCount)) {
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
      return progress.getCurrent();
    }
  }
}
