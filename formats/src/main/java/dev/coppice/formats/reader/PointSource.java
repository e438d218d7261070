package dev.coppice.formats.reader;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.input.ReadOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Points that can be read repeatedly, always in the same order, and in bounded memory. */
public interface PointSource extends Closeable {
  /** Opens a vector file or the directory of an export, and checks its structure. */
  static PointSource open(Path path, ReadOptions options) throws IOException {
    return Files.isDirectory(path) ? new PartReader(path, options) : new PointReader(path, options);
  }

  long getRowCount();

  SourceSummary getSummary();

  /** Passes the rows from {@code firstRow} on, and throws at a component that is not finite. */
  void forEachBatch(long firstRow, Consumer<PointBatch> consumer);
}
