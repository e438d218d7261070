package dev.coppice.index;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.TreeMap;

/** Keeps files in garbage-collected native memory, for tests and simulation. */
public final class InMemorySegmentStorage implements SegmentStorage {
  private static final int ALIGNMENT_BYTES = 64;

  private final Map<Long, MemorySegment> files = new TreeMap<>();
  private long nextFileId = 1;

  @Override
  public synchronized long write(MemorySegment contents) {
    MemorySegment file = Arena.ofAuto().allocate(contents.byteSize(), ALIGNMENT_BYTES);
    files.put(nextFileId, file.copyFrom(contents));
    return nextFileId++;
  }

  @Override
  public MemorySegment map(long fileId) {
    return mapWritable(fileId).asReadOnly();
  }

  /** Returns the bytes of a file, for a test that damages them. */
  public synchronized MemorySegment mapWritable(long fileId) {
    MemorySegment file = files.get(fileId);
    if (file == null) {
      throw new UncheckedIOException(new FileNotFoundException("fileId=" + fileId));
    }
    return file;
  }

  @Override
  public synchronized void delete(long fileId) {
    if (files.remove(fileId) == null) {
      throw new UncheckedIOException(new FileNotFoundException("fileId=" + fileId));
    }
  }

  /** Returns the ids of all files, ascending. */
  public synchronized long[] getFileIds() {
    return files.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the total size of all files. */
  public synchronized long getByteCount() {
    return files.values().stream().mapToLong(MemorySegment::byteSize).sum();
  }
}
