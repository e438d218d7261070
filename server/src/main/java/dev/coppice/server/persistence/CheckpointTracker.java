package dev.coppice.server.persistence;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.storage.DiskSegmentStorage;
import dev.coppice.server.storage.WriteAheadLog;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongUnaryOperator;

/**
 * Decides which WAL files and segment files may go. A checkpoint needs its own record, all later
 * records and the files that it names, until the checkpoint that supersedes it is durable.
 */
final class CheckpointTracker {
  private record Checkpoint(long sequence, int byteCount, long[] fileIds) {}

  private final WriteAheadLog wal;
  private final DiskSegmentStorage segments;
  private final Workers workers;

  /** The newest checkpoint of each subject. */
  private final Long2ObjectLinkedOpenHashMap<Checkpoint> newest =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The sequences of the checkpoints that a replay may still need. */
  private final LongRBTreeSet neededSequences = new LongRBTreeSet();

  private final Long2IntOpenHashMap fileReferenceCounts = new Long2IntOpenHashMap();

  /** Files that no store uses any more and that a checkpoint still names. */
  private final LongSet releasedFileIds = new LongOpenHashSet();

  /** Files whose last reference is gone. Workers drop references too, so this is thread-safe. */
  private final Queue<Long> unreferencedFileIds = new ConcurrentLinkedQueue<>();

  private final LongSet unlinkingFileIds = new LongOpenHashSet();

  /** The size of the buffered rows in each subject's newest checkpoint. */
  private final Long2LongMap rowBytesBySubjectId = new Long2LongOpenHashMap();

  private long checkpointBytes;

  /** Checkpoints before this sequence are due, however short the WAL is. */
  private long minBoundary;

  CheckpointTracker(WriteAheadLog wal, DiskSegmentStorage segments, Workers workers) {
    this.workers = workers;
    this.wal = wal;
    this.segments = segments;
    segments.setDeletionListener(unreferencedFileIds::add);
  }

  /** Records a checkpoint that starts at {@code sequence}, and is whole in the WAL. */
  void add(long subjectId, long sequence, int byteCount, long[] fileIds) {
    for (long fileId : fileIds) {
      fileReferenceCounts.addTo(fileId, 1);
      segments.reserveFileId(fileId);
    }
    remove(subjectId, wal.getLastSequence());
    newest.put(subjectId, new Checkpoint(sequence, byteCount, fileIds));
    neededSequences.add(sequence);
    checkpointBytes += byteCount;
  }

  /** As {@link #add}, for the checkpoint of a replica. */
  void addReplica(ReplicaCheckpoint checkpoint, long sequence, int byteCount) {
    add(checkpoint.groupId(), sequence, byteCount, checkpoint.image().getFileIds());
    rowBytesBySubjectId.put(
        checkpoint.groupId(),
        checkpoint.image().stores().stream()
            .mapToLong(
                store ->
                    NodeStore.computeRowBytes(
                            store.bufferedIds().length, store.bufferedVectors().length)
                        + store.getBufferedPayloadBytes())
            .sum());
  }

  /** Drops the subject's checkpoint once the record at {@code sequence} is durable. */
  void remove(long subjectId, long sequence) {
    Checkpoint previous = newest.remove(subjectId);
    if (previous == null) {
      return;
    }
    checkpointBytes -= previous.byteCount();
    rowBytesBySubjectId.remove(subjectId);
    wal.whenDurable(
        sequence,
        () -> {
          neededSequences.remove(previous.sequence());
          for (long fileId : previous.fileIds()) {
            if (fileReferenceCounts.addTo(fileId, -1) == 1) {
              fileReferenceCounts.remove(fileId);
              if (releasedFileIds.remove(fileId)) {
                unlinkFile(fileId);
              }
            }
          }
        });
  }

  /** Deletes a file that no store uses, as soon as no checkpoint names it. */
  void releaseFile(long fileId) {
    if (fileReferenceCounts.containsKey(fileId)) {
      releasedFileIds.add(fileId);
    } else {
      unlinkFile(fileId);
    }
  }

