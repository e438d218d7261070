package dev.coppice.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.coppice.server.runtime.Linux;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;

/**
 * An empty file by which {@code coppice init --data-dir} lets one user's node on one data directory
 * found a cluster. It counts only in tmpfs, so no backup, disk image or new container has it.
 */
final class FoundingPermissionFile {
  private final Path memoryDirectory;
  private final Path path;

  /** {@code dataDirectory} must exist. Any of its paths leads to the same file. */
  FoundingPermissionFile(Path memoryDirectory, Path dataDirectory) throws IOException {
    this.memoryDirectory = memoryDirectory;
    String key = System.getProperty("user.name") + "@" + dataDirectory.toRealPath();
    path = memoryDirectory.resolve("coppice-init-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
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
      Files.createFile(path);
    } catch (FileAlreadyExistsException e) {
      if (!isGranted()) {
        throw new IOException(
            "%s belongs to another user; delete it, or use `coppice init --seeds HOST:PORT`"
                .formatted(path),
            e);
      }
    }
  }

  boolean isGranted() throws IOException {
    return Files.exists(path, NOFOLLOW_LINKS) && isOwnFile(path) && Linux.isTmpfs(memoryDirectory);
  }

  void revokePermission() throws IOException {
    if (isGranted()) {
      Files.deleteIfExists(path);
    }
  }

  /** Returns false if {@code file} is absent or belongs to another user than this process. */
  static boolean isOwnFile(Path file) throws IOException {
    try {
      return Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
