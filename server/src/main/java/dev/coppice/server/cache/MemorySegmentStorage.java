package dev.coppice.server.cache;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.SegmentStorage;
import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.SharedArenas;
import dev.coppice.server.storage.IncomingSegment;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a node's caches, in native memory. They never reach the disk, so a cache delays
 * no sync of the log, and leaves nothing to purge. Thread-safe.
 */
final class MemorySegmentStorage implements SegmentStorage {
  /** Above the id of any file, because a report of corruption names a segment only by its id. */
  private static final long FIRST_FILE_ID = 1L << 60;

  /** A copy has no safepoint, so a garbage collection stops all other threads until its end. */
  private static final long MAX_COPY_BYTES = 256 << 10;

  private static final Cleaner CLEANER = Cleaner.create();

  private record Allocation(Arena arena, MemorySegment contents) {
    @SuppressWarnings("MustBeClosedChecker") // The arena is closed when the segment is deleted.
    static Allocation create(long byteCount) {
      Arena arena = Arena.ofShared();
      return new Allocation(arena, Linux.allocateHugePages(arena, byteCount));
    }
  }

  private final Map<Long, Allocation> allocationsByFileId = new ConcurrentHashMap<>();
  private final AtomicLong nextFileId = new AtomicLong(FIRST_FILE_ID);

  MemorySegmentStorage() {
    // An evicted node is replaced within its process, and closes none of its stores.
    Collection<Allocation> allocations = allocationsByFileId.values();
    CLEANER.register(this, () -> allocations.forEach(allocation -> allocation.arena().close()));
  }

  @Override
  public long write(MemorySegment contents) {
    Allocation allocation = Allocation.create(contents.byteSize());
    for (long offset = 0; offset < contents.byteSize(); offset += MAX_COPY_BYTES) {
      long byteCount = Math.min(MAX_COPY_BYTES, contents.byteSize() - offset);
      MemorySegment.copy(contents, offset, allocation.contents(), offset, byteCount);
    }
    return addAllocation(allocation);
  }

  /** Starts a segment of {@code byteCount} bytes. Its first chunk allocates the memory. */
  IncomingSegment createIncoming(long byteCount) {
    return new IncomingSegment() {
      private @Nullable Allocation allocation;
      private long offset;

      @Override
      public synchronized void append(byte[] chunk) {
        MemorySegment.copy(
            MemorySegment.ofArray(chunk), 0, getAllocation().contents(), offset, chunk.length);
        offset += chunk.length;
      }

      @Override
      public synchronized long finish() {
        long fileId = addAllocation(getAllocation());
        allocation = null;
        return fileId;
      }

      @Override
      public synchronized void abort() {
        if (allocation != null) {
          SharedArenas.closeInBackground(allocation.arena());
          allocation = null;
        }
      }

      private Allocation getAllocation() {
        if (allocation == null) {
          allocation = Allocation.create(byteCount);
        }
        return allocation;
      }
    };
  }

  @Override
  public MemorySegment allocateContents(Arena arena, long byteCount) {
    return Linux.allocateZeros(arena, byteCount);
  }

  @Override
  public MemorySegment map(long fileId) {
    Allocation allocation = allocationsByFileId.get(fileId);
    if (allocation == null) {
      throw new CorruptSegmentException(fileId, "the cached segment is missing");
    }
    return allocation.contents().asReadOnly();
  }

  /** Does nothing if the segment is already deleted. */
  @Override
  public void delete(long fileId) {
    Allocation allocation = allocationsByFileId.remove(fileId);
    if (allocation != null) {
      SharedArenas.closeInBackground(allocation.arena());
    }
  }

  private long addAllocation(Allocation allocation) {
    long fileId = nextFileId.getAndIncrement();
    allocationsByFileId.put(fileId, allocation);
    return fileId;
  }
}
