package dev.coppice.index;

import java.lang.foreign.MemorySegment;

/** Serves one array, which a test may modify, under every file id. */
record ArrayStorage(byte[] contents) implements SegmentStorage {
  @Override
  public long write(MemorySegment ignored) {
    throw new AssertionError("unexpected write");
  }

  @Override
  public MemorySegment map(long fileId) {
    return MemorySegment.ofArray(contents).asReadOnly();
  }

  @Override
  public void delete(long fileId) {
    throw new AssertionError("unexpected deletion of fileId=" + fileId);
  }
}
