package dev.coppice.cli.points;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.cli.common.ProgressBars;
import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Json;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.PayloadOptions;
import dev.coppice.formats.reader.ImportCheckpoint;
import dev.coppice.formats.reader.PointSource;
import dev.coppice.formats.reader.SourceSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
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
      "Load an export, or vectors from .npy, .npz, .fvecs, .bvecs, .fbin, .u8bin, .i8bin, HDF5,"
          + " Parquet, CSV, JSON or JSON Lines. Files that end in .gz are decompressed.",
      "The whole file is validated before the first write. Rows are upserts, so an interrupted"
          + " import is safe to run again. Without ids, the id is the row index, unless that would"
          + " overwrite other points. Other columns are dropped only on request."
    },
    footer = {
      "  coppice import vectors.npy",
      "  coppice import vectors.npy --ids ids.npy --seeds db1:7400",
      "  coppice import backup --checkpoint restore.json",
      "  coppice import products.csv --id-column sku --vector-column embedding --ignore-columns"
          + " url",
      "  coppice import drive.parquet --payload-columns captured_at,url --geo-column"
          + " location=lat,lon"
    })
public final class ImportCommand implements Callable<Integer> {
  /** The point count is that of the distinct ids. */
  private record Report(
      long pointCount,
      long rowCount,
      long skippedPointCount,
      double seconds,
      String idSource,
      List<String> ignoredColumns,
      List<String> skippedFiles,
      boolean headerMissing) {
    String formatText() {
      var text = new StringJoiner(System.lineSeparator());
      text.add(
          "Imported %s in %.1f s, with ids from %s (%s, %s)%s."
              .formatted(
                  formatCount(pointCount, "point"),
                  seconds,
                  idSource,
                  formatCount(rowCount, "row"),
                  formatCount(pointCount, "distinct id"),
                  skippedPointCount == 0
                      ? ""
                      : "; an earlier run had stored %,d".formatted(skippedPointCount)));
      if (pointCount < rowCount) {
        text.add("Ids repeat: the last row of each is stored.");
      }
      if (!ignoredColumns.isEmpty()) {
        text.add("Ignored: '%s'.".formatted(String.join("', '", ignoredColumns)));
      }
      if (!skippedFiles.isEmpty()) {
        text.add(
            "Skipped %s under a name that starts with '.' or '_': %s."
                .formatted(
                    formatCount(skippedFiles.size(), "file"), Columns.quoteNames(skippedFiles)));
      }
      if (headerMissing) {
        text.add(
            "No header was found, so the first row is stored. If it has names, pass --header.");
      }
      return text.toString();
    }
  }

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Files with one vector per row; or one glob, directory of an export, or directory of CSV,"
              + " JSON or Parquet files.")
  private List<Path> files = List.of();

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
      names = "--ignore-other-columns",
      description =
          "Drop all columns, keys, datasets or arrays beside the ids, vectors and payloads.")
  private boolean ignoresOtherColumns;

  @Option(
      names = "--payload-columns",
      paramLabel = "NAME",
      split = ",",
      description =
          "The columns or keys that are stored in each point's payload, under their names. One that"
              + " is named payload holds whole payloads, and needs no option.")
  private List<String> payloadColumns = List.of();

  @Option(
      names = "--geo-column",
      paramLabel = "KEY=LAT,LON",
      description = "Store two columns of degrees as the location under KEY. It may be repeated.")
  private List<String> geoColumns = List.of();

  @Option(
      names = "--store-other-columns",
      description = "Store all columns or keys beside the ids and the vectors in the payload.")
  private boolean storesOtherColumns;

  @Option(
      names = "--round-integers",
      description = "Accept integer components that float32 cannot hold, such as 16777217.")
  private boolean roundsIntegers;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description =
          "Record the progress in FILE, and continue from it if it exists. It is deleted at the"
              + " end.")
  private @Nullable Path checkpointFile;

  @Mixin private final FileOptions fileOptions = new FileOptions();
  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    try (CoppiceClient client = connection.connect();
        PointSource source =
            ImportCheckpoint.openInput(
                checkpointFile,
                files,
                fileOptions.toReadOptions(
                    client.getSettings().dimension(),
                    idsFile,
                    ignoresIds,
                    "train",
                    ignoresOtherColumns,
                    roundsIntegers,
                    new PayloadOptions(
                        payloadColumns,
                        geoColumns.stream().map(PayloadOptions.GeoColumn::parse).toList(),
                        storesOtherColumns,
                        client.getFields())))) {
      source.warnAboutMetric(client.getSpec().metric());
      long skippedCount;
      try (ProgressBar progress = ProgressBars.start("Importing", source.getRowCount())) {
        skippedCount = new ImportRun(client, source, progress, checkpointFile).importPoints();
      }
      SourceSummary summary = source.getSummary();
      var report =
          new Report(
              summary.distinctIdCount(),
              source.getRowCount(),
              skippedCount,
              (System.nanoTime() - startNanos) / 1e9,
              summary.idSource(),
              summary.ignoredColumns(),
              summary.skippedFiles(),
              summary.isHeaderMissing());
      spec.commandLine()
          .getOut()
          .println(isJson ? Json.MAPPER.writeValueAsString(report) : report.formatText());
    }
    return ExitCode.OK;
  }
}
