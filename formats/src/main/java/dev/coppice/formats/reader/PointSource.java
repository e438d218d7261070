package dev.coppice.formats.reader;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Points that can be read repeatedly, always in the same order, and in bounded memory. */
public interface PointSource extends Closeable {
  /**
   * Opens a vector file, the files of a glob, the directory of an export or a directory of tables,
   * and checks its structure.
   */
  static PointSource open(Path path, ReadOptions options) throws IOException {
    return open(List.of(path), options);
  }

  /** Opens one path of any kind, or several files in the given order. */
  static PointSource open(List<Path> paths, ReadOptions options) throws IOException {
    return open(paths, options, /* readsSharedDirectories= */ true);
  }

  /**
   * Without {@code readsSharedDirectories}, it ignores each directory {@code KEY=VALUE} that all
   * files share.
   */
  static PointSource open(List<Path> paths, ReadOptions options, boolean readsSharedDirectories)
      throws IOException {
    if (paths.size() != 1) {
      return new MultiFileReader(
          InputPaths.findCommonDirectory(paths),
          new InputPaths.Selection(paths, List.of()),
          options,
          readsSharedDirectories);
    }
    Path path = paths.getFirst();
    boolean isGlob = InputPaths.isGlob(path);
    if (!isGlob && !Files.isDirectory(path)) {
      return new PointReader(
          path,
          new PathColumns(path, path, options, readsSharedDirectories),
          /* allowsEmpty= */ false);
    }
    InputPaths.Selection selection =
        isGlob ? InputPaths.expandGlob(path, options) : InputPaths.listTables(path, options);
    if (selection.files().isEmpty()) {
      return new PartReader(path, options);
    }
    if (options.ignoresIds()) {
      throw new IllegalArgumentException(
          path + ": --row-ids needs the files as separate arguments, which give their order");
    }
    return new MultiFileReader(
        isGlob ? InputPaths.findGlobRoot(path) : path, selection, options, readsSharedDirectories);
  }

  long getRowCount();

  SourceSummary getSummary();

  /** Returns the fields that the points' collection had, if the source records them. */
  default Fields getFields() {
    return Fields.NONE;
  }

  /** Logs a warning if the source states that it is meant for another metric. */
  default void warnAboutMetric(Metric metric) {}

  /** Passes the rows from {@code firstRow} on, and throws at a component that is not finite. */
  void forEachBatch(long firstRow, Consumer<PointBatch> consumer);
}
