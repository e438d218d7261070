package dev.coppice.server.storage;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one log of a node, shared by all its groups. Used on the owner thread.
 *
 * <p>Commits are grouped: one write and fdatasync is in flight at a time, it starts at the end of a
 * turn, and it takes everything appended so far. A write that fails, as on a full disk, is retried
 * until it succeeds. A sync that fails stops the node, because the kernel may have dropped the
 * data.
 */
public final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final long LAZY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * The {@link SyncedSequence} follows a sync after this delay, because each rename costs a seventh
   * of a sync. Only a sole voter depends on it: the restart rule covers a log that has lost its
   * end.
   */
  private static final long BOUND_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MAX_LAZY_BYTES = 1 << 20;
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A replayed record. Sequences start at 1 and are consecutive. */
  @SuppressWarnings("AvoidCommonTypeNames") // Always used as WriteAheadLog.Record.
  public record Record(long sequence, byte[] payload) {}

  /** Space that is set aside for the log. */
  public interface Reserve {
    /** Frees space if that is possible, after a write has failed. */
    void release();

    /** Returns the size of each file of {@link #takeSpareFile}. */
    long getSpareFileBytes();

    /** Gives up an {@linkplain Disk#allocate allocated} file that was not freed, if one is left. */
    Optional<String> takeSpareFile();
  }

  private record Waiter(long sequence, long arrivalIndex, Runnable callback) {}

  /** Consecutive records of one file. */
  private static final class Batch {
    final long firstSequence;
    final List<byte[]> payloads = new ArrayList<>();
    LogFormat file;
    long byteCount;
    boolean needsDurableBound;

    Batch(LogFormat file, long firstSequence) {
      this.file = file;
      this.firstSequence = firstSequence;
    }
  }

  private final Scheduler scheduler;
  private final Workers workers;
  private final LogWriter writer;
  private final CommitPositions commitPositions;
  private final long maxFileBytes;

  /** The size of each file on the disk, by its first sequence. */
  private final NavigableMap<Long, Long> fileSizes;

  private final Deque<Batch> queuedBatches = new ArrayDeque<>();
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::sequence).thenComparingLong(Waiter::arrivalIndex));

  /** The file that the next record goes to; null until this process first needs one. */
  private @Nullable LogFormat currentFile;

  private Executor commitExecutor;
  private @Nullable Reserve reserve;
  private long currentFileBytes;
  private long lastSequence;
  private long durableSequence;
  private long pendingBytes;
  private long totalBytes;
  private long waiterCount;

  /** Whether a queued batch must be written as soon as possible. */
  private boolean isCommitRequested;

  private boolean isCommitDeferred;
  private boolean isWriting;
  private boolean isLazyTimerSet;
  private boolean isBoundTimerSet;

  /** The delay before the latest retry, or 0 if the latest write succeeded. */
  private long retryDelayNanos;

  private WriteAheadLog(
      Disk disk,
      Scheduler scheduler,
      Workers workers,
      long maxFileBytes,
      LogReplay.Result replayed) {
    this.scheduler = scheduler;
    this.workers = workers;
    commitExecutor = scheduler::defer;
    this.maxFileBytes = maxFileBytes;
    writer = new LogWriter(disk, replayed.range());
    commitPositions = disk.getCommitPositions();
    commitPositions.verifyLog(replayed.fileEnds());
    fileSizes = replayed.fileSizes();
    totalBytes = fileSizes.values().stream().mapToLong(Long::longValue).sum();
    lastSequence = replayed.lastSequence();
    durableSequence = lastSequence;
  }

  /**
   * Passes every retained record to {@code replay}, in order, and returns the log, in which all of
   * them are durable. It blocks on the disk and schedules nothing, so any thread may call it.
   *
   * @param maxFileBytes the size after which a new file starts
   * @throws CorruptLogException if durable records are lost; discard what {@code replay} has
   *     received
   * @throws UnsupportedFormatException if the log has an unknown format version
   */
  public static WriteAheadLog open(
      Disk disk, Scheduler scheduler, Workers workers, long maxFileBytes, Consumer<Record> replay) {
    return new WriteAheadLog(
        disk, scheduler, workers, maxFileBytes, LogReplay.replayLog(disk, replay));
  }

  /**
   * Returns whether {@code file} is a log file with a payload that matches. It only reads, so
   * another process may have the log open.
   *
   * @throws CorruptLogException if the file is damaged before such a record
   */
  public static boolean hasRecord(Path file, Predicate<byte[]> isMatch) throws IOException {
    OptionalLong firstSequence = LogFormat.parseFileName(file.getFileName().toString());
    return firstSequence.isPresent()
        && LogReplay.readRecords(
                firstSequence.getAsLong(),
                MemorySegment.ofArray(Files.readAllBytes(file)),
                walRecord -> isMatch.test(walRecord.payload()))
            .isStopped();
  }

  /** Sets when a commit starts, instead of the end of the turn. It must never start at once. */
  public void setCommitExecutor(Executor commitExecutor) {
    this.commitExecutor = commitExecutor;
  }

  /** Appends {@code payload}, which must not be modified afterwards, and returns its sequence. */
  public long append(byte[] payload) {
    enqueue(payload);
    requestCommit();
    return lastSequence;
  }

  /** Appends like {@link #append}, but waits up to 100 ms for another record's fdatasync. */
  public long appendLazily(byte[] payload) {
    enqueue(payload);
    if (pendingBytes > MAX_LAZY_BYTES) {
      requestCommit();
    } else if (!isLazyTimerSet) {
      isLazyTimerSet = true;
      scheduler.schedule(
          LAZY_DELAY_NANOS,
          () -> {
            isLazyTimerSet = false;
            requestCommit();
          });
    }
    return lastSequence;
  }

  /**
   * Makes the record that was just appended count as durable only with a durable {@link
   * SyncedSequence}, so that its loss is an error even after a power loss. That costs a second
   * sync.
   */
  public void requireDurableBound() {
    queuedBatches.getLast().needsDurableBound = true;
  }

  /**
   * Runs {@code callback} once {@code sequence} is durable. Callbacks run in the order of their
   * sequences, then of the calls, and never within this call.
   */
  public void whenDurable(long sequence, Runnable callback) {
    if (sequence > lastSequence) {
      throw new IllegalArgumentException(
          "sequence=%d exceeds lastSequence=%d".formatted(sequence, lastSequence));
    }
    waiters.add(new Waiter(sequence, waiterCount++, callback));
    if (sequence <= durableSequence) {
      scheduler.defer(this::runWaiters);
    }
  }

  /** Makes the next record start a new file, and returns its sequence. */
  public long endFile() {
    currentFile = null;
    return lastSequence + 1;
  }

  /** Returns the size of the records in the file that the next record goes to. */
  public long getCurrentFileBytes() {
    return currentFile == null ? 0 : currentFileBytes;
  }

  /** Returns the sequence of the oldest record that is not deleted or about to be. */
  public long getFirstSequence() {
    return fileSizes.isEmpty() ? 1 : fileSizes.firstKey();
  }

  /** Sets the space that the retry of a failed write may use. */
  public void setReserve(Reserve reserve) {
    this.reserve = reserve;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public long getDurableSequence() {
    return durableSequence;
  }

  /** Returns the size of the records that are not durable yet. The caller must bound it. */
  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the size of the log's files. */
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns a view of the size of each file, by its first sequence. */
  public NavigableMap<Long, Long> getFileSizes() {
    return Collections.unmodifiableNavigableMap(fileSizes);
  }

  /** Returns whether the latest write failed, as on a full disk, and is being retried. */
  public boolean isStalled() {
    return retryDelayNanos > 0;
  }

  /**
   * Returns the lowest sequence to keep so that at most {@code maxBytes} remain, or only the newest
   * file if that is larger.
   */
  public long getRetentionBoundary(long maxBytes) {
    long remainingBytes = totalBytes;
    long boundary = 1;
    for (Map.Entry<Long, Long> file : fileSizes.entrySet()) {
      boundary = file.getKey();
      if (remainingBytes <= maxBytes) {
        break;
      }
      remainingBytes -= file.getValue();
    }
    return boundary;
  }

  /**
   * Deletes the files, except the newest, whose records all precede {@code sequence}. Whatever
   * replaces those records must already be durable.
   */
  public void deleteBefore(long sequence) {
    Long oldestFile = fileSizes.floorKey(sequence);
    if (oldestFile == null || oldestFile.equals(fileSizes.firstKey())) {
      return;
    }
    Map<Long, Long> obsoleteFiles = fileSizes.headMap(oldestFile);
    List<Long> firstSequences = List.copyOf(obsoleteFiles.keySet());
    obsoleteFiles.values().forEach(size -> totalBytes -= size);
    obsoleteFiles.clear();
    workers.submit(
        Lane.LOG,
        () -> {
          writer.deleteFiles(firstSequences, oldestFile);
          return true;
        },
        _ -> {});
  }

  private void enqueue(byte[] payload) {
    if (currentFile == null || currentFileBytes >= maxFileBytes) {
      startFile();
    } else if (queuedBatches.isEmpty()) {
      queuedBatches.add(new Batch(currentFile, lastSequence + 1));
    }
    int byteCount = LogFormat.ENTRY_HEADER_BYTES + payload.length;
    Batch batch = queuedBatches.getLast();
    batch.payloads.add(payload);
    batch.byteCount += byteCount;
    currentFileBytes += byteCount;
    pendingBytes += byteCount;
    lastSequence++;
  }

  private void startFile() {
    currentFile = new LogFormat(lastSequence + 1, scheduler.getRandom().nextLong());
    currentFileBytes = 0;
    queuedBatches.add(new Batch(currentFile, lastSequence + 1));
  }

  private void requestCommit() {
    isCommitRequested = !queuedBatches.isEmpty();
    if (isCommitRequested && !isCommitDeferred && !isWriting) {
      isCommitDeferred = true;
      commitExecutor.execute(this::startCommit);
    }
  }

  private void startCommit() {
    isCommitDeferred = false;
    isWriting = true;
    Batch batch = queuedBatches.removeFirst();
    isCommitRequested = !queuedBatches.isEmpty();
    submitBatch(batch);
  }

  private void submitBatch(Batch batch) {
    workers.submit(
        Lane.LOG,
        () -> {
          Optional<UncheckedIOException> failure =
              writer.writeBatch(batch.file, batch.firstSequence, batch.payloads);
          if (failure.isEmpty() && batch.needsDurableBound) {
            writer.syncBound();
          }
          return failure;
        },
        (Optional<UncheckedIOException> failure) ->
            failure.ifPresentOrElse(cause -> retryBatch(batch, cause), () -> completeBatch(batch)));
  }

  private void retryBatch(Batch batch, UncheckedIOException cause) {
    if (!isStalled()) {
      LOGGER.error("Writes are stalled until the log can be written: {}", cause.getMessage());
    }
    if (reserve != null) {
      reserve.release();
      moveToSpareFile(batch, reserve);
    }
    retryDelayNanos = Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    scheduler.schedule(retryDelayNanos, () -> submitBatch(batch));
  }

  /** Continues the log at the failed {@code batch} in a spare file, if a record of it fits one. */
  private void moveToSpareFile(Batch batch, Reserve source) {
    long maxBytes =
        source.getSpareFileBytes() - LogFormat.FILE_HEADER_BYTES - LogFormat.ENTRY_HEADER_BYTES;
    int recordCount = 0;
    long byteCount = 0;
    for (byte[] payload : batch.payloads) {
      if (byteCount + LogFormat.ENTRY_HEADER_BYTES + payload.length > maxBytes) {
        break;
      }
      byteCount += LogFormat.ENTRY_HEADER_BYTES + payload.length;
      recordCount++;
    }
    Optional<String> name = recordCount == 0 ? Optional.empty() : source.takeSpareFile();
    if (name.isEmpty()) {
      return;
    }
    splitBatch(batch, recordCount, byteCount);
    LogFormat oldFile = batch.file;
    batch.file = new LogFormat(batch.firstSequence, scheduler.getRandom().nextLong());
    for (Batch queued : queuedBatches) {
      queued.file = queued.file.equals(oldFile) ? batch.file : queued.file;
    }
    if (oldFile.equals(currentFile)) {
      currentFile = batch.file;
      currentFileBytes = pendingBytes;
    }
    workers.submit(
        Lane.LOG,
        () -> {
          writer.switchToSpareFile(name.get());
          return true;
        },
        _ -> {});
  }

  /** Queues the records of the running batch that follow its first {@code recordCount}. */
  private void splitBatch(Batch batch, int recordCount, long byteCount) {
    List<byte[]> laterPayloads = batch.payloads.subList(recordCount, batch.payloads.size());
    if (!laterPayloads.isEmpty()) {
      var remainder = new Batch(batch.file, batch.firstSequence + recordCount);
      remainder.payloads.addAll(laterPayloads);
      remainder.needsDurableBound = batch.needsDurableBound;
      remainder.byteCount = batch.byteCount - byteCount;
      laterPayloads.clear();
      batch.byteCount = byteCount;
      queuedBatches.addFirst(remainder);
      isCommitRequested = true;
    }
  }

  private void completeBatch(Batch batch) {
    if (isStalled()) {
      LOGGER.info("The log can be written again");
    }
    retryDelayNanos = 0;
    isWriting = false;
    durableSequence = batch.firstSequence + batch.payloads.size() - 1;
    commitPositions.storeSyncPosition(new SyncPosition(batch.file.salt(), durableSequence));
    pendingBytes -= batch.byteCount;
    updateFileSize(batch);
    scheduleBoundUpdate();
    if (isCommitRequested) {
      requestCommit();
    }
    runWaiters();
  }

  private void scheduleBoundUpdate() {
    if (!isBoundTimerSet) {
      isBoundTimerSet = true;
      scheduler.schedule(BOUND_DELAY_NANOS, this::updateBound);
    }
  }

  private void updateBound() {
    isBoundTimerSet = false;
    workers.submit(
        Lane.LOG,
        () -> {
          writer.advanceBound();
          return true;
        },
        _ -> {});
  }

  private void updateFileSize(Batch batch) {
    long file = batch.file.firstSequence();
    long oldSize = fileSizes.getOrDefault(file, 0L);
    long startOffset = batch.firstSequence == file ? LogFormat.FILE_HEADER_BYTES : oldSize;
    // One sync marker follows each batch.
    long newSize = startOffset + batch.byteCount + LogFormat.ENTRY_HEADER_BYTES;
    fileSizes.put(file, newSize);
    totalBytes += newSize - oldSize;
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && waiters.element().sequence() <= durableSequence) {
      waiters.remove().callback().run();
    }
  }
}
