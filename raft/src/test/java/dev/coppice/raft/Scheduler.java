package dev.coppice.raft;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Runs tasks in virtual time; tasks with equal times run in submission order. */
final class Scheduler {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000_000_000;

  /** More tasks than this in one run mean that timers or messages are in a loop. */
  private static final long MAX_TASK_COUNT = 20_000_000;

  private record Task(long timeNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long taskCount;

  long getNowNanos() {
    return nowNanos;
  }

  boolean isIdle() {
    return tasks.isEmpty();
  }

  void schedule(long delayNanos, Runnable action) {
    if (++taskCount > MAX_TASK_COUNT) {
      throw new AssertionError("taskCount=%d at nowNanos=%d".formatted(taskCount, nowNanos));
    }
    tasks.add(new Task(nowNanos + delayNanos, taskCount, action));
  }

  void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns whether {@code condition} became true within {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.element().timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Task task = tasks.remove();
      nowNanos = task.timeNanos();
      task.action().run();
    }
    return true;
  }
}
