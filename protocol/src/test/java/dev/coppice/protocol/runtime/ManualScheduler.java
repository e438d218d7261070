package dev.coppice.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A scheduler in virtual time, whose wall clock starts at 0. Work takes no time. */
public final class ManualScheduler implements Scheduler, Workers {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final Random random = new Random(0);
  private long nowNanos;
  private long taskCount;

  /** Runs the tasks that are due within {@code durationMillis}. */
  public void advanceMillis(long durationMillis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis);
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      runNextTask();
    }
    nowNanos = endNanos;
  }

  /** Runs up to {@code maxCount} tasks, and advances the time to each. */
  public void runTasks(int maxCount) {
    for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
      runNextTask();
    }
  }

  /** Advances the time without running a task, as work does on a real thread. */
  public void spendNanos(long durationNanos) {
    nowNanos += durationNanos;
  }

  private void runNextTask() {
    Task task = tasks.remove();
    nowNanos = Math.max(nowNanos, task.dueNanos());
    task.action().run();
  }

  @Override
  public long nanoTime() {
    return nowNanos + 1;
  }

  @Override
  public long currentTimeMillis() {
    return NANOSECONDS.toMillis(nowNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    var task = new Task(nowNanos + delayNanos, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
    defer(
        () -> {
          T result = work.get();
          defer(() -> onDone.accept(result));
        });
  }

  @Override
  public int getParallelism(Lane lane) {
    return 1;
  }

  @Override
  public int getCoreCount() {
    return 1;
  }

  @Override
  public long getProcessCpuNanos() {
    return 0;
  }

  @Override
  public long readWorkClockNanos(long vectorCount) {
    return 0;
  }

  @Override
  public void defer(Runnable action) {
    schedule(0, action);
  }
}
