package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.LongConsumer;

/**
 * Keeps the WAL short by replacing its oldest checkpoints. They are written one per turn, because
 * most of them fall due together and each can hold a megabyte of buffered rows.
 */
final class LogTruncator {
  private static final long CHECKPOINT_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_UNCHECKED_BYTES = 8 << 20;

  private final NodeContext context;
  private final NodeStore store;
  private final MemoryUsage memory;
  private final LongConsumer checkpointGroup;
  private final LongLinkedOpenHashSet dueGroupIds = new LongLinkedOpenHashSet();

  /** The size of the WAL after the latest {@link #truncateLog}. */
  private long checkedWalBytes;

  LogTruncator(
      NodeContext context, NodeStore store, MemoryUsage memory, LongConsumer checkpointGroup) {
    this.memory = memory;
    this.context = context;
    this.store = store;
    this.checkpointGroup = checkpointGroup;
  }

  /** Deletes the WAL files that nothing needs, and schedules the checkpoints that are due. */
  void truncateLog() {
    boolean wasIdle = dueGroupIds.isEmpty();
    store.truncateLog(
        context.tuning().minWalBytes(), memory.getTotalBufferedBytes(), dueGroupIds::add);
    checkedWalBytes = store.getWal().getTotalBytes();
    if (wasIdle) {
      scheduleCheckpoint();
    }
  }

  /** Keeps the entries that a start must hold from growing with the write rate between ticks. */
  void truncateLogIfGrown() {
    long walBytes = store.getWal().getTotalBytes();
    if (walBytes - checkedWalBytes >= MAX_UNCHECKED_BYTES) {
      checkedWalBytes = walBytes;
      context.scheduler().defer(this::truncateLog);
    }
  }

  private void scheduleCheckpoint() {
    if (!dueGroupIds.isEmpty()) {
      context.scheduler().schedule(CHECKPOINT_INTERVAL_NANOS, this::writeCheckpoint);
    }
  }

  private void writeCheckpoint() {
    checkpointGroup.accept(dueGroupIds.removeFirstLong());
    scheduleCheckpoint();
  }
}
