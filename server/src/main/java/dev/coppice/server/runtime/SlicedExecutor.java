package dev.coppice.server.runtime;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs tasks in order at the end of the turn, as {@link Scheduler#defer} does. Those that exceed
 * one of the {@link TimeSlices} wait for the next turns.
 */
public final class SlicedExecutor implements Executor {
  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isRunning;

  public SlicedExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isRunning) {
      isRunning = true;
      scheduler.defer(
          () -> TimeSlices.repeatStep(scheduler, this::runNextTask, () -> isRunning = false));
    }
  }

  private boolean runNextTask() {
    tasks.remove().run();
    return !tasks.isEmpty();
  }
}
