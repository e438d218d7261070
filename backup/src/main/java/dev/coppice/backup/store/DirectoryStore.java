package dev.coppice.backup.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each object in a file. It follows no symbolic link below its root, so whoever can write
 * there cannot direct a node to other files.
 */
final class DirectoryStore implements ObjectStore {
  private static final int GROUP_ALL = 0b000_111_000;
  private static final int GROUP_READ_WRITE = 0b000_110_000;

  private final Path root;

  DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String key, byte[] bytes, int byteCount) {
    try {
      Path path = resolveKey(key);
      Path directory = requireNonNull(path.getParent());
      createDirectories(directory);
      Path temporaryPath = Path.of(path + ".tmp");
      try (FileChannel channel = FileChannel.open(temporaryPath, CREATE_NEW, WRITE)) {
        shareWithGroup(temporaryPath, GROUP_READ_WRITE);
        var buffer = ByteBuffer.wrap(bytes, 0, byteCount);
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
        channel.force(true);
      }
      Files.move(temporaryPath, path, ATOMIC_MOVE);
      syncDirectory(directory);
    } catch (IOException e) {
      throw createFailure("write", key, e);
    }
  }

  @Override
  public byte @Nullable [] readObject(String key, int offset, int maxByteCount) {
    try {
      Path path = resolveKey(key);
      // Opening a named pipe would block.
      if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
        throw new IOException("it is not a regular file");
      }
      try (FileChannel channel = FileChannel.open(path, READ, NOFOLLOW_LINKS)) {
        var buffer = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, maxByteCount));
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, (long) offset + buffer.position()) < 0) {
            throw new IOException("it was truncated during the read");
          }
        }
        return buffer.array();
      }
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw createFailure("read", key, e);
    }
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    var sizesByKey = new TreeMap<String, Long>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (attributes.isRegularFile()) {
              sizesByKey.put(root.relativize(file).toString(), attributes.size());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        };
    try {
      Files.walkFileTree(resolveKey(prefix), visitor);
    } catch (IOException e) {
      throw createFailure("list", prefix, e);
    }
    return sizesByKey;
  }

  @Override
  public void deleteObject(String key) {
    try {
      Path path = resolveKey(key);
      Path directory = requireNonNull(path.getParent());
      Files.delete(path);
      syncDirectory(directory);
      // A directory directly below the root may get another object at any time.
      if (!root.equals(directory.getParent())) {
        Files.delete(directory);
      }
    } catch (NoSuchFileException | DirectoryNotEmptyException _) {
      // The object is gone in either case.
    } catch (IOException e) {
      throw createFailure("delete", key, e);
    }
  }

  private Path resolveKey(String key) throws IOException {
    Path path = root;
    for (Path segment : Path.of(key)) {
      path = path.resolve(segment);
      if (Files.isSymbolicLink(path)) {
        throw new IOException(path + " is a symbolic link");
      }
    }
    return path;
  }

  private void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectories(parent);
      Files.createDirectories(directory);
      if (directory.startsWith(root) && !directory.equals(root)) {
        shareWithGroup(directory, GROUP_ALL);
      }
      syncDirectory(parent);
    }
  }

  /**
   * Users who share the target through its group must be able to read and delete each other's
   * objects, whatever their umask.
   */
  private void shareWithGroup(Path path, int groupMode) throws IOException {
    Map<String, Object> rootAttributes = Files.readAttributes(root, "unix:mode,gid");
    if (((int) requireNonNull(rootAttributes.get("mode")) & GROUP_ALL) != GROUP_ALL) {
      return;
    }
    try {
      Files.setAttribute(path, "unix:gid", rootAttributes.get("gid"), NOFOLLOW_LINKS);
      int mode = (int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:mode", mode | groupMode, NOFOLLOW_LINKS);
    } catch (FileSystemException _) {
      // This user is not in the group, another has created the directory, or the modes are fixed.
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private UncheckedIOException createFailure(String action, String key, IOException cause) {
    String reason =
        switch (cause) {
          case AccessDeniedException e -> "permission denied for " + e.getFile();
          case FileAlreadyExistsException e -> e.getFile() + " already exists";
          case NoSuchFileException e -> e.getFile() + " does not exist";
          default -> String.valueOf(cause.getMessage());
        };
    return new UncheckedIOException(
        "cannot %s %s: %s".formatted(action, root.resolve(key), reason), cause);
  }
}
