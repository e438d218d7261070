package dev.coppice.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.coppice.server.runtime.Linux;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/**
 * An empty file by which {@code coppice init --data-dir} lets the node of one data directory found
 * a cluster. It counts only in tmpfs, so no backup, disk image or new container has it, and only if
 * it belongs to root or to the node's user.
 *
 * <p>The node must delete it, which the sticky bit of {@code /dev/shm} forbids for a file of root.
 * So it has a directory of its own, which root makes writable for all users.
 */
final class FoundingPermissionFile {
  private static final Path OWN_PROCESS = Path.of("/proc/self");

  private final Path memoryDirectory;
  private final Path directory;
  private final Path path;

  /** {@code dataDirectory} must exist. Any of its paths leads to the same file. */
  FoundingPermissionFile(Path memoryDirectory, Path dataDirectory) throws IOException {
    this.memoryDirectory = memoryDirectory;
    byte[] key = dataDirectory.toRealPath().toString().getBytes(UTF_8);
    directory = memoryDirectory.resolve("coppice-init-" + UUID.nameUUIDFromBytes(key));
    path = directory.resolve("permission");
  }

  Path getPath() {
    return path;
  }

  void grantPermission() throws IOException {
    if (!Linux.isTmpfs(memoryDirectory)) {
      throw new IOException(
          "%s is not in tmpfs; start the nodes, and run `coppice init --seeds HOST:PORT` instead"
              .formatted(memoryDirectory));
    }
    try {
      if (!isTrusted(directory)) {
        Files.createDirectory(directory);
      }
      if (isRoot()) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
      }
      if (!isTrusted(path)) {
        Files.createFile(path);
      }
    } catch (FileAlreadyExistsException e) {
      if (!isGranted()) {
        throw new IOException(
            "%s belongs to another user; delete it, or use `coppice init --seeds HOST:PORT`"
                .formatted(e.getFile()),
            e);
      }
    }
  }

  boolean isGranted() throws IOException {
    return Files.exists(path, NOFOLLOW_LINKS)
        && isTrusted(directory)
        && isTrusted(path)
        && Linux.isTmpfs(memoryDirectory);
  }

  void revokePermission() throws IOException {
    if (isGranted()) {
      Files.deleteIfExists(path);
      // It remains, without effect, if it belongs to root or holds another file.
      var _ = directory.toFile().delete();
    }
  }

  static boolean isRoot() throws IOException {
    return hasOwner(OWN_PROCESS.toRealPath(), 0);
  }

  /** Returns false if {@code file} is absent or belongs to another user than this process. */
  static boolean isOwnFile(Path file) throws IOException {
    return hasOwner(file, (int) Files.getAttribute(OWN_PROCESS, "unix:uid"));
  }

  private static boolean isTrusted(Path file) throws IOException {
    return isOwnFile(file) || hasOwner(file, 0);
  }

  private static boolean hasOwner(Path file, int userId) throws IOException {
    try {
      return (int) Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS) == userId;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
