package dev.coppice.server.storage;

import dev.coppice.server.storage.LogFormat.EntryHeader;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file operations of the write-ahead log. Owned by the thread of the {@code LOG} lane. */
final class LogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final String TEMPORARY_NAME = "wal.tmp";

  /** A larger batch would not gain from padding, which doubles the bytes written. */
  private static final int MAX_SMALL_BATCH_BYTES = 64 << 10;

  private record OpenFile(LogFormat format, Disk.Writer writer) {}

  private final Disk disk;
  private final SyncedSequence syncedSequence;
  private LogRange range;
  private @Nullable OpenFile file;
  private @Nullable String spareFileName;
  private long offset;
  private long durableSequence;

  LogWriter(Disk disk, LogRange range) {
    this.disk = disk;
    this.range = range;
    syncedSequence = new SyncedSequence(disk);
  }

  /**
   * Makes {@code payloads} durable in the file that {@code format} describes, creating it if it is
   * not the current one.
   *
   * @return the failure of a write, after which the call may be repeated with the same arguments
   * @throws UncheckedIOException if a sync fails
   */
  Optional<UncheckedIOException> writeBatch(
      LogFormat format, long firstSequence, List<byte[]> payloads) {
    if (file == null || !file.format().equals(format)) {
      Optional<UncheckedIOException> failure = startFile(format);
      if (failure.isPresent()) {
        return failure;
      }
    }
    OpenFile currentFile = Objects.requireNonNull(file);
    Disk.Writer writer = currentFile.writer();
    List<MemorySegment> parts = new ArrayList<>(2 * payloads.size());
    long sequence = firstSequence;
    long endOffset = offset;
    for (byte[] payload : payloads) {
      var header =
          new EntryHeader(
              sequence++, payload.length, FileHeader.computeChecksum(payload, payload.length));
      parts.add(format.encodeEntryHeader(endOffset, header));
      parts.add(MemorySegment.ofArray(payload));
      endOffset += LogFormat.ENTRY_HEADER_BYTES + payload.length;
    }
    try {
      writer.append(parts);
    } catch (UncheckedIOException failure) {
      return Optional.of(failure);
    }
    if (endOffset - offset <= MAX_SMALL_BATCH_BYTES) {
      writer.prepareSmallAppends();
    }
    offset = endOffset;
    writer.sync();
    offset += appendSyncMarker(currentFile, offset, sequence);
    durableSequence = sequence - 1;
    return Optional.empty();
  }

  /** Raises the {@link SyncedSequence} to the last durable record. */
  void advanceBound() {
    syncedSequence.advance(durableSequence);
  }

  /** See {@link WriteAheadLog#requireDurableBound}. */
  void syncBound() {
    advanceBound();
    disk.syncDirectory();
  }

  /**
   * Ends the current file before the batch that has failed, and makes the next one take the blocks
   * of an {@linkplain Disk#allocate allocated} file.
   */
  void switchToSpareFile(String name) {
    if (file != null) {
      file.writer().truncate();
    }
    spareFileName = name;
  }

  /**
   * Returns the bytes appended. The marker needs no sync of its own: the next batch or the kernel's
   * writeback persists it.
   */
  private static int appendSyncMarker(OpenFile target, long markerOffset, long nextSequence) {
    var marker = new EntryHeader(nextSequence, LogFormat.SYNC_MARKER_LENGTH, 0);
    try {
      target.writer().append(List.of(target.format().encodeEntryHeader(markerOffset, marker)));
      return LogFormat.ENTRY_HEADER_BYTES;
    } catch (UncheckedIOException failure) {
      LOGGER.debug("Omitted a sync marker; the batch before it is durable", failure);
      return 0;
    }
  }

  private Optional<UncheckedIOException> startFile(LogFormat format) {
    completeFile();
    Disk.Writer writer = null;
    try {
      writer = createTemporaryFile();
      writer.append(List.of(format.encodeFileHeader()));
    } catch (UncheckedIOException failure) {
      if (writer != null) {
        writer.close();
      }
      return Optional.of(failure);
    }
    writer.sync();
    // This replaces the newest file if that holds no record.
    disk.rename(TEMPORARY_NAME, LogFormat.getFileName(format.firstSequence()));
    disk.syncDirectory();
    storeRange(new LogRange(range.oldestFile(), format.firstSequence()));
    file = new OpenFile(format, writer);
    offset = LogFormat.FILE_HEADER_BYTES;
    return Optional.empty();
  }

  private Disk.Writer createTemporaryFile() {
    String name = spareFileName;
    spareFileName = null;
    if (name == null) {
      return disk.create(TEMPORARY_NAME);
    }
    disk.rename(name, TEMPORARY_NAME);
    return disk.open(TEMPORARY_NAME, 0);
  }

  /**
   * Deletes the files that start at {@code firstSequences}, all of which precede {@code
   * oldestFile}.
   */
  void deleteFiles(List<Long> firstSequences, long oldestFile) {
    storeRange(new LogRange(oldestFile, Math.max(oldestFile, range.newestFile())));
    firstSequences.forEach(firstSequence -> disk.delete(LogFormat.getFileName(firstSequence)));
  }

  private void completeFile() {
    if (file != null) {
      // The last marker must be durable, so that it can reveal damage to the batch before it.
      file.writer().sync();
      file.writer().close();
      disk.evictFromCache(LogFormat.getFileName(file.format().firstSequence()));
      file = null;
    }
  }

  private void storeRange(LogRange newRange) {
    if (!newRange.equals(range)) {
      disk.rename(range.getFileName(), newRange.getFileName());
      disk.syncDirectory();
      range = newRange;
    }
  }
}
