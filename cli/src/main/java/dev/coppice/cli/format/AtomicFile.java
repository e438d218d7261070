package dev.coppice.cli.format;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A file that appears under its name only when it is complete and durable. */
public final class AtomicFile implements Closeable {
  private final Path path;
  private final Path temporaryPath;

  /** Also deletes the temporary files that killed processes have left for {@code path}. */
  public AtomicFile(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    temporaryPath =
        path.resolveSibling(path.getFileName() + "." + ProcessHandle.current().pid() + ".tmp");
    temporaryPath.toFile().deleteOnExit();
    var temporaryName =
        Pattern.compile(Pattern.quote(path.getFileName() + ".") + "(\\d{1,9})\\.tmp");
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(this.path.resolveSibling("."))) {
      for (Path sibling : siblings) {
        Matcher matcher = temporaryName.matcher(String.valueOf(sibling.getFileName()));
        if (matcher.matches() && ProcessHandle.of(Long.parseLong(matcher.group(1))).isEmpty()) {
          Files.deleteIfExists(sibling);
        }
      }
    }
  }

  /** Makes a file or the entries of a directory durable. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Returns the path to write the content to. */
  public Path getTemporaryPath() {
    return temporaryPath;
  }

  /** Makes the content durable without publishing it. */
  public void sync() throws IOException {
    syncPath(temporaryPath);
  }

  /** Replaces the file with the content that has been written. */
  public void commit() throws IOException {
    sync();
    Files.move(temporaryPath, path, ATOMIC_MOVE);
    syncPath(path.resolveSibling("."));
  }

  /** Discards content that has not been committed. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(temporaryPath);
  }
}
