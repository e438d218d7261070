package dev.coppice.formats.writer;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;

/** Writes an export that is one file, under a temporary name until it is complete. */
final class SingleFileWriter implements PointWriter {
  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final Path path;
  private final AtomicFile file;
  private final PointEncoder encoder;

  /** {@code openEncoder} receives the temporary file, which exists and is empty. */
  SingleFileWriter(Path path, IOFunction<Path, PointEncoder> openEncoder) throws IOException {
    this.path = path;
    try {
      resources.push(ExportLock.lockFile(path));
      file = new AtomicFile(path);
      resources.push(file);
      encoder = openEncoder.apply(file.getTemporaryPath());
      resources.push(encoder);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    int dimension = batch.getRowLength();
    for (int row = 0; row < batch.ids().length; row++) {
      encoder.writePoint(
          batch.ids()[row],
          Arrays.copyOfRange(batch.vectors(), row * dimension, (row + 1) * dimension),
          batch.getPayload(row));
    }
  }

  @Override
  public List<Path> commit() throws IOException {
    encoder.finishFile();
    file.commit();
    return List.of(path);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(resources.toArray(Closeable[]::new));
  }
}
