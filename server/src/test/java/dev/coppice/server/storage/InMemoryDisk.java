package dev.coppice.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic {@link Disk} for tests and the simulator that loses all that a real one may lose.
 */
public final class InMemoryDisk implements Disk {
  /** Smaller than a real sector, so that small writes tear too. */
  private static final int BLOCK_BYTES = 64;

  private static final class File {
    byte[] bytes = new byte[0];
    int size;
    int syncedSize;

    /** The space of an allocated file. It has no contents, so it takes no memory. */
    long allocatedBytes;

    long getByteCount() {
      return size + allocatedBytes;
    }

    File copy() {
      var copy = new File();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      copy.syncedSize = syncedSize;
      copy.allocatedBytes = allocatedBytes;
      return copy;
    }

    /** Keeps a random length of the unsynced bytes, and may zero random blocks among them. */
    void tearWrites(RandomGenerator random) {
      if (size == syncedSize) {
        return;
      }
      size = random.nextBoolean() ? size : random.nextInt(syncedSize, size);
      double lossProbability = random.nextBoolean() ? 0 : random.nextDouble();
      for (int start = syncedSize; start < size; start += BLOCK_BYTES - start % BLOCK_BYTES) {
        if (random.nextDouble() < lossProbability) {
          Arrays.fill(
              bytes, start, Math.min(size, start + BLOCK_BYTES - start % BLOCK_BYTES), (byte) 0);
        }
      }
      syncedSize = size;
    }
  }

  /** A creation, rename or deletion: removes {@code oldName}, then links {@code newName}. */
  private record DirectoryChange(@Nullable String oldName, @Nullable String newName, File file) {
    void apply(Map<String, File> directory) {
      // If an earlier rename was lost in a crash, the file still has the name before it.
      if (oldName != null && !directory.remove(oldName, file)) {
        directory.values().remove(file);
      }
      if (newName != null) {
        directory.put(newName, file);
      }
    }
  }

  private final SortedMap<String, File> files = new TreeMap<>();
  private final SortedMap<String, File> syncedFiles = new TreeMap<>();
  private OptionalLong purgeTimeMillis = OptionalLong.empty();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private long pageFaultCount;
  private long capacityBytes = Long.MAX_VALUE;
  private Runnable operationListener = () -> {};
  private boolean isMappedOffHeap;
  private CommitPositions commitPositions = createEmptyPositions();
  private boolean isFoundingPermitted;

  private static CommitPositions createEmptyPositions() {
    return new CommitPositions(null, List.of(), _ -> {}, _ -> {});
  }

  @Override
  public synchronized CommitPositions getCommitPositions() {
    return commitPositions;
  }

  /** Simulates {@code coppice init --data-dir}. */
  public synchronized void permitFounding() {
    isFoundingPermitted = true;
  }

  @Override
  public synchronized boolean isFoundingPermitted() {
    return isFoundingPermitted;
  }

  @Override
  public synchronized void revokeFoundingPermission() {
    isFoundingPermitted = false;
  }

  /** Puts this disk in the place of {@code replaced} without a reboot, which a copy implies. */
  public synchronized void adoptCommitPositions(Disk replaced) {
    commitPositions = replaced.getCommitPositions().copy();
    isFoundingPermitted = replaced.isFoundingPermitted();
  }

  /** Simulates a reboot that loses no write. */
  public synchronized void eraseCommitPositions() {
    commitPositions = createEmptyPositions();
    isFoundingPermitted = false;
  }

  /** Sets the total size of the files beyond which an append fails. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Runs {@code listener} before each change or sync. It may throw, to inject a failure, or {@link
   * #copy} the disk, to simulate a crash in the middle of a task.
   */
  public synchronized void setOperationListener(Runnable listener) {
    operationListener = listener;
  }

