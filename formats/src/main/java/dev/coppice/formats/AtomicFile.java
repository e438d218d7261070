package dev.coppice.formats;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that appears under its name only when it is complete and durable. It replaces the target
 * of a symbolic link, and keeps the permissions of the file that it replaces.
 */
public final class AtomicFile implements Closeable {
  /** Linux has the same limit. */
  private static final int MAX_LINK_COUNT = 40;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path path;
  private final Path temporaryPath;
  private final @Nullable PosixFileAttributes replacedAttributes;

  /**
   * Also deletes the other temporary files of {@code name}. Killed processes leave them; a
   * concurrent writer whose file is deleted fails.
   */
  public AtomicFile(Path name) throws IOException {
    path = resolveLinks(name);
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(name + " is not a regular file");
    }
    replacedAttributes =
        Files.exists(path) ? Files.readAttributes(path, PosixFileAttributes.class) : null;
    deleteSiblings(path, "\\.\\d+\\.tmp");
    // Process ids are not unique among containers that share a volume.
    temporaryPath = Path.of(path + "." + Long.toUnsignedString(RANDOM.nextLong()) + ".tmp");
    temporaryPath.toFile().deleteOnExit();
    if (replacedAttributes == null) {
      Files.createFile(temporaryPath);
    } else {
      Files.createFile(
          temporaryPath,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  /** Returns the absolute path that {@code name} leads to. That file need not exist. */
  public static Path resolveLinks(Path name) throws IOException {
    Path target = name.toAbsolutePath();
    for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
      if (linkCount == MAX_LINK_COUNT) {
        throw new IllegalArgumentException(name + ": too many levels of symbolic links");
      }
      target = target.resolveSibling(Files.readSymbolicLink(target));
    }
    return target;
  }

  /** Deletes the files whose name is that of {@code path}, followed by {@code suffixPattern}. */
  public static void deleteSiblings(Path path, String suffixPattern) throws IOException {
    var pattern =
        Pattern.compile(Pattern.quote(String.valueOf(path.getFileName())) + suffixPattern);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(path.resolveSibling("."))) {
      for (Path sibling : siblings) {
        if (pattern.matcher(String.valueOf(sibling.getFileName())).matches()) {
          Files.deleteIfExists(sibling);
        }
      }
    }
  }

  /** Makes a file or the entries of a directory durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Renames a file within its directory, atomically and durably. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    syncPath(target.resolveSibling("."));
  }

  /** Returns the path that {@link #commit} replaces. */
  public Path getPath() {
    return path;
  }

  /** Returns the path to write the content to. The file exists, and must not be created again. */
  public Path getTemporaryPath() {
    return temporaryPath;
  }

  /** Makes the content durable without publishing it. */
  public void sync() throws IOException {
    if (replacedAttributes != null) {
      copyAttributes(replacedAttributes, temporaryPath);
    }
    syncPath(temporaryPath);
  }

  /** Replaces the file with the content that has been written. */
  public void commit() throws IOException {
    sync();
    renameFile(temporaryPath, path);
  }

  /** Discards content that has not been committed. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(temporaryPath);
  }

  /**
   * Gives {@code target} the permissions, and where that is allowed the owner and the group. Those
   * of a directory are only added.
   */
  public static void copyAttributes(PosixFileAttributes attributes, Path target)
      throws IOException {
    var view =
        Files.getFileAttributeView(target, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    try {
      view.setGroup(attributes.group());
      view.setOwner(attributes.owner());
    } catch (FileSystemException _) {
      // Only root may change the owner, and only a member may select a group.
    }
    PosixFileAttributes actual = view.readAttributes();
    Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
    if (!actual.group().equals(attributes.group())) {
      permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
    }
    if (attributes.isDirectory()) {
      permissions.removeAll(PosixFilePermissions.fromString("--x--x--x"));
      // The group's bits are also the mask of an inherited ACL.
      permissions.addAll(actual.permissions());
      // The directory's other writers may be in any class of this file, for example by an ACL.
      if (attributes.permissions().contains(PosixFilePermission.GROUP_WRITE)
          || attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
        permissions.addAll(PosixFilePermissions.fromString("rw-rw-rw-"));
      }
    }
    // A file system with fixed permissions refuses the call.
    if (!actual.permissions().equals(permissions)) {
      view.setPermissions(permissions);
    }
  }
}
