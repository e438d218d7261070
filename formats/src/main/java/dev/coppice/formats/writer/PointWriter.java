package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.OutputFiles;
import dev.coppice.formats.export.ExportIdFiles;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.export.JsonLinesChecksum;
import dev.coppice.formats.input.FileFormat;
import dev.coppice.formats.input.InputFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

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
   * @param overwrites whether it may replace files that are not an export of {@code source}
   */
  static PointWriter create(Path path, int dimension, ExportSource source, boolean overwrites)
      throws IOException {
    Path directory = AtomicFile.resolveLinks(path).resolveSibling("");
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    return switch (InputFiles.isGzip(path) ? null : FileFormat.findByExtension(path).orElse(null)) {
      case NPY -> {
        // The ids file counts too, unless it belongs to an export at path.
        boolean hasIds = OutputFiles.hasData(ExportIdFiles.selectOutputPath(path));
        if (!overwrites && OutputFiles.hasData(path)) {
          MemorySegment file = InputFiles.mapFile(path);
          checkSource(path, ExportTrailer.isPresent(file), ExportTrailer.findSource(file), source);
        }
        if (!overwrites && hasIds && !OutputFiles.hasData(path)) {
          throw createOverwriteError(ExportIdFiles.selectOutputPath(path));
        }
        yield new NpyPointWriter(path, dimension, source);
      }
      case JSONL -> {
        if (!overwrites && OutputFiles.hasData(path)) {
          checkSource(
              path,
              OutputFiles.startsWithKey(path, JsonLinesChecksum.VERSION_KEY),
              JsonLinesChecksum.findSource(OutputFiles.readPrefix(path)),
              source);
        }
        yield new SingleFileWriter(path, file -> new JsonLinesEncoder(file, source));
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

  private static void checkSource(
      Path path, boolean isExport, @Nullable ExportSource actual, ExportSource expected) {
    if (!isExport) {
      throw createOverwriteError(path);
    }
    if (!expected.equals(actual)) {
      throw new IllegalArgumentException(
          "%s is an export %s; choose another name, or pass --overwrite"
              .formatted(
                  path,
                  actual == null
                      ? "that does not name its collection, as those up to release 0.7.0 do not"
                      : actual.collectionKey() == expected.collectionKey()
                          ? "with another selection of points (--filter)"
                          : "of another collection or cluster"));
    }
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
