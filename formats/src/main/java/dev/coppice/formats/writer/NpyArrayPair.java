package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportTrailer;
import dev.coppice.formats.npy.NpyAppender;
import dev.coppice.formats.npy.NpyType;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Appends float32 vectors to one .npy file and their uint64 ids to another. */
final class NpyArrayPair implements Closeable {
  private final Path vectorPath;
  private final NpyAppender vectors;
  private final NpyAppender ids;
  private long rowCount;

  NpyArrayPair(Path vectorPath, Path idPath, int dimension) throws IOException {
    this.vectorPath = vectorPath;
    vectors = new NpyAppender(vectorPath, NpyType.FLOAT32, dimension);
    ids = new NpyAppender(idPath, NpyType.UINT64);
  }

  long getRowCount() {
    return rowCount;
  }

  void appendBatch(PointBatch batch) throws IOException {
    vectors.appendFloats(batch.vectors());
    ids.appendLongs(batch.ids());
    rowCount += batch.ids().length;
  }

  /** Completes both files, and returns the trailer. The trailer itself is not yet durable. */
  ExportTrailer finishFiles() throws IOException {
    var trailer = new ExportTrailer(vectors.finishFile(), ids.finishFile());
    trailer.appendTo(vectorPath);
    return trailer;
  }

  @Override
  public void close() throws IOException {
    try (ids) {
      vectors.close();
    }
  }
}
