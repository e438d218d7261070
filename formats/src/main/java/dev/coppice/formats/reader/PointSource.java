package dev.coppice.formats.reader;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportManifest;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.payload.Fields;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Points that can be read repeatedly, always in the same order, and in bounded memory. */
public interface PointSource extends Closeable {
  /**
   * Opens a vector file, the directory of an export or a directory of tables, and checks its
   * structure.
   */
  static PointSource open(Path path, ReadOptions options) throws IOException {
    if (!Files.isDirectory(path)) {
      return new PointReader(path, options);
    }
    List<Path> files =
        Files.exists(path.resolve(ExportManifest.FILE_NAME))
            ? List.of()
            : DirectoryReader.listFiles(path);
    return files.stream().anyMatch(file -> DirectoryReader.isTable(file, options))
        ? new DirectoryReader(path, files, options)
        : new PartReader(path, options);
  }

  long getRowCount();

  SourceSummary getSummary();

  /** Returns the fields that the points' collection had, if the source records them. */
  default Fields getFields() {
    return Fields.NONE;
  }

  /** Passes the rows from {@code firstRow} on, and throws at a component that is not finite. */
  void forEachBatch(long firstRow, Consumer<PointBatch> consumer);
}
