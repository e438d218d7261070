package dev.coppice.cli.format;

import dev.coppice.client.PointBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes float32 vectors with an {@link ExportTrailer}, and uint64 ids in a second .npy file. */
final class NpyPointWriter implements PointWriter {
  private final List<Path> paths;
  private final AtomicFile vectorFile;
  private final AtomicFile idFile;
  private final NpyArrayPair arrays;

  NpyPointWriter(Path path, int dimension) throws IOException {
    paths = List.of(path, ExportTrailer.getIdPath(path));
    vectorFile = new AtomicFile(paths.getFirst());
    idFile = new AtomicFile(paths.getLast());
    arrays = new NpyArrayPair(vectorFile.getTemporaryPath(), idFile.getTemporaryPath(), dimension);
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    arrays.appendBatch(batch);
  }

  @Override
  public List<Path> commit() throws IOException {
    arrays.close();
    ExportTrailer.append(vectorFile.getTemporaryPath(), idFile.getTemporaryPath());
    // Both files are durable before either replaces an earlier export.
    vectorFile.sync();
    idFile.commit();
    vectorFile.commit();
    return paths;
  }

  @Override
  public void close() throws IOException {
    try (vectorFile;
        idFile) {
      arrays.close();
    }
  }
}
