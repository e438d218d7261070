package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Runs tasks together at the multiples of a period on the wall clock. All nodes share these
 * instants, so their batches coincide and share messages and syncs. Clock skew or a jump costs only
 * that sharing: a task never waits longer than one period.
 */
final class ClockTick {
  private final Scheduler scheduler;
  private final LongSupplier periodSupplier;
  private List<Runnable> tasks = new ArrayList<>();

  /** Creates a tick. {@code periodSupplier} returns the current period in milliseconds. */
  ClockTick(Scheduler scheduler, LongSupplier periodSupplier) {
    this.scheduler = scheduler;
    this.periodSupplier = periodSupplier;
  }

  /** Runs {@code task} at the next tick, after the tasks that were added before it. */
  void add(Runnable task) {
    if (tasks.isEmpty()) {
      long periodMillis = periodSupplier.getAsLong();
      long delayMillis = periodMillis - Math.floorMod(scheduler.currentTimeMillis(), periodMillis);
      scheduler.schedule(MILLISECONDS.toNanos(delayMillis), this::runTasks);
    }
    tasks.add(task);
  }

  private void runTasks() {
    List<Runnable> dueTasks = tasks;
    tasks = new ArrayList<>();
    dueTasks.forEach(Runnable::run);
  }
}
