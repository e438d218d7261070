package dev.coppice.cli.format;

import dev.coppice.client.PointBatch;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Writes one object per line. Ids are strings, and components parse back to the same float32. */
final class JsonLinesPointWriter implements PointWriter {
  private record Point(String id, float[] vector) {}

  private final Path path;
  private final int dimension;
  private final AtomicFile file;
  private final BufferedWriter output;

  JsonLinesPointWriter(Path path, int dimension) throws IOException {
    this.path = path;
    this.dimension = dimension;
    file = new AtomicFile(path);
    output = Files.newBufferedWriter(file.getTemporaryPath());
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    for (int row = 0; row < batch.ids().length; row++) {
      var point =
          new Point(
              Long.toUnsignedString(batch.ids()[row]),
              Arrays.copyOfRange(batch.vectors(), row * dimension, (row + 1) * dimension));
      output.append(Json.MAPPER.writeValueAsString(point)).append('\n');
    }
  }

  @Override
  public List<Path> commit() throws IOException {
    output.close();
    file.commit();
    return List.of(path);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      output.close();
    }
  }
}