  /** See {@link NodeStore#retainFile}. */
  void retainFile(long fileId) {
    releasedFileIds.remove(fileId);
    unreferencedFileIds.removeIf(id -> id == fileId);
  }

  /** Deleting a file can wait for the file system's journal, so it leaves the owner thread. */
  private void unlinkFile(long fileId) {
    // A failed open releases its files twice: through the stores that did open, and by id.
    if (segments.contains(fileId) && unlinkingFileIds.add(fileId)) {
      workers.submit(
          Workers.Lane.BACKGROUND,
          () -> {
            segments.unlink(fileId);
            return true;
          },
          _ -> unlinkingFileIds.remove(fileId));
    }
  }

  /** Deletes the files that no checkpoint names, which a crash can leave. */
  void deleteOrphanFiles() {
    Arrays.stream(segments.listFileIds())
        .filter(fileId -> !fileReferenceCounts.containsKey(fileId))
        .forEach(segments::unlink);
  }

  /** See {@link NodeStore#expireLog}. */
  long expireLog() {
    minBoundary = wal.endFile();
    return minBoundary;
  }

  int getSubjectCount() {
    return newest.size();
  }

  /** Returns the size of the newest checkpoints of all subjects. */
  long getCheckpointBytes() {
    return checkpointBytes;
  }

  /** Returns the subjects whose newest checkpoints start before {@code sequence}. */
  long[] findSubjectsBefore(long sequence) {
    return newest.long2ObjectEntrySet().stream()
        .filter(entry -> entry.getValue().sequence() < sequence)
        .mapToLong(Long2ObjectMap.Entry::getLongKey)
        .toArray();
  }

  /**
   * Returns by how much the WAL grows at most while its files are replaced, oldest first. A new
   * checkpoint also holds the rows of later files, which are deleted only after it.
   */
  long estimatePeakGrowthBytes(LongUnaryOperator estimateBytes) {
    NavigableMap<Long, Long> fileSizes = wal.getFileSizes();
    var bytesByFile = new Long2LongOpenHashMap();
    newest.forEach(
        (subjectId, checkpoint) ->
            bytesByFile.addTo(
                requireNonNullElse(
                    fileSizes.floorKey(checkpoint.sequence()), wal.getFirstSequence()),
                estimateBytes.applyAsLong(subjectId)));
    long growthBytes = 0;
    long peakBytes = 0;
    for (var file : fileSizes.entrySet()) {
      growthBytes += bytesByFile.get(file.getKey().longValue());
      peakBytes = Math.max(peakBytes, growthBytes);
      growthBytes -= file.getValue();
    }
    return peakBytes;
  }

  /** Returns the size of the subject's newest checkpoint without its buffered rows. */
  long getMetadataBytes(long subjectId) {
    return newest.get(subjectId).byteCount() - rowBytesBySubjectId.get(subjectId);
  }

  /** Returns whether the WAL still has a file from before the last {@link #expireLog}. */
  boolean hasExpiredFiles() {
    return wal.getFirstSequence() < minBoundary;
  }

  long[] getFileIds(long subjectId) {
    Checkpoint checkpoint = newest.get(subjectId);
    return checkpoint == null ? new long[0] : checkpoint.fileIds();
  }

  /**
   * Deletes the WAL files and segment files that nothing needs, and returns the subjects whose
   * checkpoints keep the WAL too long. The allowed length grows with the checkpoints, which bounds
   * the cost of rewriting them.
   */
  long[] truncateLog(long minWalBytes) {
    for (Long fileId; (fileId = unreferencedFileIds.poll()) != null; ) {
      releaseFile(fileId);
    }
    if (!neededSequences.isEmpty()) {
      wal.deleteBefore(neededSequences.firstLong());
    }
    long boundary =
        Math.max(minBoundary, wal.getRetentionBoundary(Math.max(minWalBytes, 4 * checkpointBytes)));
    return findSubjectsBefore(boundary);
  }
}
