package dev.coppice.cli.format;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that appears under its name only when it is complete and durable. */
public final class AtomicFile implements Closeable {
  private final Path path;
  private final Path temporaryPath;

  public AtomicFile(Path path) {
    this.path = path.toAbsolutePath();
    temporaryPath =
        path.resolveSibling(
            "%s.%d.tmp".formatted(path.getFileName(), ProcessHandle.current().pid()));
    temporaryPath.toFile().deleteOnExit();
  }

  /** Returns the path to write the content to. */
  public Path getTemporaryPath() {
    return temporaryPath;
  }

  /** Makes the content durable without publishing it. */
  public void sync() throws IOException {
    try (FileChannel channel = FileChannel.open(temporaryPath, WRITE)) {
      channel.force(true);
    }
  }

  /** Replaces the file with the content that has been written. */
  public void commit() throws IOException {
    sync();
    Files.move(temporaryPath, path, ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(path.resolveSibling("."))) {
      directory.force(true);
    }
  }

  /** Discards content that has not been committed. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(temporaryPath);
  }
}
