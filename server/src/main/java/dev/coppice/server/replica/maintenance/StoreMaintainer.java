package dev.coppice.server.replica.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.MemoryUsage;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the flushes and merges of the replicas' stores, and checkpoints the replicas afterwards. */
public final class StoreMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintainer.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1500);
  private static final long CHECKPOINT_DELAY_NANOS = SECONDS.toNanos(2);
  private static final long FAILURE_BACKOFF_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final Scrubber scrubber;
  private final MemoryUsage memory;

  /**
   * The replicas that may need work, in the order of their turns, with the time of their last
   * write.
   */
  private final Map<Replica, Long> lastWriteNanos = new LinkedHashMap<>();

  /** The replicas that have changed, or finished a task, since they were last examined. */
  private final Set<Replica> changedReplicas = new HashSet<>();

  private final Set<Replica> checkpointsDue = new HashSet<>();
  private int runningCount;
  private int largeRewriteCount;
  private long pausedUntilNanos;
  private boolean isPollScheduled;

  public StoreMaintainer(NodeContext context, Scrubber scrubber, MemoryUsage memory) {
    this.memory = memory;
    this.scrubber = scrubber;
    this.context = context;
  }

  public void recordWrite(Replica replica) {
    changedReplicas.add(replica);
    lastWriteNanos.put(replica, context.nanoTime());
    memory.updateReplica(replica);
    if (memory.isExhaustedBy(replica)) {
      flushOnOwnerThread(replica);
    }
    startUrgentFlushes(replica);
    schedulePoll();
  }

  /**
   * Backpressure cannot stop entries that are already in the log, as when a restart replays a
   * gigabyte of them in one turn.
   */
  private void flushOnOwnerThread(Replica replica) {
    for (PointStore store : replica.getMachine().getStores()) {
      MaintenanceTask task = context.nanoTime() < pausedUntilNanos ? null : store.startFlush();
      if (task != null) {
        finishTask(replica, store, task, tryRun(task));
      }
    }
  }

  /** Flushes without codes, at normal priority and beside any merge, to bound the heap. */
  private void startUrgentFlushes(Replica replica) {
    for (PointStore store : replica.getMachine().getStores()) {
      MaintenanceTask task =
          memory.isFlushUrgent(store) && context.nanoTime() >= pausedUntilNanos
              ? store.startFlush()
              : null;
      if (task != null) {
        context
            .workers()
            .submit(
                Workers.Lane.COPY,
                () -> tryRun(task),
                failure -> {
                  finishTask(replica, store, task, failure);
                  startTasks();
                });
      }
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && !lastWriteNanos.isEmpty()) {
      isPollScheduled = true;
      context
          .scheduler()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> {
                isPollScheduled = false;
                startTasks();
              });
    }
  }

  private void startTasks() {
    long nowNanos = context.nanoTime();
    int parallelism = context.workers().getParallelism(Workers.Lane.BACKGROUND);
    if (memory.isAboveFlushThreshold()) {
      memory.getReplicas().forEach(this::startUrgentFlushes);
    }
    for (Replica replica : List.copyOf(lastWriteNanos.keySet())) {
      startUrgentFlushes(replica);
      if (runningCount >= parallelism || nowNanos < pausedUntilNanos) {
        continue;
      }
      long writeNanos = requireNonNull(lastWriteNanos.get(replica));
      boolean isIdle = nowNanos - writeNanos > IDLE_NANOS;
      if (!changedReplicas.remove(replica) && !isIdle) {
        continue;
      }
      lastWriteNanos.remove(replica);
      if (replica.isClosed()) {
        continue;
      }
      // One thread stays free for flushes, since unflushed rows slow every scan of their cell.
      boolean isDeferring =
          replica.getMachine().defersLargeRewrites()
              || largeRewriteCount >= Math.max(1, parallelism - 1);
      for (PointStore store : replica.getMachine().getStores()) {
        store.setDefersLargeRewrites(isDeferring);
        boolean wasLargeRewriteRunning = store.isLargeRewriteRunning();
        MaintenanceTask task = store.startMaintenance(isIdle);
        if (task != null) {
          boolean isLarge = !wasLargeRewriteRunning && store.isLargeRewriteRunning();
          runTask(replica, store, task, isLarge, writeNanos);
        }
      }
      memory.updateReplica(replica);
      if (!isIdle || isDeferring) {
        lastWriteNanos.put(replica, writeNanos);
      }
    }
    schedulePoll();
  }

  private void runTask(
      Replica replica, PointStore store, MaintenanceTask task, boolean isLarge, long writeNanos) {
    runningCount++;
    largeRewriteCount += isLarge ? 1 : 0;
    context
        .workers()
        .submit(
            Workers.Lane.BACKGROUND,
            () -> tryRun(task),
            failure -> {
              runningCount--;
              largeRewriteCount -= isLarge ? 1 : 0;
              lastWriteNanos.putIfAbsent(replica, writeNanos);
              finishTask(replica, store, task, failure);
              startTasks();
            });
  }

  static Optional<RuntimeException> tryRun(MaintenanceTask task) {
    try {
      task.run();
      return Optional.empty();
    } catch (UncheckedIOException | CorruptSegmentException e) {
      return Optional.of(e);
    }
  }

  private void finishTask(
      Replica replica, PointStore store, MaintenanceTask task, Optional<RuntimeException> failure) {
    store.finishMaintenance(task);
    failure.ifPresentOrElse(
        cause -> handleFailure(replica, cause),
        () -> {
          context.counters().increment(Counter.MAINTENANCE_TASKS);
          scheduleCheckpoint(replica);
        });
    memory.updateReplica(replica);
    changedReplicas.add(replica);
    lastWriteNanos.putIfAbsent(replica, context.nanoTime());
  }

  private void handleFailure(Replica replica, RuntimeException cause) {
    context.counters().increment(Counter.MAINTENANCE_FAILURES);
    LOGGER.warn(
        "Cannot write a segment of {}: {}",
        Ids.formatGroup(replica.getGroupId()),
        cause.getMessage());
    if (cause instanceof CorruptSegmentException corruption) {
      scrubber.removeUsers(corruption.getFileId());
    } else {
      pausedUntilNanos = context.nanoTime() + FAILURE_BACKOFF_NANOS;
    }
  }

  /**
   * A checkpoint frees the files that a merge replaced, and shortens the replay after a restart.
   */
  private void scheduleCheckpoint(Replica replica) {
    if (checkpointsDue.add(replica)) {
      context
          .scheduler()
          .schedule(
              CHECKPOINT_DELAY_NANOS,
              () -> {
                checkpointsDue.remove(replica);
                checkpointUnlessOversized(replica);
              });
    }
  }

  /** Checkpoints {@code replica}, or leaves that to the end of the flush that it needs first. */
  public void checkpointUnlessOversized(Replica replica) {
    if (!replica.isClosed() && !memory.hasOversizedBuffer(replica)) {
      replica.writeCheckpoint();
    }
  }
}
