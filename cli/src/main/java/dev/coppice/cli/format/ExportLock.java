package dev.coppice.cli.format;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/**
 * Excludes other exports from one destination. The lock file stays, because after a deletion two
 * processes could lock different files of one name.
 */
final class ExportLock implements Closeable {
  private final FileChannel channel;

  ExportLock(Path lockPath, Path destination) throws IOException {
    channel = FileChannel.open(lockPath, CREATE, WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      // This process holds the lock.
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
    if (!isLocked) {
      throw new IllegalArgumentException(destination + ": another export is writing to it");
    }
  }

  /** Locks {@code .NAME.lock} beside the file that {@code path} leads to. */
  static ExportLock lockFile(Path path) throws IOException {
    Path target = AtomicFile.resolveLinks(path);
    return new ExportLock(target.resolveSibling("." + target.getFileName() + ".lock"), path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
