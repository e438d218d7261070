package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Json;
import dev.coppice.formats.PointSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = {
      "Load an export, or vectors from .npy, .npz, .fvecs, .bvecs, .fbin, HDF5, Parquet, CSV or"
          + " JSON Lines. Files that end in .gz are decompressed.",
      "The whole file is validated before the first write. Rows are upserts, so an interrupted"
          + " import is safe to run again. Without ids, the id is the row index, unless that would"
          + " overwrite other points."
    },
    footer = {
      "  coppice import vectors.npy",
      "  coppice import vectors.npy --ids ids.npy --seeds db1:7400",
      "  coppice import backup --checkpoint restore.json",
      "  coppice import products.csv --id-column sku --vector-column embedding"
    })
final class ImportCommand implements Callable<Integer> {
  private record Report(long pointCount, long skippedPointCount, double seconds) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = "The vectors, one per row, or the directory of an export.")
  private Path file;

  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description = "One id per row: an integer .npy array, or text with one id per line.")
  private @Nullable Path idsFile;

  @Option(
      names = "--row-ids",
      description =
          "Use the row index as the id: ignore ids in the file, and overwrite existing points.")
  private boolean ignoresIds;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description =
          "Record the progress in FILE, and continue from it if it exists. It is deleted at the"
              + " end.")
  private @Nullable Path checkpointFile;

  @Mixin private final FileOptions fileOptions = new FileOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    try (CoppiceClient client = connection.connect();
        PointSource source =
            PointSource.open(
                file,
                fileOptions.toReadOptions(
                    client.getSettings().dimension(), idsFile, ignoresIds, "train"))) {
      long skippedCount;
      try (ProgressBar progress = ProgressBars.start("Importing", source.getRowCount())) {
        skippedCount = new ImportRun(client, source, progress, checkpointFile).importPoints();
      }
      var report =
          new Report(source.getRowCount(), skippedCount, (System.nanoTime() - startNanos) / 1e9);
      spec.commandLine()
          .getOut()
          .println(
              isJson
                  ? Json.MAPPER.writeValueAsString(report)
                  : "Imported %s in %.1f s, with ids from %s%s."
                      .formatted(
                          formatCount(report.pointCount(), "point"),
                          report.seconds(),
                          source.getIdSource(),
                          skippedCount == 0
                              ? ""
                              : "; an earlier run had stored %,d".formatted(skippedCount)));
    }
    return ExitCode.OK;
  }
}
