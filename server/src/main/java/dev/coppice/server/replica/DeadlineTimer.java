package dev.coppice.server.replica;

import dev.coppice.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task no later than a deadline that changes often. The timer never moves to a later time,
 * so the task may run early and must then set the deadline again.
 */
public final class DeadlineTimer {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Runnable task;
  private Scheduler.@Nullable Timer timer;
  private long deadlineNanos = NO_DEADLINE;

  public DeadlineTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Sets the deadline; {@code Long.MAX_VALUE} cancels the timer. */
  public void setDeadline(long newDeadlineNanos) {
    if (newDeadlineNanos == NO_DEADLINE) {
      cancel();
    } else if (newDeadlineNanos < deadlineNanos) {
      cancel();
      deadlineNanos = newDeadlineNanos;
      timer =
          scheduler.schedule(Math.max(0, deadlineNanos - scheduler.nanoTime()), this::handleExpiry);
    }
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    deadlineNanos = NO_DEADLINE;
  }

  private void handleExpiry() {
    timer = null;
    deadlineNanos = NO_DEADLINE;
    task.run();
  }
}
