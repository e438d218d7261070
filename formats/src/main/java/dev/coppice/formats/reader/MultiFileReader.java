package dev.coppice.formats.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.csv.CsvValues;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The points of several files under a directory, one file after another. A subdirectory {@code
 * KEY=VALUE} is a column of its files, as in the datasets of Hive, Spark and Arrow.
 */
final class MultiFileReader implements PointSource {
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** {@code pathPayload} has the stored columns of the file's path. */
  private record TableFile(PointReader reader, byte[] pathPayload, List<String> ignoredColumns) {}

  private final List<TableFile> files;

  /** The index of each file's first row, and then the row count. */
  private final long[] firstRows;

  private final SourceSummary summary;

  /** The ids are the row indexes, counted across all files. */
  private final boolean hasRowIds;

  MultiFileReader(Path directory, List<Path> paths, ReadOptions options) throws IOException {
    if (options.idsFile() != null) {
      throw new IllegalArgumentException(directory + ": --ids applies only to a single file");
    }
    hasRowIds = options.ignoresIds();
    files =
        paths.stream()
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    path ->
                        openFile(
                            directory
                                .toAbsolutePath()
                                .normalize()
                                .relativize(path.toAbsolutePath().normalize()),
                            path,
                            options)))
            .filter(file -> file.reader().getRowCount() > 0)
            .toList();
    if (files.isEmpty()) {
      throw new IllegalArgumentException(directory + ": the files have no data rows");
    }
    firstRows = new long[files.size() + 1];
    for (int index = 0; index < files.size(); index++) {
      firstRows[index + 1] = firstRows[index] + files.get(index).reader().getRowCount();
    }
    summary =
        new SourceSummary(
            hasRowIds
                ? getRowCount()
                : IdCounts.countIds(this::getId, getRowCount()).distinctCount(),
            files.getFirst().reader().getSummary().idSource(),
            files.stream()
                .flatMap(
                    file ->
                        Stream.concat(
                            file.ignoredColumns().stream(),
                            file.reader().getSummary().ignoredColumns().stream()))
                .distinct()
                .toList(),
            files.stream().anyMatch(file -> file.reader().getSummary().isHeaderMissing()),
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
      TableFile file = files.get(index);
      long idOffset = hasRowIds ? firstRows[index] : 0;
      file.reader()
          .forEachBatch(
              Math.max(0, firstRow - firstRows[index]),
              batch -> consumer.accept(addKeys(shiftIds(batch, idOffset), file.pathPayload())));
    }
  }

  @Override
  public void close() {
    files.forEach(file -> file.reader().close());
  }

  private long getId(long row) {
    int position = Arrays.binarySearch(firstRows, row);
    int index = position >= 0 ? position : -position - 2;
    return files.get(index).reader().getId(row - firstRows[index]);
  }

  private static PointBatch shiftIds(PointBatch batch, long offset) {
    return new PointBatch(
        Arrays.stream(batch.ids()).map(id -> id + offset).toArray(),
        batch.vectors(),
        batch.payloads());
  }

  private static PointBatch addKeys(PointBatch batch, byte[] keys) {
    return keys.length == 0
        ? batch
        : new PointBatch(
            batch.ids(),
            batch.vectors(),
            IntStream.range(0, batch.ids().length)
                .mapToObj(row -> PayloadLayout.combinePayloads(keys, batch.getPayload(row)))
                .toList());
  }

  private static TableFile openFile(Path relativePath, Path path, ReadOptions options) {
    var names = new ArrayList<String>();
    var values = new ArrayList<String>();
    InputPaths.streamNames(relativePath.resolveSibling(""))
        .filter(name -> name.indexOf('=') > 0)
        .forEach(
            name -> {
              names.add(decodeName(name.substring(0, name.indexOf('='))));
              values.add(decodeName(name.substring(name.indexOf('=') + 1)));
            });
    PointReader reader =
        openReader(path, options.withPayloads(options.payloads().withoutColumns(names)));
    try {
      var columns = new Columns(options);
      columns.selectId("", IdColumn.Origin.DECLARED);
      columns.ignoreColumns(names.stream().filter(name -> !columns.isStored(name)).toList());
      byte[] pathPayload =
          new PayloadLayout(names, columns, _ -> true, /* allowsAbsentNames= */ true)
              .createPayload(
                  (column, type) ->
                      values.get(column).equals(NULL_PARTITION)
                          ? "null"
                          : CsvValues.convertField(values.get(column), type));
      return new TableFile(reader, pathPayload, columns.getIgnoredNames());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          path + ": in the names of its directories, " + e.getMessage(), e);
    }
  }

  private static PointReader openReader(Path path, ReadOptions options) {
    try {
      var reader = new PointReader(path, options, /* allowsEmpty= */ true);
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

  /** These names have percent escapes, but a plus sign stands for itself. */
  private static String decodeName(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }
}
