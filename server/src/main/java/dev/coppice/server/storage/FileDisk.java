package dev.coppice.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.SharedArenas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} in a data directory, which it locks until it is closed.
 *
 * <p>The files are in the subdirectory {@code store}, so that {@link #quarantine} is one rename and
 * leaves anything else in the data directory alone.
 */
public final class FileDisk implements Disk, AutoCloseable {
  /** The size of a huge page. The page cache keeps an aligned write of this size in one folio. */
  static final int WRITE_BYTES = 2 << 20;

  private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(WRITE_BYTES));

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(512 << 10);

  private static final String LOCK_FILE = "lock";
  private static final String OBSOLETE_MARKER = "obsolete";
  private static final String PURGE_MARKER = "last-purge";

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  private interface IoFunction<T> {
    T call() throws IOException;
  }

  private interface IoAction {
    void run() throws IOException;
  }

  private final Path dataDirectory;
  private final Path storeDirectory;
  private final FileChannel lockFile;
  private final CommitPositionFile commitPositionFile;
  private final FoundingPermissionFile foundingPermission;

  /**
   * Opens {@code dataDirectory}, creating it if necessary.
   *
   * @throws UncheckedIOException if it is not writable or another node uses it
   */
  public FileDisk(Path dataDirectory) {
    this.dataDirectory = dataDirectory.toAbsolutePath();
    storeDirectory = getStoreDirectory(this.dataDirectory);
    createDirectoryDurably(storeDirectory);
    foundingPermission = findFoundingPermission(this.dataDirectory);
    lockFile = acquireLock(this.dataDirectory);
    Path memoryDirectory = CommitPositionFile.DEFAULT_DIRECTORY;
    commitPositionFile =
        new CommitPositionFile(
            memoryDirectory, this.dataDirectory, CommitPositionFile.findBootId(memoryDirectory));
  }

  /** Opens the data directory of the node at {@code address}, whose commit positions it shares. */
  public FileDisk(Path dataDirectory, String address) {
    this(dataDirectory);
    commitPositionFile.addAddressFile(address);
  }

  @Override
  public CommitPositions getCommitPositions() {
    return commitPositionFile.getPositions();
  }

  /** Deletes the files in tmpfs of a stopped node of which no disk will start again. */
  public static void deleteCommitPositions(Path dataDirectory, String address) throws IOException {
    CommitPositionFile.deleteFiles(CommitPositionFile.DEFAULT_DIRECTORY, dataDirectory, address);
    if (Files.exists(dataDirectory)) {
      findFoundingPermission(dataDirectory).revokePermission();
    }
  }

  public static Path getStoreDirectory(Path dataDirectory) {
    return dataDirectory.resolve("store");
  }

  /** Returns whether this machine has the tmpfs that {@link #permitFounding} needs. */
  public static boolean canPermitFounding() {
    return Linux.isTmpfs(CommitPositionFile.DEFAULT_DIRECTORY);
  }

  /**
   * Lets the node of {@code dataDirectory}, which may be running, found a cluster if it is the
   * first of empty seeds.
   */
  public static void permitFounding(Path dataDirectory) {
    createDirectoryDurably(dataDirectory.toAbsolutePath());
    Path lock = dataDirectory.resolve(LOCK_FILE);
    try {
      if (Files.exists(lock)
          && !FoundingPermissionFile.isOwnFile(lock)
          && !FoundingPermissionFile.isRoot()) {
        throw new IOException(
            "the node of %s runs as the user %s; run init as that user or as root"
                .formatted(dataDirectory, Files.getOwner(lock)));
      }
      findFoundingPermission(dataDirectory).grantPermission();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FoundingPermissionFile findFoundingPermission(Path dataDirectory) {
    return call(
        "resolve",
        dataDirectory,
        () -> new FoundingPermissionFile(CommitPositionFile.DEFAULT_DIRECTORY, dataDirectory));
  }

  @Override
  public boolean isFoundingPermitted() {
    return call("read", foundingPermission.getPath(), foundingPermission::isGranted);
  }

  @Override
  public void revokeFoundingPermission() {
    run("delete", foundingPermission.getPath(), foundingPermission::revokePermission);
  }

  private static FileChannel acquireLock(Path dataDirectory) {
    Path path = dataDirectory.resolve(LOCK_FILE);
    FileChannel channel = call("open", path, () -> FileChannel.open(path, CREATE, WRITE));
    boolean isLocked;
    try {
      isLocked = call("lock", path, channel::tryLock) != null;
    } catch (OverlappingFileLockException _) {
      isLocked = false;
    }
    if (!isLocked) {
      run("close", path, channel::close);
      String message = "the data directory %s is in use by another node".formatted(dataDirectory);
      throw new UncheckedIOException(message, new IOException(message));
    }
    return channel;
  }

  private static void createDirectoryDurably(Path directory) {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      run("create the directory", directory, () -> Files.createDirectories(directory));
      syncPath(parent);
    }
  }

  @Override
  public List<String> list() {
    return listDirectory(storeDirectory).stream()
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  private static List<Path> listDirectory(Path directory) {
    return call(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
          }
        });
  }

  @Override
  public Writer create(String name) {
    Path path = storeDirectory.resolve(name);
    return new FileWriter(
        path,
        call("create", path, () -> FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)),
        0);
  }

  @Override
  public Writer open(String name, long offset) {
    Path path = storeDirectory.resolve(name);
    return new FileWriter(path, call("open", path, () -> FileChannel.open(path, WRITE)), offset);
  }

  @Override
  // The mapping owns the arena, and the launcher passes --enable-native-access.
  @SuppressWarnings({"MustBeClosedChecker", "restricted"})
  public Mapping map(String name) {
    Path path = storeDirectory.resolve(name);
    return call(
        "map",
        path,
        () -> {
          try (FileChannel channel = FileChannel.open(path, READ)) {
            Arena arena = Arena.ofShared();
            MemorySegment contents =
                channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            // This gives it the class of a cache's segments, which are not mapped. The JVM would
            // discard the compiled scan kernels at the first segment of another class.
            return new FileMapping(arena, contents.reinterpret(contents.byteSize()));
          }
        });
  }

  @Override
  public long getSize(String name) {
    Path path = storeDirectory.resolve(name);
    return call("read the size of", path, () -> Files.size(path));
  }

  @Override
  public void sync(String name) {
    syncPath(storeDirectory.resolve(name));
  }

  @Override
  public void evictFromCache(String name) {
    Linux.evictFromPageCache(storeDirectory.resolve(name));
  }

  @Override
  public void rename(String name, String newName) {
    renamePath(storeDirectory.resolve(name), storeDirectory.resolve(newName));
  }

  @Override
  public void delete(String name) {
    deletePath(storeDirectory.resolve(name));
  }

  @Override
  public void syncDirectory() {
    syncPath(storeDirectory);
  }

  @Override
  public long getFreeBytes() {
    // Unlike Files.getFileStore, this is one statvfs call and does not parse the mount table.
    return storeDirectory.toFile().getUsableSpace();
  }

  @Override
  public long getPageFaultCount() {
    return Linux.readMajorFaultCount();
  }

  @Override
  public void quarantine() {
    deleteQuarantine();
    delete(OBSOLETE_MARKER); // An operator may have moved an obsolete store back.
    syncDirectory();
    renamePath(storeDirectory, getQuarantineDirectory());
    createDirectoryDurably(storeDirectory);
  }

  @Override
  public void markQuarantineObsolete() {
    Path marker = getQuarantineDirectory().resolve(OBSOLETE_MARKER);
    run("create", marker, () -> Files.write(marker, new byte[0]));
    syncPath(getQuarantineDirectory());
    storePurgeTime(System.currentTimeMillis()); // An overdue purge could delete it at once.
  }

  @Override
  public boolean isQuarantineObsolete() {
    return Files.exists(getQuarantineDirectory().resolve(OBSOLETE_MARKER));
  }

  @Override
  public boolean hasQuarantine() {
    return Files.exists(getQuarantineDirectory());
  }

  @Override
  public void deleteQuarantine() {
    if (hasQuarantine()) {
      // The marker goes last, so that the next purge finishes an interrupted deletion.
      listDirectory(getQuarantineDirectory()).stream()
          .sorted(Comparator.comparing(path -> path.endsWith(OBSOLETE_MARKER)))
          .forEach(FileDisk::deletePath);
      deletePath(getQuarantineDirectory());
    }
  }

  /** Nothing modifies the lock file after the first start has created it. */
  @Override
  public OptionalLong findPurgeTimeMillis() {
    return Stream.of(PURGE_MARKER, "lock")
        .mapToLong(name -> dataDirectory.resolve(name).toFile().lastModified())
        .filter(timeMillis -> timeMillis != 0)
        .findFirst();
  }

  @Override
  public void storePurgeTime(long timeMillis) {
    Path marker = dataDirectory.resolve(PURGE_MARKER);
    try {
      Files.setLastModifiedTime(Files.write(marker, new byte[0]), FileTime.fromMillis(timeMillis));
    } catch (IOException failure) {
      LOGGER.warn("Cannot update {}: {}", marker, failure.toString());
    }
  }

  private Path getQuarantineDirectory() {
    return dataDirectory.resolve("store.quarantined");
  }

  @Override
  public void allocate(String name, long byteCount) {
    try (Writer writer = create(name)) {
      if (!Linux.allocateFile(storeDirectory.resolve(name), byteCount)) {
        int partCount = Math.toIntExact(Math.ceilDiv(byteCount, ZEROS.capacity()));
        writer.append(Collections.nCopies(partCount, MemorySegment.ofBuffer(ZEROS)));
      }
    }
  }

  /** Releases the lock. */
  @Override
  public void close() {
    commitPositionFile.close();
    run("unlock", dataDirectory, lockFile::close);
  }

  private static void renamePath(Path path, Path newPath) {
    run("rename", path, () -> Files.move(path, newPath, StandardCopyOption.ATOMIC_MOVE));
  }

  private static void deletePath(Path path) {
    run("delete", path, () -> Files.deleteIfExists(path));
  }

  private static void syncPath(Path path) {
    run(
        "sync",
        path,
        () -> {
          try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
          }
        });
  }

  private static <T> T call(String operation, Path path, IoFunction<T> function) {
    try {
      return function.call();
    } catch (IOException cause) {
      throw new UncheckedIOException("cannot %s %s: %s".formatted(operation, path, cause), cause);
    }
  }

  private static void run(String operation, Path path, IoAction action) {
    call(
        operation,
        path,
        () -> {
          action.run();
          return path;
        });
  }

  private record FileMapping(Arena arena, MemorySegment contents) implements Mapping {
    @Override
    public MemorySegment getContents() {
      return contents;
    }

    @Override
    public void adviseHugePages() {
      Linux.adviseHugePages(contents);
    }

    @Override
    public void adviseRandomAccess() {
      Linux.adviseRandomAccess(contents);
    }

    @Override
    public void close() {
      SharedArenas.closeInBackground(arena);
    }
  }

  private static final class FileWriter implements Writer {
    private final Path path;
    private final FileChannel channel;
    private long size;
    private long paddedSize;

    FileWriter(Path path, FileChannel channel, long offset) {
      size = offset;
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void append(List<MemorySegment> parts) {
      size = call("write", path, () -> writeParts(parts));
    }

    /** Gathers the parts into as few writes as possible, and returns the offset after them. */
    private long writeParts(List<MemorySegment> parts) throws IOException {
      ByteBuffer buffer = WRITE_BUFFER.get().clear();
      MemorySegment target = MemorySegment.ofBuffer(buffer);
      long offset = size;
      for (MemorySegment part : parts) {
        for (long copiedBytes = 0; copiedBytes < part.byteSize(); ) {
          int byteCount = (int) Math.min(buffer.remaining(), part.byteSize() - copiedBytes);
          MemorySegment.copy(part, copiedBytes, target, buffer.position(), byteCount);
          buffer.position(buffer.position() + byteCount);
          copiedBytes += byteCount;
          if (!buffer.hasRemaining()) {
            offset = drainBuffer(buffer, offset);
          }
        }
      }
      return drainBuffer(buffer, offset);
    }

    private long drainBuffer(ByteBuffer buffer, long offset) throws IOException {
      long endOffset = offset;
      buffer.flip();
      while (buffer.hasRemaining()) {
        endOffset += channel.write(buffer, endOffset);
      }
      buffer.clear();
      return endOffset;
    }

    @Override
    public void truncate() {
      run("truncate", path, () -> channel.truncate(size));
    }

    /** A sync that changes neither the size nor the extents skips the file system's journal. */
    @Override
    public void prepareSmallAppends() {
      if (paddedSize <= size) {
        paddedSize = size + ZEROS.capacity();
        try {
          channel.write(ZEROS.duplicate(), size);
        } catch (IOException failure) {
          LOGGER.debug("Cannot pad {}; the next append reports a lasting failure", path, failure);
        }
      }
    }

    @Override
    public void sync() {
      run("sync", path, () -> channel.force(false));
    }

    @Override
    public void close() {
      run("close", path, channel::close);
    }
  }
}