  /**
   * Simulates a power loss, and returns the number of files that had unsynced data. Writers opened
   * before it no longer affect the disk.
   */
  public synchronized long crash(RandomGenerator random) {
    eraseCommitPositions();
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.apply(syncedFiles);
      }
    }
    unsyncedChanges.clear();
    syncedFiles.replaceAll((_, file) -> file.copy());
    long tornCount =
        syncedFiles.values().stream().filter(file -> file.size > file.syncedSize).count();
    syncedFiles.values().forEach(file -> file.tearWrites(random));
    files.clear();
    files.putAll(syncedFiles);
    return tornCount;
  }

  /** Returns a block-level snapshot: a disk in the same state, including what is not yet synced. */
  public synchronized InMemoryDisk copy() {
    var copy = new InMemoryDisk();
    var copies = new IdentityHashMap<File, File>();
    files.forEach((name, file) -> copy.files.put(name, copies.computeIfAbsent(file, File::copy)));
    syncedFiles.forEach(
        (name, file) -> copy.syncedFiles.put(name, copies.computeIfAbsent(file, File::copy)));
    for (DirectoryChange change : unsyncedChanges) {
      File file = copies.computeIfAbsent(change.file(), File::copy);
      copy.unsyncedChanges.add(new DirectoryChange(change.oldName(), change.newName(), file));
    }
    copy.capacityBytes = capacityBytes;
    return copy;
  }

  /** Makes the disk report a page fault, as if its files did not fit the page cache. */
  public synchronized void recordPageFault() {
    pageFaultCount++;
  }

  /** Inverts the byte at {@code offset}, as a media error would. */
  public synchronized void corruptByte(String name, int offset) {
    getFile(name).bytes[offset] ^= (byte) 0xff;
  }

  @Override
  public synchronized List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized Writer create(String name) {
    var file = new File();
    changeDirectory(new DirectoryChange(null, name, file));
    return new MemoryWriter(file, 0);
  }

  @Override
  public synchronized Writer open(String name, long offset) {
    return new MemoryWriter(getFile(name), Math.toIntExact(offset));
  }

  /**
   * Maps copies outside the heap, which the scan kernels read several times as fast. Later changes
   * of a file do not reach its mappings then.
   */
  public synchronized void mapOffHeap() {
    isMappedOffHeap = true;
  }

  @Override
  public synchronized Mapping map(String name) {
    File file = getFile(name);
    MemorySegment bytes = MemorySegment.ofArray(file.bytes).asSlice(0, file.size);
    MemorySegment contents =
        (isMappedOffHeap ? Arena.ofAuto().allocate(file.size, 64).copyFrom(bytes) : bytes)
            .asReadOnly();
    return new Mapping() {
      @Override
      public MemorySegment getContents() {
        return contents;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized long getSize(String name) {
    return getFile(name).getByteCount();
  }

  @Override
  public synchronized long getPageFaultCount() {
    return pageFaultCount;
  }

  @Override
  public synchronized void sync(String name) {
    syncFile(getFile(name));
  }

  @Override
  public void evictFromCache(String name) {}

  @Override
  public synchronized void rename(String name, String newName) {
    changeDirectory(new DirectoryChange(name, newName, getFile(name)));
  }

  @Override
  public synchronized void delete(String name) {
    File file = files.get(name);
    if (file != null) {
      changeDirectory(new DirectoryChange(name, null, file));
    }
  }

  @Override
  public synchronized void syncDirectory() {
    operationListener.run();
    unsyncedChanges.forEach(change -> change.apply(syncedFiles));
    unsyncedChanges.clear();
  }

  @Override
  public synchronized long getFreeBytes() {
    if (capacityBytes == Long.MAX_VALUE) {
      return capacityBytes;
    }
    return Math.max(0, capacityBytes - files.values().stream().mapToLong(File::getByteCount).sum());
  }

  @Override
  public synchronized void allocate(String name, long byteCount) {
    var file = new File();
    changeDirectory(new DirectoryChange(null, name, file));
    operationListener.run();
    file.allocatedBytes = Math.min(byteCount, getFreeBytes());
    if (file.allocatedBytes < byteCount) {
      throw createNoSpaceFailure();
    }
    syncFile(file);
  }

  @Override
  public void deleteQuarantine() {}

  @Override
  public synchronized OptionalLong findPurgeTimeMillis() {
    return purgeTimeMillis;
  }

  @Override
  public synchronized void storePurgeTime(long timeMillis) {
    purgeTimeMillis = OptionalLong.of(timeMillis);
  }

  @Override
  public synchronized void quarantine() {
    operationListener.run();
    files.clear();
    syncedFiles.clear();
    unsyncedChanges.clear();
  }

  private void changeDirectory(DirectoryChange change) {
    operationListener.run();
    change.apply(files);
    unsyncedChanges.add(change);
  }

  private synchronized void syncFile(File file) {
    operationListener.run();
    file.syncedSize = file.size;
  }

  /**
   * Writes as much of {@code parts} at {@code offset} as fits, and returns the offset after them.
   */
  private synchronized int writeParts(File file, int offset, List<MemorySegment> parts) {
    operationListener.run();
    int endOffset =
        Math.toIntExact(offset + parts.stream().mapToLong(MemorySegment::byteSize).sum());
    int growthBytes = Math.max(0, endOffset - file.size);
    int allocatedBytes = (int) Math.min(file.allocatedBytes, growthBytes);
    int newSize =
        file.size + allocatedBytes + (int) Math.min(getFreeBytes(), growthBytes - allocatedBytes);
    file.allocatedBytes -= allocatedBytes;
    if (newSize > file.bytes.length) {
      file.bytes = Arrays.copyOf(file.bytes, Math.max(newSize, 2 * file.bytes.length));
    }
    byte[] syncedBytes = Arrays.copyOfRange(file.bytes, offset, Math.max(offset, file.syncedSize));
    long position = offset;
    for (MemorySegment part : parts) {
      long byteCount = Math.min(part.byteSize(), newSize - position);
      MemorySegment.copy(part, 0, MemorySegment.ofArray(file.bytes), position, byteCount);
      position += byteCount;
    }
    file.size = newSize;
    // A crash cannot damage synced bytes that were overwritten with the same values.
    int mismatchIndex =
        Arrays.mismatch(
            syncedBytes, 0, syncedBytes.length, file.bytes, offset, offset + syncedBytes.length);
    file.syncedSize = mismatchIndex < 0 ? file.syncedSize : offset + mismatchIndex;
    if (newSize < endOffset) {
      throw createNoSpaceFailure();
    }
    return endOffset;
  }

  private synchronized void truncateFile(File file, int size) {
    operationListener.run();
    file.size = size;
    file.syncedSize = Math.min(file.syncedSize, size);
  }

  private File getFile(String name) {
    File file = files.get(name);
    if (file == null) {
      throw createFailure("the file %s does not exist".formatted(name));
    }
    return file;
  }

  private UncheckedIOException createNoSpaceFailure() {
    return createFailure("no space left on the disk with capacityBytes=" + capacityBytes);
  }

  private static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class MemoryWriter implements Writer {
    private final File file;
    private int offset;

    MemoryWriter(File file, int offset) {
      this.file = file;
      this.offset = offset;
    }

    @Override
    public void append(List<MemorySegment> parts) {
      offset = writeParts(file, offset, parts);
    }

    @Override
    public void truncate() {
      truncateFile(file, offset);
    }

    @Override
    public void sync() {
      syncFile(file);
    }

    @Override
    public void close() {}
  }
}
