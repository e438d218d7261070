package dev.coppice.cli.format;

import dev.coppice.bench.npy.NpyAppender;
import dev.coppice.bench.npy.NpyType;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Stores the rows of a text file as .npy files, so that the text is parsed only once. */
final class RowSpool implements Closeable {
  private static final int BUFFERED_COMPONENTS = 1 << 16;

  private final int dimension;
  private final NpyAppender vectorFile;
  private final NpyAppender idFile;
  private final FloatArrayList vectors = new FloatArrayList();
  private final LongArrayList ids = new LongArrayList();
  private boolean isEmpty = true;
  private boolean hasIds;

  RowSpool(Path vectorPath, Path idPath, int dimension) throws IOException {
    this.dimension = dimension;
    vectorFile = new NpyAppender(vectorPath, NpyType.FLOAT32, dimension);
    idFile = new NpyAppender(idPath, NpyType.UINT64);
  }

  boolean hasIds() {
    return hasIds;
  }

  void addRow(OptionalLong id, FloatArrayList vector) throws IOException {
    if (vector.size() != dimension) {
      throw new IllegalArgumentException(
          "the vector has %d components, but the cluster has dimension=%d"
              .formatted(vector.size(), dimension));
    }
    if (!isEmpty && id.isPresent() != hasIds) {
      throw new IllegalArgumentException(
          hasIds ? "the id is missing" : "the row has an id, but earlier rows have none");
    }
    isEmpty = false;
    hasIds = id.isPresent();
    id.ifPresent(ids::add);
    vectors.addAll(vector);
    if (vectors.size() >= BUFFERED_COMPONENTS) {
      flushBuffers();
    }
  }

  @Override
  public void close() throws IOException {
    try (vectorFile;
        idFile) {
      flushBuffers();
    }
  }

  private void flushBuffers() throws IOException {
    vectorFile.appendFloats(vectors.toFloatArray());
    idFile.appendLongs(ids.toLongArray());
    vectors.clear();
    ids.clear();
  }
}
