package dev.coppice.index;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Immutable files that hold segments. Implementations are thread-safe. */
public interface SegmentStorage {
  /** Returns zeroed memory, aligned to 64 bytes, in which to build the contents of a file. */
  default MemorySegment allocateContents(Arena arena, long byteCount) {
    return arena.allocate(byteCount, 64);
  }

  /**
   * Stores a copy of {@code contents} durably and returns its file id, unique on this node.
   *
   * @throws java.io.UncheckedIOException if the file cannot be written, as when the disk is full
   */
  long write(MemorySegment contents);

  /**
   * Returns a read-only mapping that any thread may read until {@link #delete}. Scans are fastest
   * when it is native memory aligned to 64 bytes.
   */
  MemorySegment map(long fileId);

  /**
   * Like {@link #map}, but a page fault reads only its own page. Otherwise it reads up to the
   * device's read-ahead, which can be megabytes, and evicts as much of the files that are scanned.
   */
  default MemorySegment mapWithoutReadAhead(long fileId) {
    return map(fileId);
  }

  /** Announces that a mapped file will be scanned, and not only read row by row. */
  default void expectScans(long fileId) {}

  /** Unmaps and deletes a file. */
  void delete(long fileId);
}
