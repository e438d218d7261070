package dev.coppice.bench.history;

import dev.coppice.bench.Json;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Writes a {@link HistoryFile}, and provides its clock. Thread-safe. */
public final class HistoryWriter implements Closeable {
  private final long clockOffsetNanos =
      Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();
  private final BufferedWriter writer;
  private @Nullable IOException failure;

  /** Creates the file, which must not exist. */
  public HistoryWriter(Path path) throws IOException {
    writer = Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW);
    writeLine(HistoryFile.HEADER);
  }

  /** Returns the Unix time at which this writer was created, plus the monotonic time since. */
  public long getNowNanos() {
    return System.nanoTime() + clockOffsetNanos;
  }

  /** Appends {@code event}. {@link #finishFile} reports a failure to do so. */
  public void add(HistoryEvent event) {
    writeLine(Json.MAPPER.writeValueAsString(event));
  }

  /** Marks the history as complete. Call it when every request has ended and has been added. */
  public synchronized void finishFile() throws IOException {
    writeLine(HistoryFile.TRAILER);
    if (failure != null) {
      throw failure;
    }
    writer.flush();
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  private synchronized void writeLine(String line) {
    if (failure == null) {
      try {
        writer.append(line).append('\n');
      } catch (IOException e) {
        failure = e;
      }
    }
  }
}
