package dev.coppice.server.replica.snapshot;

import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.server.storage.DiskSegmentStorage;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consecutive entries of a {@link LogSpool}: first in memory, then in one file. The file is among
 * the segments and in no checkpoint, so the next start deletes it.
 */
final class SpoolPart {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpoolPart.class);
  private static final RecordCodec<Contents> CODEC = RecordCodec.of(Contents.class);
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  record Contents(List<Entry> entries) {}

  private record StoredFile(long fileId, long checksum) {}

  /** The entry before the first. */
  final LogPosition previous;

  private final DiskSegmentStorage storage;
  private final Workers workers;
  private List<Entry> entries = new ArrayList<>();
  private LogPosition last;
  private long byteCount;
  private @Nullable StoredFile file;
  private int runningTaskCount;
  private boolean isDeleted;

  SpoolPart(DiskSegmentStorage storage, Workers workers, LogPosition previous) {
    this.storage = storage;
    this.workers = workers;
    this.previous = previous;
    last = previous;
  }

  static long getSizeBytes(Entry entry) {
    return (long) ENTRY_OVERHEAD_BYTES + entry.command().length;
  }

  LogPosition getLast() {
    return last;
  }

  long getByteCount() {
    return byteCount;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    last = new LogPosition(entry.term(), entry.index());
    byteCount += getSizeBytes(entry);
  }

  /** Moves the entries to the disk. That fails unless {@code minFreeBytes} are free there. */
  void writeFile(long minFreeBytes, Consumer<Boolean> onDone) {
    var contents = new Contents(entries);
    runningTaskCount++;
    workers.submit(
        Workers.Lane.COPY,
        () -> tryWrite(contents, minFreeBytes),
        written -> {
          if (written.isPresent()) {
            file = written.get();
            entries = List.of();
          }
          endTask();
          onDone.accept(written.isPresent());
        });
  }

  /** Passes the entries to {@code onEntries}, or none if the file is damaged. */
  void readEntries(Consumer<List<Entry>> onEntries) {
    StoredFile stored = file;
    if (stored == null) {
      onEntries.accept(List.copyOf(entries));
      return;
    }
    runningTaskCount++;
    workers.submit(
        Workers.Lane.COPY,
        () -> readFile(stored),
        read -> {
          endTask();
          onEntries.accept(read);
        });
  }

  /** Deletes the file once no task uses it. */
  void deleteFile() {
    isDeleted = true;
    StoredFile stored = file;
    if (runningTaskCount == 0 && stored != null) {
      file = null;
      workers.submit(
          Workers.Lane.COPY,
          () -> {
            storage.unlink(stored.fileId());
            return true;
          },
          _ -> {});
    }
  }

  private void endTask() {
    runningTaskCount--;
    if (isDeleted) {
      deleteFile();
    }
  }

  private Optional<StoredFile> tryWrite(Contents contents, long minFreeBytes) {
    try {
      if (storage.getFreeBytes() < minFreeBytes) {
        return Optional.empty();
      }
      byte[] bytes = CODEC.encode(contents);
      return Optional.of(
          new StoredFile(storage.write(MemorySegment.ofArray(bytes)), computeChecksum(bytes)));
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot spool log entries: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private List<Entry> readFile(StoredFile stored) {
    byte[] bytes = storage.map(stored.fileId()).toArray(ValueLayout.JAVA_BYTE);
    return computeChecksum(bytes) == stored.checksum() ? CODEC.decode(bytes).entries() : List.of();
  }

  private static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
