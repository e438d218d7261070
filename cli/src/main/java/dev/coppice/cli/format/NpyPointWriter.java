package dev.coppice.cli.format;

import dev.coppice.bench.npy.NpyAppender;
import dev.coppice.bench.npy.NpyType;
import dev.coppice.client.PointBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes float32 vectors with an {@link ExportTrailer}, and uint64 ids in a second .npy file. */
final class NpyPointWriter implements PointWriter {
  private final List<Path> paths;
  private final AtomicFile vectorFile;
  private final AtomicFile idFile;
  private final NpyAppender vectors;
  private final NpyAppender ids;
  private boolean isFinished;

  NpyPointWriter(Path path, int dimension) throws IOException {
    paths = List.of(path, ExportTrailer.getIdPath(path));
    vectorFile = new AtomicFile(paths.getFirst());
    idFile = new AtomicFile(paths.getLast());
    vectors = new NpyAppender(vectorFile.getTemporaryPath(), NpyType.FLOAT32, dimension);
    ids = new NpyAppender(idFile.getTemporaryPath(), NpyType.UINT64);
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    vectors.appendFloats(batch.vectors());
    ids.appendLongs(batch.ids());
  }

  @Override
  public List<Path> commit() throws IOException {
    finishArrays();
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
      finishArrays();
    }
  }

  private void finishArrays() throws IOException {
    if (!isFinished) {
      isFinished = true;
      try (ids) {
        vectors.close();
      }
    }
  }
}
