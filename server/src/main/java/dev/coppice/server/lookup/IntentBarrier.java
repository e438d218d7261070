package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.write.ShardLeader;
import dev.coppice.server.write.intent.CellMonitor;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read until the cells have the open intents that it reflects. Before that, a rebuild of
 * the ID shard from the cells would undo them. The leader knows that at once, and a follower when
 * the completion is logged.
 */
final class IntentBarrier {
  static final long TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final Replica replica;
  private final IdShard shard;
  private final Deque<Intent> intents;
  private final Consumer<Boolean> onDone;
  private final long startNanos;
  private final LongConsumer taskListener;
  private @Nullable IntentTask awaitedTask;
  private boolean hasUnavailableCell;
  private boolean isDone;

  /**
   * Creates a barrier for {@code intents}, which are open in the current state of {@code replica}.
   *
   * @param onDone receives false if a cell is unavailable or the timeout has passed
   */
  IntentBarrier(
      Scheduler scheduler, Replica replica, Collection<Intent> intents, Consumer<Boolean> onDone) {
    this.scheduler = scheduler;
    this.replica = replica;
    this.intents = new ArrayDeque<>(intents);
    this.onDone = onDone;
    shard = (IdShard) replica.getMachine();
    startNanos = scheduler.nanoTime();
    // Deferred, because the task iterates over its listeners.
    taskListener = _ -> scheduler.defer(this::checkIntents);
  }

  /** Starts to wait. {@code onDone} may run within this call. */
  void start() {
    checkIntents();
    if (!isDone) {
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::start);
    }
  }

  /** Ends the wait without running {@code onDone}. Returns false if it had ended before. */
  boolean tryCancel() {
    boolean wasWaiting = !isDone;
    isDone = true;
    setAwaitedTask(null);
    return wasWaiting;
  }

  private void checkIntents() {
    while (!isDone && !intents.isEmpty() && !mustAwait(intents.element())) {
      intents.remove();
    }
    boolean isOver =
        intents.isEmpty()
            || replica.isClosed()
            || scheduler.nanoTime() - startNanos >= TIMEOUT_NANOS;
    if (isOver && tryCancel()) {
      onDone.accept(intents.isEmpty() && !hasUnavailableCell);
    }
  }

  private boolean mustAwait(Intent intent) {
    if (!shard.isOpen(intent)) {
      return false;
    }
    if (!(replica.getLeaderRole() instanceof ShardLeader leader)
        || leader.isClosed()
        || !leader.getShard().equals(shard)) {
      return true;
    }
    IntentTask task = leader.getOpenTask(intent.id());
    // A rebuild keeps the higher of an id's two versions, so the old row need not be gone.
    if (task == null || (intent.newVector() != null && !task.isInsertionDue)) {
      return false;
    }
    if (scheduler.nanoTime() - task.startNanos > CellMonitor.AVAILABLE_NANOS
        && leader.checkCellHealth(task.getLastLeaf().owner(), startNanos) == Health.UNAVAILABLE) {
      hasUnavailableCell = true;
      return false;
    }
    setAwaitedTask(task);
    return true;
  }

  private void setAwaitedTask(@Nullable IntentTask task) {
    if (awaitedTask != null) {
      awaitedTask.removeListener(taskListener);
    }
    awaitedTask = task;
    if (task != null) {
      task.addListener(taskListener);
    }
  }
}
