package dev.coppice.server.storage;

import dev.coppice.server.storage.LogFormat.EntryHeader;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the log that an earlier process left.
 *
 * <p>A file ends at its first invalid entry. That is a torn write, and harmless, unless a sync
 * marker follows it, the next file does not continue the sequence, or the log ends before the
 * {@link SyncedSequence}. A torn tail is never truncated, since the new process writes to a new
 * file.
 */
final class LogReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplay.class);

  /**
   * The state of the log.
   *
   * @param fileSizes the size of each file, by its first sequence
   * @param fileEnds the last valid record of each file
   */
  record Result(
      LogRange range,
      NavigableMap<Long, Long> fileSizes,
      List<SyncPosition> fileEnds,
      long lastSequence) {}

  /**
   * Where the reading of a file has ended.
   *
   * @param tailParts the last sync marker and the records after it, which no sync is known to have
   *     covered
   * @param isStopped the reader has ended it, and not the file
   */
  record FileEnd(
      SyncPosition position, long tailOffset, List<MemorySegment> tailParts, boolean isStopped) {}

  private LogReplay() {}

  static Result replayLog(Disk disk, Consumer<WriteAheadLog.Record> replay) {
    List<String> names = disk.list();
    NavigableMap<Long, Long> fileSizes = new TreeMap<>();
    for (String name : names) {
      LogFormat.parseFileName(name)
          .ifPresent(firstSequence -> fileSizes.put(firstSequence, disk.getSize(name)));
    }
    List<LogRange> ranges =
        names.stream().flatMap(name -> LogRange.parseFileName(name).stream()).toList();
    long syncedSequence = SyncedSequence.parseFileNames(names);
    if (ranges.isEmpty() && fileSizes.isEmpty() && syncedSequence == 0) {
      disk.create(LogRange.EMPTY.getFileName()).close();
      disk.syncDirectory();
      return new Result(LogRange.EMPTY, fileSizes, List.of(), 0);
    }
    if (ranges.size() != 1) {
      // Another format version may keep its range elsewhere, and must not be reported as damage.
      fileSizes.keySet().forEach(firstSequence -> replayFile(disk, firstSequence, false, _ -> {}));
      throw new CorruptLogException("expected one wal-range file, but found " + ranges);
    }
    LogRange range = ranges.getFirst();
    if (range.newestFile() != 0 && !fileSizes.containsKey(range.newestFile())) {
      throw new CorruptLogException(
          "the file %s is missing".formatted(LogFormat.getFileName(range.newestFile())));
    }

    if (!fileSizes.isEmpty()) {
      syncAndEvict(disk, LogFormat.getFileName(fileSizes.lastKey()));
    }
    long nextSequence = range.oldestFile();
    var fileEnds = new ArrayList<SyncPosition>();
    for (long firstSequence : fileSizes.tailMap(range.oldestFile()).keySet()) {
      if (firstSequence != nextSequence) {
        throw new CorruptLogException(
            "expected sequence=%d, but the log continues with %s"
                .formatted(nextSequence, LogFormat.getFileName(firstSequence)));
      }
      fileEnds.add(replayFile(disk, firstSequence, firstSequence == fileSizes.lastKey(), replay));
      nextSequence = fileEnds.getLast().sequence() + 1;
    }
    if (nextSequence <= syncedSequence) {
      throw new CorruptLogException(
          "the log ends at sequence=%d, but was synced up to sequence=%d"
              .formatted(nextSequence - 1, syncedSequence));
    }

    disk.syncDirectory();
    var obsoleteFiles = fileSizes.headMap(range.oldestFile());
    obsoleteFiles
        .keySet()
        .forEach(firstSequence -> disk.delete(LogFormat.getFileName(firstSequence)));
    obsoleteFiles.clear();
    return new Result(range, fileSizes, fileEnds, nextSequence - 1);
  }

  /**
   * Makes the replay read only what is durable. After a process crash, the page cache holds dirty
   * pages. After a failed sync, Linux marks them clean without writing them, so that no later sync
   * persists them. Eviction is only advice, so {@link #rewriteTail} covers the pages that stay.
   */
  private static void syncAndEvict(Disk disk, String name) {
    disk.sync(name);
    disk.evictFromCache(name);
  }

  /** Returns the last valid record of the file, or the sequence before its first. */
  private static SyncPosition replayFile(
      Disk disk, long firstSequence, boolean isNewest, Consumer<WriteAheadLog.Record> replay) {
    String name = LogFormat.getFileName(firstSequence);
    FileEnd end;
    try (Disk.Mapping mapping = disk.map(name)) {
      end =
          readRecords(
              firstSequence,
              mapping.getContents(),
              walRecord -> {
                replay.accept(walRecord);
                return false;
              });
    }
    if (isNewest) {
      rewriteTail(disk, name, end.tailOffset(), end.tailParts());
    }
    disk.evictFromCache(name);
    return end.position();
  }

  /** Passes the records of one file to {@code isLast}, until that returns true. */
  static FileEnd readRecords(
      long firstSequence, MemorySegment file, Predicate<WriteAheadLog.Record> isLast) {
    long nextSequence = firstSequence;
    List<MemorySegment> tailParts = new ArrayList<>();
    long tailOffset = LogFormat.FILE_HEADER_BYTES;
    LogFormat format = LogFormat.decodeFileHeader(firstSequence, file);
    long offset = LogFormat.FILE_HEADER_BYTES;
    boolean isStopped = false;
    while (!isStopped) {
      EntryHeader header = format.decodeEntryHeader(file, offset);
      long payloadOffset = offset + LogFormat.ENTRY_HEADER_BYTES;
      if (header == null
          || header.sequence() != nextSequence
          || header.length() > file.byteSize() - payloadOffset) {
        break;
      }
      if (header.isSyncMarker()) {
        tailOffset = offset;
        tailParts.clear();
        tailParts.add(format.encodeEntryHeader(offset, header));
        offset = payloadOffset;
        continue;
      }
      byte[] payload = file.asSlice(payloadOffset, header.length()).toArray(ValueLayout.JAVA_BYTE);
      if (FileHeader.computeChecksum(payload, payload.length) != header.payloadChecksum()) {
        break;
      }
      tailParts.add(format.encodeEntryHeader(offset, header));
      tailParts.add(MemorySegment.ofArray(payload));
      isStopped = isLast.test(new WriteAheadLog.Record(nextSequence++, payload));
      offset = payloadOffset + payload.length;
    }
    if (!isStopped) {
      checkUnsynced(format, file, offset);
    }
    return new FileEnd(
        new SyncPosition(format.salt(), nextSequence - 1), tailOffset, tailParts, isStopped);
  }

  /** Writes replayed bytes again, so that they are durable even if their first sync has failed. */
  private static void rewriteTail(Disk disk, String name, long offset, List<MemorySegment> parts) {
    try (Disk.Writer writer = disk.open(name, offset)) {
      try {
        writer.append(parts);
      } catch (UncheckedIOException failure) {
        // A full copy-on-write file system refuses the write, but must still start.
        LOGGER.warn("Cannot rewrite the end of the log: {}", failure.getMessage());
      }
      writer.sync();
    }
  }

  private static void checkUnsynced(LogFormat format, MemorySegment file, long invalidOffset) {
    for (long offset = invalidOffset; offset < file.byteSize(); offset++) {
      EntryHeader header = format.decodeEntryHeader(file, offset);
      if (header != null && header.isSyncMarker()) {
        throw new CorruptLogException(
            "%s is damaged at offset=%d, but was synced up to offset=%d"
                .formatted(LogFormat.getFileName(format.firstSequence()), invalidOffset, offset));
      }
    }
  }
}
