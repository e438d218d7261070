package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.MemoryUsage;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.LongConsumer;

/**
 * Keeps the WAL short by replacing its oldest checkpoints. They are written one per turn, because
 * most of them fall due together and each can hold a megabyte of buffered rows.
 */
public final class LogTruncator {
  private static final long CHECKPOINT_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_UNCHECKED_BYTES = 8 << 20;
  private static final int FULL_DISK_CHECK_COUNT_PER_FILE = 64;
  private static final long URGENT_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** New commands wait this long at most for the deletion of each WAL file. */
  private static final long PROGRESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  private final NodeContext context;
  private final NodeStore store;
  private final MemoryUsage memory;
  private final LongConsumer checkpointGroup;
  private final LongLinkedOpenHashSet dueGroupIds = new LongLinkedOpenHashSet();

  /** The size of the WAL after the latest {@link #truncateLog}. */
  private long checkedWalBytes;

  /** The first sequence of the WAL when {@link #urgentDeadlineNanos} was set. */
  private long urgentFirstSequence;

  private long urgentDeadlineNanos;
  private boolean isUrgent;

  public LogTruncator(
      NodeContext context, NodeStore store, MemoryUsage memory, LongConsumer checkpointGroup) {
    this.memory = memory;
    this.context = context;
    this.store = store;
    this.checkpointGroup = checkpointGroup;
  }

  /** Deletes the WAL files that nothing needs, and schedules the checkpoints that are due. */
  public void truncateLog() {
    boolean wasIdle = dueGroupIds.isEmpty();
    store.truncateLog(
        context.tuning().minWalBytes(), memory.getTotalBufferedBytes(), dueGroupIds::add);
    if (store.isDiskFull()
        && dueGroupIds.isEmpty()
        && store.freeOldestLogFile(measureUnflushedBytes(), dueGroupIds::add)) {
      extendUrgentDeadline();
    }
    checkedWalBytes = store.getWal().getTotalBytes();
    if (wasIdle) {
      scheduleCheckpoint();
    }
  }

  /** Returns whether new commands must wait until the WAL of a full disk has been shortened. */
  public boolean isUrgent() {
    return isUrgent;
  }

  private void extendUrgentDeadline() {
    if (urgentFirstSequence != store.getWal().getFirstSequence()) {
      urgentFirstSequence = store.getWal().getFirstSequence();
      urgentDeadlineNanos = context.nanoTime() + PROGRESS_TIMEOUT_NANOS;
      if (!isUrgent) {
        isUrgent = true;
        context.scheduler().schedule(URGENT_POLL_INTERVAL_NANOS, this::continueUrgentTruncation);
      }
    }
  }

  private void continueUrgentTruncation() {
    if (dueGroupIds.isEmpty()) {
      truncateLog();
    }
    isUrgent = store.hasUrgentLogFiles() && context.nanoTime() < urgentDeadlineNanos;
    if (isUrgent) {
      context.scheduler().schedule(URGENT_POLL_INTERVAL_NANOS, this::continueUrgentTruncation);
    }
  }

  /** Keeps the entries that a start must hold from growing with the write rate between ticks. */
  public void truncateLogIfGrown() {
    long walBytes = store.getWal().getTotalBytes();
    long maxUncheckedBytes =
        store.isDiskFull()
            ? context.tuning().walFileBytes() / FULL_DISK_CHECK_COUNT_PER_FILE
            : MAX_UNCHECKED_BYTES;
    if (walBytes - checkedWalBytes >= maxUncheckedBytes) {
      checkedWalBytes = walBytes;
      context.scheduler().defer(this::truncateLog);
    }
  }

  private Long2LongMap measureUnflushedBytes() {
    var bytesByGroupId = new Long2LongOpenHashMap();
    for (Replica replica : memory.getReplicas()) {
      long rowCount =
          replica.getMachine().getStores().stream()
              .mapToLong(PointStore::getBufferedRowCount)
              .sum();
      bytesByGroupId.put(
          replica.getGroupId(),
          NodeStore.computeRowBytes(
                  rowCount,
                  rowCount * context.map().getCollectionOf(replica.getGroupId()).dimension())
              + replica.getMachine().getStores().stream()
                  .mapToLong(PointStore::getBufferedPayloadBytes)
                  .sum()
              + replica.getMachine().getIntentBytes()
              + replica.getUncommittedBytes());
    }
    return bytesByGroupId;
  }

  private void scheduleCheckpoint() {
    if (!dueGroupIds.isEmpty()) {
      context.scheduler().schedule(CHECKPOINT_INTERVAL_NANOS, this::writeCheckpoint);
    }
  }

  private void writeCheckpoint() {
    long groupId = dueGroupIds.removeFirstLong();
    checkpointGroup.accept(groupId);
    if (store.isDiskFull()) {
      // An oversized buffer would otherwise retain the whole WAL until a flush, which has no space.
      memory.getReplicas().stream()
          .filter(
              replica ->
                  replica.getGroupId() == groupId
                      && !replica.isClosed()
                      && memory.hasOversizedBuffer(replica))
          .forEach(Replica::writeCheckpoint);
    }
    scheduleCheckpoint();
  }
}
