package dev.coppice.index;

import dev.coppice.index.segment.HeapAccount;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reference counts of one node's segment files. A file is deleted when the last store, snapshot
 * or task releases it. A manifest is not a reference, so open every store that shares files before
 * any of them is modified or closed. Thread-safe.
 */
public final class SegmentCatalog {
  private static final class Entry {
    final Segment segment;
    int referenceCount;

    /** See {@link SegmentCatalog#getPrefetchView}. */
    volatile @Nullable Segment prefetchView;

    Entry(Segment segment) {
      this.segment = segment;
    }
  }

  /** Loaded codes may take this fraction of the heap, and so may the columns of new fields. */
  public static final int HEAP_SHARE_DIVISOR = 8;

  private final SegmentStorage storage;

  private final Map<Long, Entry> entries = new HashMap<>();
  private final HeapAccount codeAccount;
  private final HeapAccount columnAccount;

  /** Creates a catalog whose heap is charged to no budget. */
  public SegmentCatalog(SegmentStorage storage) {
    this(storage, createDefaultAccount(), createDefaultAccount());
  }

  /**
   * Creates a catalog in which no file is referenced yet.
   *
   * @param codeAccount for loaded codes. A segment for which it has no room uses those in its file.
   * @param columnAccount for the columns of fields that are newer than their segment
   */
  public SegmentCatalog(
      SegmentStorage storage, HeapAccount codeAccount, HeapAccount columnAccount) {

    this.codeAccount = codeAccount;
    this.columnAccount = columnAccount;
    this.storage = storage;
  }

  private static HeapAccount createDefaultAccount() {
    return HeapAccount.createLimited(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
  }

  /**
   * Reads a whole file and compares its checksum. Does nothing if nothing references the file.
   *
   * @throws CorruptSegmentException if the checksum differs
   */
  public void verify(long fileId) {
    Segment segment = retainIfOpen(fileId);
    if (segment != null) {
      try {
        verifyFile(segment);
      } finally {
        release(segment);
      }
    }
  }

  /** Reads the whole file of a segment again, and throws if it has changed. */
  static void verifyFile(Segment segment) {
    try {
      Segment.checkFile(segment.getFile());
    } catch (IllegalArgumentException cause) {
      throw new CorruptSegmentException(segment.getFileId(), cause);
    }
  }

  public SegmentStorage getStorage() {
    return storage;
  }

  /** Writes a new file and returns its segment with one reference. */
  Segment createSegment(MemorySegment contents) {
    long fileId = storage.write(contents);
    try {
      return registerSegment(new Segment(fileId, storage.map(fileId), getFreeCodeBytes()));
    } catch (RuntimeException exception) {
      storage.delete(fileId);
      throw exception;
    }
  }

  /** Returns the segment of an existing file with one more reference; verifies it on first use. */
  Segment openSegment(long fileId) {
    Segment segment = retainIfOpen(fileId);
    return segment != null ? segment : registerSegment(parseFile(fileId, storage.map(fileId)));
  }

  /** Prepares a verified segment of a searchable store. */
  void prepareForScans(Segment segment) {
    storage.expectScans(segment.getFileId());
    segment.computeVectorChecksums();
    // Scans need all pages of the file, so read-ahead wastes nothing.
    getEntry(segment).prefetchView = segment;
  }

  /**
   * Returns a segment with the rows of the retained {@code segment}, whose lookups bring few other
   * pages into memory. Merges, copies and checksums read whole files, so {@code segment} itself
   * keeps its read-ahead.
   */
  Segment getPrefetchView(Segment segment) {
    Entry entry = getEntry(segment);
    Segment view = entry.prefetchView;
    if (view == null) {
      try {
        view =
            new Segment(segment.getFileId(), storage.mapWithoutReadAhead(segment.getFileId()), 0);
      } catch (RuntimeException _) {
        view = segment; // The file cannot be mapped again, or has been damaged since it was opened.
      }
      entry.prefetchView = view;
    }
    return view;
  }

  /** Undoes {@link #openSegment} without deleting the file, which other manifests may name. */
  void abandonSegment(Segment segment) {
    decrementCount(segment);
  }

  synchronized void retain(RowSource source) {
    if (source instanceof Segment segment) {
      getEntry(segment).referenceCount++;
    }
  }

  void release(RowSource source) {
    if (source instanceof Segment segment && decrementCount(segment)) {
      storage.delete(segment.getFileId());
    }
  }

  void retainAll(List<RowView> views) {
    views.forEach(view -> retain(view.source()));
  }

  void releaseAll(List<RowView> views) {
    views.forEach(view -> release(view.source()));
  }

  private long getFreeCodeBytes() {
    return codeAccount.getFreeBytes();
  }

  private Segment parseFile(long fileId, MemorySegment file) {
    try {
      Segment.checkFile(file);
      return new Segment(fileId, file, getFreeCodeBytes());
    } catch (IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException
        | BufferUnderflowException cause) {
      throw new CorruptSegmentException(fileId, cause);
    }
  }

  private synchronized @Nullable Segment retainIfOpen(long fileId) {
    Entry entry = entries.get(fileId);
    return entry == null ? null : registerSegment(entry.segment);
  }

  private synchronized Segment registerSegment(Segment segment) {
    Entry entry = entries.computeIfAbsent(segment.getFileId(), _ -> new Entry(segment));
    if (entry.referenceCount == 0) {
      codeAccount.addBytes(segment.getLoadedCodeBytes());
      segment.getColumns().setHeapAccount(columnAccount);
    }
    entry.referenceCount++;
    return entry.segment;
  }

  /** Returns whether that was the last reference. */
  private synchronized boolean decrementCount(Segment segment) {
    boolean isLast = --getEntry(segment).referenceCount == 0;
    if (isLast) {
      entries.remove(segment.getFileId());
      codeAccount.addBytes(-segment.getLoadedCodeBytes());
      segment.getColumns().releaseBuiltColumns();
    }
    return isLast;
  }

  private synchronized Entry getEntry(Segment segment) {
    Entry entry = entries.get(segment.getFileId());
    if (entry == null) {
      throw new IllegalStateException("fileId=%d has no references".formatted(segment.getFileId()));
    }
    return entry;
  }
}
