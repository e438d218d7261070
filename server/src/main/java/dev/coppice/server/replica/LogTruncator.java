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

  private final NodeContext context;
  private final NodeStore store;
  private final MemoryUsage memory;
  private final LongConsumer checkpointGroup;
  private final LongLinkedOpenHashSet dueGroupIds = new LongLinkedOpenHashSet();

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
    if (wasIdle) {
      scheduleCheckpoint();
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
