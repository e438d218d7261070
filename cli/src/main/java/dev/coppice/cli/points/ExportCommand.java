package dev.coppice.cli.points;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.cli.common.OverloadRetry;
import dev.coppice.cli.common.ProgressBars;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.formats.Json;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.writer.PartWriter;
import dev.coppice.formats.writer.PointWriter;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.CollectionStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
    name = "export",
    description = {
      "Write all points of a live cluster to a directory or a file, as a backup that 'import'"
          + " restores.",
      "The export has each point once and reflects every write that was acknowledged before it"
          + " began. A directory is written in parallel parts and can be resumed. An earlier export"
          + " in a file is replaced only when the new one is complete."
    },
    footer = {
      "  coppice export backup-0108 --resume",
      "  coppice export backup.npy     # also writes backup.ids.npy",
      "  coppice export backup.jsonl --seeds db1:7400",
      "  coppice export drive.parquet --filter-file drive.json"
    })
public final class ExportCommand implements Callable<Integer> {
  /** A node keeps at most this many export cursors open. */
  private static final int MAX_THREAD_COUNT = 64;

  private record Report(long pointCount, List<String> files, String startedAt, int keptPartCount) {}

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "OUTPUT",
      description = "A new directory, or a file name that ends in .npy, .jsonl, .parquet or .csv.")
  private Path output;

  @Option(
      names = "--resume",
      description = "Continue an unfinished export in the directory, and keep its intact parts.")
  private boolean isResumed;

  @Option(
      names = "--overwrite",
      description =
          "Replace a file that is not an earlier export of the same collection and filter.")
  private boolean overwritesFile;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "The parts that are written at a time (default: ${DEFAULT-VALUE}).")
  private int threadCount = 8;

  @Mixin private final FilterOptions filterOptions = new FilterOptions();
  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  private @Nullable Filter filter;

  @Override
  public Integer call() throws IOException {
    Arguments.checkRange("--parallel", threadCount, 1, MAX_THREAD_COUNT);
    boolean isFile = PointWriter.isFileName(output);
    if (isFile && isResumed) {
      throw new IllegalArgumentException(
          "--resume needs a directory, but %s names a file".formatted(output));
    }
    if (!isFile && overwritesFile) {
      throw new IllegalArgumentException(
          "--overwrite needs a file, but %s names a directory".formatted(output));
    }
    filter = filterOptions.readFilter();
    if (!isFile && filter != null) {
      throw new IllegalArgumentException(
          "a filter needs a file, but %s names a directory".formatted(output));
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
                : "Exported %s to %s%s."
                    .formatted(
                        formatCount(report.pointCount(), "point"),
                        String.join(" and ", report.files()),
                        report.keptPartCount() == 0
                            ? ""
                            : ", with %s from the run that started at %s"
                                .formatted(
                                    formatCount(report.keptPartCount(), "part"),
                                    report.startedAt())));
    return ExitCode.OK;
  }

  private Report exportParts(CoppiceClient client) throws IOException {
    try (var writer =
            new PartWriter(
                output,
                client.getCollectionKey(),
                client.getSettings().dimension(),
                client.getSettings().shardCount(),
                client.getFields(),
                isResumed);
        ProgressBar progress = startProgress(client)) {
      int keptPartCount = client.getSettings().shardCount() - writer.findMissingParts().size();
      progress.stepTo(writer.getPointCount());
      new PartExporter(client::exportShard, writer, progress::stepBy).exportParts(threadCount);
      progress.maxHint(progress.getCurrent());
      return new Report(
          writer.getPointCount(), List.of(output.toString()), writer.getStartTime(), keptPartCount);
    }
  }

  private Report exportFile(CoppiceClient client) throws IOException {
    var lastShardIndex = new AtomicInteger(-1);
    return new OverloadRetry()
        .runAttempts(() -> writeFile(client, lastShardIndex), lastShardIndex::get);
  }

  /** Sets {@code lastShardIndex} to the ID shard of each batch that it has written. */
  private Report writeFile(CoppiceClient client, AtomicInteger lastShardIndex) throws IOException {
    String startedAt = Instant.now().toString();
    try (PointWriter writer =
            PointWriter.create(
                output,
                client.getSettings().dimension(),
                ExportSource.create(client.getCollectionKey(), filter),
                overwritesFile);
        ProgressBar progress = startProgress(client)) {
      readPoints(
          client,
          batch -> {
            try {
              writer.writeBatch(batch);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            progress.stepBy(batch.ids().length);
            if (batch.ids().length > 0) {
              lastShardIndex.set(
                  Ids.findShardIndex(batch.ids()[0], client.getSettings().shardCount()));
            }
          });
      progress.maxHint(progress.getCurrent());
      return new Report(
          progress.getCurrent(),
          writer.commit().stream().map(Path::toString).toList(),
          startedAt,
          0);
    }
  }

  private void readPoints(CoppiceClient client, Consumer<PointBatch> consumer) {
    if (filter == null) {
      client.export(consumer);
      return;
    }
    Scroll scroll = Scroll.create(filter, Limits.MAX_SCROLL_LIMIT);
    do {
      PointPage page = client.scrollPoints(scroll);
      consumer.accept(page.points());
      scroll = scroll.withCursor(page.nextCursor());
    } while (scroll.cursor() != null);
  }

  private static ProgressBar startProgress(CoppiceClient client) {
    ClusterStatus status = client.getStatusSummary();
    // A summary omits small collections.
    long pointCount =
        status.collections().stream()
            .filter(collection -> collection.spec().equals(client.getSpec()))
            .mapToLong(CollectionStatus::pointCount)
            .findAny()
            .orElse(0);
    return ProgressBars.start("Exporting", pointCount);
  }
}
