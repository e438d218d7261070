package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs tasks together at the multiples of a period on the wall clock. All nodes share these
 * instants, so their batches coincide and share messages and syncs. Clock skew or a jump costs only
 * that sharing: a task never waits longer than one period.
 */
public final class ClockTick {
  private final Scheduler scheduler;
  private final long periodMillis;
  private List<Runnable> tasks = new ArrayList<>();

  public ClockTick(Scheduler scheduler, long periodMillis) {
    this.scheduler = scheduler;
    this.periodMillis = periodMillis;
  }

  /** Runs {@code task} at the next tick, after the tasks that were added before it. */
  public void add(Runnable task) {
    if (tasks.isEmpty()) {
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
