package dev.coppice.formats.reader;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.ComponentOrder;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** The points of several files under a directory, one file after another. */
final class MultiFileReader implements PointSource {
  private final List<PointReader> files;

  /** The index of each file's first row, and then the row count. */
  private final long[] firstRows;

  private final SourceSummary summary;

  /** The ids are the row indexes, counted across all files. */
  private final boolean hasRowIds;

  MultiFileReader(
      Path directory,
      InputPaths.Selection selection,
      ReadOptions options,
      boolean readsSharedDirectories)
      throws IOException {
    if (options.idsFile() != null) {
      throw new IllegalArgumentException(directory + ": --ids applies only to a single file");
    }
    hasRowIds = options.ignoresIds();
    List<PointReader> allFiles =
        selection.files().stream()
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    path ->
                        openReader(
                            path,
                            new PathColumns(path, directory, options, readsSharedDirectories),
                            options)))
            .toList();
    files = allFiles.stream().filter(file -> file.getRowCount() > 0).toList();
    if (files.isEmpty() && allFiles.stream().anyMatch(PointReader::lacksRows)) {
      throw new IllegalArgumentException(directory + ": the files have no data rows");
    }
    if (!files.isEmpty()) {
      options
          .payloads()
          .checkNamesOccur(name -> files.stream().anyMatch(file -> file.hasPayloadName(name)));
    }
    if (options.componentOrder() != ComponentOrder.FILE) {
      checkComponentNames(files);
    }
    firstRows = new long[files.size() + 1];
    for (int index = 0; index < files.size(); index++) {
      firstRows[index + 1] = firstRows[index] + files.get(index).getRowCount();
    }
    summary =
        new SourceSummary(
            hasRowIds
                ? getRowCount()
                : IdCounts.countIds(this::getId, getRowCount()).distinctCount(),
            (files.isEmpty() ? allFiles : files).getFirst().getSummary().idSource(),
            files.stream()
                .flatMap(file -> file.getSummary().ignoredColumns().stream())
                .distinct()
                .toList(),
            selection.skippedFiles().stream().map(Path::toString).toList(),
            files.stream().anyMatch(file -> file.getSummary().isHeaderMissing()),
            null);
  }

  @Override
  public long getRowCount() {
    return firstRows[files.size()];
  }

  @Override
  public SourceSummary getSummary() {
    return summary;
  }

  @Override
  public void forEachBatch(long firstRow, Consumer<PointBatch> consumer) {
    for (int index = 0; index < files.size(); index++) {
      long idOffset = hasRowIds ? firstRows[index] : 0;
      files
          .get(index)
          .forEachBatch(
              Math.max(0, firstRow - firstRows[index]),
              batch -> consumer.accept(shiftIds(batch, idOffset)));
    }
  }

  @Override
  public void warnAboutMetric(Metric metric) {
    files.forEach(file -> file.warnAboutMetric(metric));
  }

  @Override
  public void close() {
    files.forEach(PointReader::close);
  }

  private long getId(long row) {
    int position = Arrays.binarySearch(firstRows, row);
    int index = position >= 0 ? position : -position - 2;
    return files.get(index).getId(row - firstRows[index]);
  }

  private static PointBatch shiftIds(PointBatch batch, long offset) {
    return new PointBatch(
        Arrays.stream(batch.ids()).map(id -> id + offset).toArray(),
        batch.vectors(),
        batch.payloads());
  }

  /**
   * Names such as lat and lon have no order of their own, so only another file can contradict them.
   */
  private static void checkComponentNames(List<PointReader> files) {
    List<PointReader> namedFiles =
        files.stream().filter(file -> !file.getComponentNames().isEmpty()).toList();
    for (PointReader file : namedFiles) {
      List<String> names = file.getComponentNames();
      List<String> firstNames = namedFiles.getFirst().getComponentNames();
      if (!String.join("\n", names).equalsIgnoreCase(String.join("\n", firstNames))) {
        throw new IllegalArgumentException(
            ("%s has the components %s, but %s has %s; give them the same columns in the same"
                    + " order, or pass --component-order file to keep their positions")
                .formatted(
                    file.getPath(),
                    Columns.quoteNames(names),
                    namedFiles.getFirst().getPath(),
                    Columns.quoteNames(firstNames)));
      }
    }
  }

  private static PointReader openReader(Path path, PathColumns pathColumns, ReadOptions options) {
    try {
      var reader = new PointReader(path, pathColumns, /* allowsEmpty= */ true);
      if (reader.getRowCount() > 0 && !reader.hasDeclaredIds() && !options.ignoresIds()) {
        throw new IllegalArgumentException(
            path
                + ": several files need ids; pass --id-column NAME, or list the files and pass"
                + " --row-ids to number their rows in that order");
      }
      return reader;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
