package dev.coppice.client.lookup;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task for each item, a few at a time, on one thread. After a failure it starts no more, and
 * fails once those in flight have ended, so that nothing outlives its result.
 */
public final class TaskWindow<T> {
  static final int DEFAULT_MAX_TASK_COUNT = 32;

  private final Iterator<T> items;
  private final int maxTaskCount;
  private final Function<T, CompletableFuture<?>> startTask;
  private final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
  private @Nullable Throwable failure;
  private int runningCount;
  private boolean isStarting;

  private TaskWindow(
      Iterator<T> items, int maxTaskCount, Function<T, CompletableFuture<?>> startTask) {
    this.items = items;
    this.maxTaskCount = maxTaskCount;
    this.startTask = startTask;
  }

  public static <T> CompletableFuture<@Nullable Void> runTasks(
      Iterable<T> items, Function<T, CompletableFuture<?>> startTask) {
    return runTasks(items, DEFAULT_MAX_TASK_COUNT, startTask);
  }

  public static <T> CompletableFuture<@Nullable Void> runTasks(
      Iterable<T> items, int maxTaskCount, Function<T, CompletableFuture<?>> startTask) {
    var window = new TaskWindow<>(items.iterator(), maxTaskCount, startTask);
    window.startTasks();
    return window.result;
  }

  private void startTasks() {
    // A task may end within its start.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (failure == null && runningCount < maxTaskCount && items.hasNext()) {
      runningCount++;
      var _ =
          CompletableFuture.completedFuture(items.next())
              .thenCompose(startTask::apply)
              .whenComplete((_, taskFailure) -> endTask(taskFailure));
    }
    isStarting = false;
    if (runningCount == 0) {
      var _ = failure == null ? result.complete(null) : result.completeExceptionally(failure);
    }
  }

  private void endTask(@Nullable Throwable taskFailure) {
    runningCount--;
    failure = failure == null ? taskFailure : failure;
    startTasks();
  }
}
