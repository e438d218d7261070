package dev.coppice.server.storage;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.SegmentStorage;
import dev.coppice.server.runtime.Linux;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Segment files on a {@link Disk}. Thread-safe; no lock is held during a write or a sync.
 *
 * <p>A file gets its final name only when it is complete and durable. File ids are positive, and
 * exceed the id of every file that exists or was passed to {@link #reserveFileId}.
 */
public final class DiskSegmentStorage implements SegmentStorage {
  private static final Pattern FILE_NAME =
      Pattern.compile("segment-([0-9]{1,18})\\.(seg|tmp|dropped)");

  /** What a segment must leave free on a full disk. Small compactions can then still free space. */
  private static final long MIN_FREE_BYTES = 32 << 20;

  private final Disk disk;
  private final NavigableMap<Long, Long> fileSizes = new TreeMap<>();
  private final Map<Long, Disk.Mapping> mappings = new HashMap<>();
  private final Map<Long, Disk.Mapping> randomAccessMappings = new HashMap<>();
  private final Set<Long> preservedFileIds = ConcurrentHashMap.newKeySet();
  private long lastFileId;
  private long totalBytes;
  private volatile BooleanSupplier isDiskFull = () -> false;
  private volatile LongConsumer deletionListener = this::unlink;

  /** Finds the existing files, and deletes those that a crash left incomplete. */
  public DiskSegmentStorage(Disk disk) {
    this.disk = disk;
    for (String name : disk.list()) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        long fileId = Long.parseLong(matcher.group(1));
        lastFileId = Math.max(lastFileId, fileId);
        if (name.equals(getFileName(fileId))) {
          addFile(fileId, disk.getSize(name));
        } else if (matcher.group(2).equals("tmp")) {
          disk.delete(name);
        }
      }
    }
  }

  /**
   * Makes {@link #delete} call {@code listener}, on the same thread, instead of {@link #unlink}: a
   * file must outlive the last durable checkpoint that refers to it.
   */
  public void setDeletionListener(LongConsumer listener) {
    deletionListener = listener;
  }

  /** Keeps new files from taking an id that a checkpoint names, although its file is missing. */
  public synchronized void reserveFileId(long fileId) {
    lastFileId = Math.max(lastFileId, fileId);
  }

  /** Returns the ids of the complete files that have not been unlinked, in ascending order. */
  public synchronized long[] listFileIds() {
    return fileSizes.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  public synchronized boolean contains(long fileId) {
    return fileSizes.containsKey(fileId);
  }

  /** Makes writes fail while {@code isDiskFull} holds, unless they leave most of the free space. */
  public void setSpaceGuard(BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
  }

  /**
   * Makes all deletions durable.
   *
   * @param deletesQuarantine whether to first delete the files that were set aside as damaged
   */
  public void completeDeletions(boolean deletesQuarantine) {
    if (deletesQuarantine) {
      disk.deleteQuarantine();
      disk.list().stream().filter(name -> name.endsWith(".dropped")).forEach(disk::delete);
    } else if (disk.isQuarantineObsolete()) {
      disk.deleteQuarantine();
    }
    disk.syncDirectory();
  }

  /** Returns whether files that were set aside as damaged exist. */
  public boolean hasDamagedFiles() {
    return disk.hasQuarantine() || disk.list().stream().anyMatch(name -> name.endsWith(".dropped"));
  }

  /** See {@link Disk#findPurgeTimeMillis}. */
  public OptionalLong findPurgeTimeMillis() {
    return disk.findPurgeTimeMillis();
  }

  public void storePurgeTime(long timeMillis) {
    disk.storePurgeTime(timeMillis);
  }

  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  public long getPageFaultCount() {
    return disk.getPageFaultCount();
  }

  /** Returns the size of the files that {@link #listFileIds} lists. */
  public synchronized long getTotalBytes() {
    return totalBytes;
  }

  @Override
  public long write(MemorySegment contents) {
    Incoming file = createIncoming();
    file.addPart(contents);
    return file.finish();
  }

  /** Starts a file that arrives in chunks. This call does no I/O. */
  public synchronized Incoming createIncoming() {
    return new Incoming(++lastFileId);
  }

  @Override
  public MemorySegment allocateContents(Arena arena, long byteCount) {
    return Linux.allocateZeros(arena, byteCount);
  }

  @Override
  public synchronized MemorySegment map(long fileId) {
    // A log that has lost its end can name a file that a later checkpoint made obsolete.
    if (!fileSizes.containsKey(fileId)) {
      throw new CorruptSegmentException(fileId, "the file is missing");
    }
    return mappings.computeIfAbsent(fileId, _ -> disk.map(getFileName(fileId))).getContents();
  }

  @Override
  public synchronized MemorySegment mapWithoutReadAhead(long fileId) {
    Disk.Mapping mapping =
        randomAccessMappings.computeIfAbsent(fileId, _ -> disk.map(getFileName(fileId)));
    mapping.adviseRandomAccess();
    return mapping.getContents();
  }

  @Override
  public synchronized void expectScans(long fileId) {
    Disk.Mapping mapping = mappings.get(fileId);
    if (mapping != null) {
      mapping.adviseHugePages();
    }
  }

  @Override
  public void delete(long fileId) {
    unmap(fileId);
    deletionListener.accept(fileId);
  }

  /** Makes {@link #unlink} rename these files to {@code *.dropped}, which nothing deletes. */
  public synchronized void preserveFiles(long[] fileIds) {
    Arrays.stream(fileIds).filter(fileSizes::containsKey).forEach(preservedFileIds::add);
  }

  /** Removes a file from the disk, if it exists. The file may reappear after a crash. */
  public void unlink(long fileId) {
    unmap(fileId);
    if (preservedFileIds.remove(fileId) && disk.list().contains(getFileName(fileId))) {
      disk.rename(getFileName(fileId), "segment-" + fileId + ".dropped");
    } else {
      disk.delete(getFileName(fileId));
    }
    synchronized (this) {
      totalBytes -= fileSizes.getOrDefault(fileId, 0L);
      fileSizes.remove(fileId);
    }
  }

  private void unmap(long fileId) {
    closeMapping(mappings, fileId);
    closeMapping(randomAccessMappings, fileId);
  }

  private void closeMapping(Map<Long, Disk.Mapping> mappingsByFileId, long fileId) {
    Disk.Mapping mapping;
    synchronized (this) {
      mapping = mappingsByFileId.remove(fileId);
    }
    if (mapping != null) {
      mapping.close();
    }
  }

  private synchronized void addFile(long fileId, long size) {
    fileSizes.put(fileId, size);
    totalBytes += size;
  }

  private static String getFileName(long fileId) {
    return "segment-" + fileId + ".seg";
  }

  /**
   * A file being written. Thread-safe. A method that fails throws {@link UncheckedIOException} and
   * aborts the file. A failed sync throws {@link IllegalStateException} instead, which stops the
   * node: the device loses data, and a retry does not help.
   */
  public final class Incoming implements IncomingSegment {
    private final long fileId;
    private final String temporaryName;
    private final List<MemorySegment> bufferedParts = new ArrayList<>();
    private Disk.@Nullable Writer writer;
    private long size;
    private boolean isEnded;

    private Incoming(long fileId) {
      this.fileId = fileId;
      temporaryName = "segment-" + fileId + ".tmp";
    }

    @Override
    public synchronized void append(byte[] chunk) {
      // Writes end on huge-page boundaries, so that the file can be mapped with huge pages.
      MemorySegment part = MemorySegment.ofArray(chunk);
      long excessBytes = (size + chunk.length) % FileDisk.WRITE_BYTES;
      if (excessBytes < chunk.length) {
        addPart(part.asSlice(0, chunk.length - excessBytes));
        runOrAbort(this::writeBufferedParts);
        part = part.asSlice(chunk.length - excessBytes);
      }
      addPart(part);
    }

    /** Makes the file durable and returns its id. */
    @Override
    public synchronized long finish() {
      checkOpen();
      runOrAbort(
          () -> {
            Disk.Writer completeFile = writeBufferedParts();
            runSync(completeFile::sync);
            completeFile.close();
            disk.rename(temporaryName, getFileName(fileId));
            runSync(disk::syncDirectory);
          });
      isEnded = true;
      addFile(fileId, size);
      return fileId;
    }

    @Override
    public synchronized void abort() {
      if (!isEnded && writer != null) {
        writer.close();
        disk.delete(temporaryName);
      }
      isEnded = true;
      bufferedParts.clear();
    }

    private synchronized void addPart(MemorySegment part) {
      checkOpen();
      bufferedParts.add(part);
      size += part.byteSize();
    }

    private Disk.Writer writeBufferedParts() {
      if (isDiskFull.getAsBoolean() && disk.getFreeBytes() - size < MIN_FREE_BYTES) {
        String message =
            "the disk is full: its last freeBytes=%d are reserved for the log"
                .formatted(disk.getFreeBytes());
        throw new UncheckedIOException(message, new IOException(message));
      }
      if (writer == null) {
        writer = disk.create(temporaryName);
      }
      writer.append(bufferedParts);
      bufferedParts.clear();
      return writer;
    }

    private void runSync(Runnable sync) {
      try {
        sync.run();
      } catch (UncheckedIOException failure) {
        throw new IllegalStateException(failure.getMessage(), failure);
      }
    }

    private void runOrAbort(Runnable action) {
      try {
        action.run();
      } catch (UncheckedIOException failure) {
        abort();
        throw failure;
      }
    }

    private void checkOpen() {
      if (isEnded) {
        String message =
            "the segment with fileId=%d is already finished or aborted".formatted(fileId);
        throw new UncheckedIOException(message, new IOException(message));
      }
    }
  }
}
