package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.OutputFiles;
import dev.coppice.formats.export.ExportIdFiles;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.export.JsonLinesChecksum;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.InputFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.lang3.Strings;

/**
 * Writes an export. At every instant, the earlier export or the new one can be imported. A second
 * writer for the same file is refused.
 */
public interface PointWriter extends Closeable {
  /** Returns whether {@code path} names a file, as opposed to a directory of parts. */
  static boolean isFileName(Path path) {
    return !Files.isDirectory(path)
        && (Files.exists(path)
            || FileFormat.findByExtension(path).isPresent()
            || InputFiles.isGzip(path));
  }

  /**
   * Creates a writer for the format that the extension of {@code path} denotes.
   *
   * @param overwrites whether it may replace files that are not an export
   */
  static PointWriter create(Path path, int dimension, boolean overwrites) throws IOException {
    Path directory = AtomicFile.resolveLinks(path).resolveSibling("");
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    return switch (InputFiles.isGzip(path) ? null : FileFormat.findByExtension(path).orElse(null)) {
      case NPY -> {
        // The ids file counts too, unless it belongs to an export at path.
        boolean hasIds = OutputFiles.hasData(ExportIdFiles.selectOutputPath(path));
        if (!overwrites
            && OutputFiles.hasData(path)
            && !ExportTrailer.isPresent(InputFiles.mapFile(path))) {
          throw createOverwriteError(path);
        }
        if (!overwrites && hasIds && !OutputFiles.hasData(path)) {
          throw createOverwriteError(ExportIdFiles.selectOutputPath(path));
        }
        yield new NpyPointWriter(path, dimension);
      }
      case JSONL -> {
        if (!overwrites
            && OutputFiles.hasData(path)
            && !OutputFiles.startsWithKey(path, JsonLinesChecksum.VERSION_KEY)) {
          throw createOverwriteError(path);
        }
        yield new SingleFileWriter(path, JsonLinesEncoder::new);
      }
      case PARQUET -> createTableWriter(path, overwrites, ParquetEncoder::new);
      case CSV -> {
        char delimiter = Strings.CI.endsWith(path.toString(), ".tsv") ? '\t' : ',';
        yield createTableWriter(path, overwrites, file -> new CsvEncoder(file, delimiter));
      }
      case null, default ->
          throw new IllegalArgumentException(
              path
                  + ": an export is a directory, or a file that ends in .npy, .jsonl, .parquet or"
                  + " .csv");
    };
  }

  /** A table has no mark of an export, so it may be anyone's. */
  private static PointWriter createTableWriter(
      Path path, boolean overwrites, IOFunction<Path, PointEncoder> openEncoder)
      throws IOException {
    if (!overwrites && OutputFiles.hasData(path)) {
      throw new IllegalArgumentException(
          path + " exists; choose another name, or pass --overwrite");
    }
    return new SingleFileWriter(path, openEncoder);
  }

  private static IllegalArgumentException createOverwriteError(Path path) {
    return new IllegalArgumentException(
        path
            + " exists, and is not part of a complete export; choose another name, or pass"
            + " --overwrite");
  }

  void writeBatch(PointBatch batch) throws IOException;

  /** Makes the export durable under its final names, and returns them. */
  List<Path> commit() throws IOException;
}
