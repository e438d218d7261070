package dev.coppice.formats.writer;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.coppice.formats.AtomicFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;

/**
 * Excludes other exports from one destination. The lock file stays, because after a deletion two
 * processes could lock different files of one name.
 */
final class ExportLock implements Closeable {
  private final FileChannel channel;

  ExportLock(Path lockPath, Path destination) throws IOException {
    createLockFile(lockPath);
    channel = FileChannel.open(lockPath, WRITE);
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

  /** Whoever may replace the export, by the directory's permissions, must be able to lock it. */
  private static void createLockFile(Path lockPath) throws IOException {
    try {
      Files.createFile(lockPath);
    } catch (FileAlreadyExistsException _) {
      return;
    }
    Path directory = requireNonNull(lockPath.toAbsolutePath().getParent());
    AtomicFile.copyAttributes(Files.readAttributes(directory, PosixFileAttributes.class), lockPath);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
