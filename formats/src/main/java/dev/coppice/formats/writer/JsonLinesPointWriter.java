package dev.coppice.formats.writer;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.AtomicFile;
import dev.coppice.formats.Json;
import dev.coppice.formats.export.JsonLinesChecksum;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;

/** Writes one object per line. Ids are strings, and components parse back to the same float32. */
final class JsonLinesPointWriter implements PointWriter {
  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final JsonLinesChecksum checksum = new JsonLinesChecksum();
  private final Path path;
  private final int dimension;
  private final AtomicFile file;
  private final BufferedWriter output;

  /** The line that is not yet written, because the last one also takes the checksum. */
  private final Map<String, Object> pendingLine = new LinkedHashMap<>();

  JsonLinesPointWriter(Path path, int dimension) throws IOException {
    this.path = path;
    this.dimension = dimension;
    pendingLine.put(JsonLinesChecksum.VERSION_KEY, JsonLinesChecksum.VERSION);
    try {
      resources.push(ExportLock.lockFile(path));
      file = new AtomicFile(path);
      resources.push(file);
      output = Files.newBufferedWriter(file.getTemporaryPath(), WRITE);
      resources.push(output);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void writeBatch(PointBatch batch) throws IOException {
    for (int row = 0; row < batch.ids().length; row++) {
      if (pendingLine.containsKey("id")) {
        writePendingLine();
      }
      float[] vector = Arrays.copyOfRange(batch.vectors(), row * dimension, (row + 1) * dimension);
      pendingLine.put("id", Long.toUnsignedString(batch.ids()[row]));
      pendingLine.put("vector", vector);
      checksum.addRow(batch.ids()[row], vector);
    }
  }

  @Override
  public List<Path> commit() throws IOException {
    pendingLine.put(JsonLinesChecksum.CHECKSUM_KEY, checksum.getValue());
    writePendingLine();
    output.close();
    file.commit();
    return List.of(path);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(resources.toArray(Closeable[]::new));
  }

  private void writePendingLine() throws IOException {
    output.append(Json.MAPPER.writeValueAsString(pendingLine)).append('\n');
    pendingLine.clear();
  }
}
