package dev.coppice.cli;

import static dev.coppice.cli.format.Counts.formatCount;

import dev.coppice.cli.format.Json;
import dev.coppice.cli.format.PointReader;
import dev.coppice.client.BulkImporter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.message.CoppiceException;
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
      "Load vectors from .npy, .fvecs, .fbin, HDF5, CSV or JSON Lines.",
      "The whole file is validated before the first write. Rows are upserts, so an interrupted"
          + " import is safe to run again. Without ids, the id is the row index."
    },
    footer = {
      "  coppice import vectors.npy",
      "  coppice import vectors.npy --ids ids.npy --seeds db1:7400",
      "  coppice import products.csv --id-column sku --vector-column embedding"
    })
final class ImportCommand implements Callable<Integer> {
  private record Report(long pointCount, double seconds) {}

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The vectors, one per row.")
  private Path file;

  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description = "One id per row: an integer .npy array, or text with one id per line.")
  private @Nullable Path idsFile;

  @Mixin private final FileOptions fileOptions = new FileOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    try (CoppiceClient client = connection.connect();
        var reader =
            new PointReader(
                file,
                fileOptions.toReadOptions(client.getSettings().dimension(), idsFile, "train"))) {
      importPoints(reader, client);
      var report = new Report(reader.getRowCount(), (System.nanoTime() - startNanos) / 1e9);
      spec.commandLine()
          .getOut()
          .println(
              isJson
                  ? Json.MAPPER.writeValueAsString(report)
                  : "Imported %s in %.1f s, with ids from %s."
                      .formatted(
                          formatCount(report.pointCount(), "point"),
                          report.seconds(),
                          reader.getIdSource()));
    }
    return ExitCode.OK;
  }

  private static void importPoints(PointReader reader, CoppiceClient client) {
    long rowCount = reader.getRowCount();
    try (ProgressBar progress = ProgressBars.start("Importing", rowCount)) {
      var importer = new BulkImporter(client, progress::stepBy);
      var sampler =
          new RowSampler(
              rowCount, importer.getSampleSize(rowCount), client.getSettings().dimension());
      // This pass also validates every row, so it runs even if no sample is needed.
      progress.setExtraMessage("validating");
      reader.forEachBatch(batch -> sampler.addRows(batch.vectors()));
      progress.setExtraMessage("creating cells");
      importer.partition(sampler.getSample(), rowCount);
      progress.setExtraMessage("");
      try {
        reader.forEachBatch(batch -> importer.add(batch.ids(), batch.vectors()));
        importer.finish();
      } catch (CoppiceException e) {
        throw new CoppiceException(
            e.getCode(),
            "%s; at least %d of %d rows are stored, and the import is safe to run again"
                .formatted(e.getMessage(), progress.getCurrent(), rowCount));
      }
    }
  }
}
