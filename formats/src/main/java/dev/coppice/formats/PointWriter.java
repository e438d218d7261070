package dev.coppice.formats;

import dev.coppice.client.PointBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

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
            || InputFiles.isGzip(path)
            || path.toString().endsWith(".json"));
  }

  /** Creates a writer for the format that the extension of {@code path} denotes. */
  static PointWriter create(Path path, int dimension) throws IOException {
    Path directory = AtomicFile.resolveLinks(path).resolveSibling("");
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    return switch (InputFiles.isGzip(path) ? null : FileFormat.findByExtension(path).orElse(null)) {
      case NPY -> new NpyPointWriter(path, dimension);
      case JSONL -> new JsonLinesPointWriter(path, dimension);
      case null, default ->
          throw new IllegalArgumentException(
              path + ": an export is a directory, or a file that ends in .npy or .jsonl");
    };
  }

  void writeBatch(PointBatch batch) throws IOException;

  /** Makes the export durable under its final names, and returns them. */
  List<Path> commit() throws IOException;
}
