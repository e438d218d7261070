package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.MemoryUsage;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.NodeTuning;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the flushes and merges of the stores of replicas or caches, and checkpoints replicas
 * afterwards.
 */
public final class StoreMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintainer.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1500);
  private static final long CHECKPOINT_DELAY_NANOS = SECONDS.toNanos(2);
  private static final long FAILURE_BACKOFF_NANOS = SECONDS.toNanos(1);
  private static final int MAX_UNINDEXED_FLUSH_COUNT = 4;

  /** What a poll needs to skip a copy, because reading the copy itself takes many cache misses. */
  private static final class Candidate {
    final GroupCopy copy;
    long writeNanos;
    boolean isStaging;

    /** The copy has changed, or finished a task, since it was last examined. */
    boolean isChanged;

    Candidate(GroupCopy copy, long writeNanos) {
      this.copy = copy;
      this.writeNanos = writeNanos;
    }

    boolean isIdle(long nowNanos) {
      return nowNanos - writeNanos > IDLE_NANOS;
    }
  }

  private final NodeContext context;
  private final Scrubber scrubber;
  private final MemoryUsage memory;
  private final int parallelism;

  /** The copies that may need work, in the order of their turns. */
  private final Map<GroupCopy, Candidate> candidates = new LinkedHashMap<>();

  /** The cells whose indexing was behind after a write, and at each check since. */
  private final Set<Replica> laggingCells = new LinkedHashSet<>();

  private final Set<Replica> checkpointsDue = new HashSet<>();
  private int runningCount;
  private int largeRewriteCount;
  private long pausedUntilNanos;
  private boolean isPollScheduled;

  public StoreMaintainer(NodeContext context, Scrubber scrubber, MemoryUsage memory) {
    this.memory = memory;
    this.scrubber = scrubber;
    this.context = context;
    parallelism = context.workers().getParallelism(Workers.Lane.BACKGROUND);
  }

  /** Examines the idle groups of a collection again, since a new field needs a column. */
  public void checkFields(CollectionRecord collection, Iterable<? extends GroupCopy> copies) {
    for (GroupCopy copy : copies) {
      if (collection.spec().hasGroup(copy.getGroupId())) {
        markChanged(copy, context.nanoTime());
        schedulePoll();
      }
    }
  }

  public void recordWrite(GroupCopy copy) {
    long nowNanos = context.nanoTime();
    markChanged(copy, nowNanos).writeNanos = nowNanos;
    memory.updateCopy(copy);
    if (memory.isExhaustedBy(copy)) {
      flushOnOwnerThread(copy);
    }
    startUrgentFlushes(copy);
    schedulePoll();
    if (copy instanceof Replica replica && hasIndexingBacklog(replica)) {
      laggingCells.add(replica);
    }
  }

  /** Returns whether a cell's replica has so many rows without codes that writes should slow. */
  public boolean isIndexingBehind() {
    laggingCells.removeIf(cell -> !hasIndexingBacklog(cell));
    return !laggingCells.isEmpty();
  }

  private boolean hasIndexingBacklog(Replica replica) {
    if (replica.isClosed() || !Ids.isCell(replica.getGroupId())) {
      return false;
    }
    PointStore points = replica.getMachine().getStores().getFirst();
    int dimension = context.map().getCollectionOf(replica.getGroupId()).dimension();
    return points.getUnindexedRowCount() * NodeTuning.computeRowCost(dimension)
        > MAX_UNINDEXED_FLUSH_COUNT * context.tuning().store().flushRowCount();
  }

  /** {@code writeNanos} applies only if {@code copy} is no candidate yet. */
  private Candidate markChanged(GroupCopy copy, long writeNanos) {
    Candidate candidate = candidates.computeIfAbsent(copy, _ -> new Candidate(copy, writeNanos));
    candidate.isChanged = true;
    candidate.isStaging = copy.getMachine().isStaging();
    return candidate;
  }

  /**
   * Backpressure cannot stop entries that are already in the log, as when a restart replays a
   * gigabyte of them in one turn.
   */
  private void flushOnOwnerThread(GroupCopy copy) {
    for (PointStore store : copy.getMachine().getStores()) {
      MaintenanceTask task = context.nanoTime() < pausedUntilNanos ? null : store.startFlush();
      if (task != null) {
        finishTask(copy, store, task, tryRun(task));
      }
    }
  }

  /** Flushes without codes, at normal priority and beside any merge, to bound the heap. */
  private void startUrgentFlushes(GroupCopy copy) {
    for (PointStore store : copy.getMachine().getStores()) {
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
                  finishTask(copy, store, task, failure);
                  startTasks();
                });
      }
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && !candidates.isEmpty()) {
      isPollScheduled = true;
      context
          .scheduler()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> {
                isPollScheduled = false;
                laggingCells.removeIf(Replica::isClosed);
                startTasks();
              });
    }
  }

  private void startTasks() {
    long nowNanos = context.nanoTime();
    memory.getFlushCandidates().forEach(this::startUrgentFlushes);
    if (nowNanos >= pausedUntilNanos) {
      for (Candidate candidate : List.copyOf(candidates.values())) {
        if ((candidate.isChanged || candidate.isIdle(nowNanos))
            && (runningCount < parallelism || candidate.isStaging)) {
          examineCandidate(candidate, candidate.isIdle(nowNanos));
        }
      }
    }
    schedulePoll();
  }

  private void examineCandidate(Candidate candidate, boolean isIdle) {
    GroupCopy copy = candidate.copy;
    candidate.isChanged = false;
    candidates.remove(copy);
    if (copy.isClosed()) {
      return;
    }
    // One thread stays free for flushes, since unflushed rows slow every scan of their cell.
    boolean isDeferring =
        copy.getMachine().defersLargeRewrites()
            || largeRewriteCount >= Math.max(1, parallelism - 1);
    for (PointStore store : copy.getMachine().getStores()) {
      store.setDefersLargeRewrites(isDeferring);
      store.setFields(copy.getMachine().getColumnFields());
      boolean wasLargeRewriteRunning = store.isLargeRewriteRunning();
      MaintenanceTask task = store.startMaintenance(isIdle);
      if (task != null) {
        boolean isLarge = !wasLargeRewriteRunning && store.isLargeRewriteRunning();
        runTask(copy, store, task, isLarge, candidate.writeNanos);
      }
    }
    memory.updateCopy(copy);
    if (!isIdle || isDeferring) {
      candidates.put(copy, candidate);
    }
  }

  private void runTask(
      GroupCopy copy, PointStore store, MaintenanceTask task, boolean isLarge, long writeNanos) {
    // The split waits for these builds, so they must not queue behind the donor's.
    boolean isStaging = copy.getMachine().isStaging();
    runningCount += isStaging ? 0 : 1;
    largeRewriteCount += isLarge ? 1 : 0;
    context
        .workers()
        .submit(
            isStaging ? Workers.Lane.PLANNING : Workers.Lane.BACKGROUND,
            () -> tryRun(task),
            failure -> {
              runningCount -= isStaging ? 0 : 1;
              largeRewriteCount -= isLarge ? 1 : 0;
              markChanged(copy, writeNanos);
              finishTask(copy, store, task, failure);
              startTasks();
            });
  }

  /** Runs {@code task}, and returns the failure of the disk or of an input, if any. */
  public static Optional<RuntimeException> tryRun(MaintenanceTask task) {
    try {
      task.run();
      return Optional.empty();
    } catch (UncheckedIOException | CorruptSegmentException e) {
      return Optional.of(e);
    }
  }

  private void finishTask(
      GroupCopy copy, PointStore store, MaintenanceTask task, Optional<RuntimeException> failure) {
    store.finishMaintenance(task);
    failure.ifPresentOrElse(
        cause -> handleFailure(copy, cause),
        () -> {
          context.counters().increment(Counter.MAINTENANCE_TASKS);
          if (copy instanceof Replica replica) {
            scheduleCheckpoint(replica);
          }
        });
    memory.updateCopy(copy);
    markChanged(copy, context.nanoTime());
  }

  private void handleFailure(GroupCopy copy, RuntimeException cause) {
    context.counters().increment(Counter.MAINTENANCE_FAILURES);
    LOGGER.warn(
        "Cannot write a segment of {}: {}", Ids.formatGroup(copy.getGroupId()), cause.getMessage());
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
