package dev.coppice.server.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.OptionalLong;

/**
 * A flat directory of append-only files. Thread-safe; a failure is an {@link
 * java.io.UncheckedIOException}.
 *
 * <p>A crash may lose any part of the data appended since the file's last sync, and any of the
 * creations, renames and deletions since the last {@link #syncDirectory}.
 */
public interface Disk {
  /** A file open for writing, used by one thread at a time. */
  interface Writer extends AutoCloseable {
    /**
     * Appends {@code parts} in order. After a failure, as on a full disk, the file may hold some of
     * the bytes, and the next append starts at the same offset as the failed one.
     */
    void append(List<MemorySegment> parts);

    /** Removes the bytes that a failed append has left. */
    void truncate();

    /**
     * Announces small appends with a sync after each. The file may get a tail of zeros, which they
     * overwrite, and which remains when it is closed.
     */
    default void prepareSmallAppends() {}

    /** Makes the appended data durable. A failure must not be retried: the data may be gone. */
    void sync();

    @Override
    void close();
  }

  /** A read-only view of a whole file, which any thread may read until it is closed. */
  interface Mapping extends AutoCloseable {
    MemorySegment getContents();

    /** Asks for huge pages, which speed up scans but make a page fault read megabytes. */
    default void adviseHugePages() {}

    /** Turns off read-ahead, for this mapping only. */
    default void adviseRandomAccess() {}

    @Override
    void close();
  }

  /** Returns the positions that the machine keeps for this disk. A power loss erases them. */
  CommitPositions getCommitPositions();

  /**
   * Returns whether an operator has let the node of this disk found a cluster. The machine keeps
   * that in its memory, so no copy of the disk has it.
   */
  boolean isFoundingPermitted();

  void revokeFoundingPermission();

  /** Returns the names of the files in ascending order. */
  List<String> list();

  /** Creates an empty file, replacing one of the same name. */
  Writer create(String name);

  /** Opens an existing file, whose bytes from {@code offset} on the appends overwrite. */
  Writer open(String name, long offset);

  /**
   * Creates a file that is empty or holds zeros, and takes {@code byteCount} bytes of the disk.
   * Writing that many to it needs no free space.
   */
  void allocate(String name, long byteCount);

  Mapping map(String name);

  default byte[] read(String name) {
    try (Mapping mapping = map(name)) {
      return mapping.getContents().toArray(ValueLayout.JAVA_BYTE);
    }
  }

  long getSize(String name);

  /** Makes durable what any process has appended to a file. */
  void sync(String name);

  /**
   * Drops a synced, unmapped file from the page cache, so that the next read is from the device.
   */
  void evictFromCache(String name);

  /** Renames a file atomically, replacing one named {@code newName}. */
  void rename(String name, String newName);

  /** Deletes a file if it exists. */
  void delete(String name);

  void syncDirectory();

  long getFreeBytes();

  /** Returns how often a read of a mapping has had to wait for the device. */
  long getPageFaultCount();

  /**
   * Atomically and durably moves all files aside, for an operator to inspect, and leaves the
   * directory empty. The files of the previous call are deleted.
   */
  void quarantine();

  /** Deletes the files that {@link #quarantine} has moved aside. */
  void deleteQuarantine();

  default boolean hasQuarantine() {
    return false;
  }

  /** Marks the quarantined files as unneeded, until they are replaced. */
  default void markQuarantineObsolete() {}

  default boolean isQuarantineObsolete() {
    return false;
  }

  /** Returns when the last completed purge began, or else the node's first start, if known. */
  OptionalLong findPurgeTimeMillis();

  /** Never fails, because a lost time only causes an earlier purge. */
  void storePurgeTime(long timeMillis);
}
