package dev.coppice.server.write.intent;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongToIntFunction;

/**
 * Flow control between the shards that this node leads and each cell. An intent cannot be aborted,
 * so a row that its cell could not apply in time must wait before its acceptance, where it can
 * still be refused. A cell's window is the number of steps that it has answered in about its last
 * busy second.
 */
public final class CellWindows {
  private static final double TARGET_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long RETENTION_NANOS = MINUTES.toNanos(1);

  private static final class Window {
    /** The unanswered steps, oldest first. */
    final Object2LongLinkedOpenHashMap<IntentTask> startNanosByTask =
        new Object2LongLinkedOpenHashMap<>(2);

    final Set<Runnable> listeners = new LinkedHashSet<>();
    double answerCount;
    long decayStartNanos;

    double getRecentAnswerCount(long nowNanos) {
      return answerCount * Math.exp((decayStartNanos - nowNanos) / TARGET_DELAY_NANOS);
    }
  }

  private final Scheduler scheduler;
  private final LongToIntFunction getMinStepCount;
  private final Long2ObjectMap<Window> windowsByLabel = new Long2ObjectOpenHashMap<>(0);
  private long lastCleanupNanos;

  /**
   * Creates windows that hold at least the steps that {@code getMinStepCount} returns for a label.
   */
  public CellWindows(Scheduler scheduler, LongToIntFunction getMinStepCount) {
    this.scheduler = scheduler;
    this.getMinStepCount = getMinStepCount;
    lastCleanupNanos = scheduler.nanoTime();
  }

  /** Records a step for the cell {@code label}. The retry of an unanswered step keeps its age. */
  public void addStep(IntentTask task, long label) {
    long nowNanos = scheduler.nanoTime();
    if (task.stepLabel != label) {
      removeStep(task);
      task.stepLabel = label;
    }
    removeIdleWindows(nowNanos);
    Window window = windowsByLabel.computeIfAbsent(label, (long _) -> new Window());
    if (window.startNanosByTask.isEmpty()) {
      // Idle time says nothing about the cell's capacity.
      window.decayStartNanos = nowNanos;
    }
    window.startNanosByTask.putIfAbsent(task, nowNanos);
  }

  public void recordAnswer(IntentTask task) {
    Window window = windowsByLabel.get(task.stepLabel);
    if (window != null) {
      long nowNanos = scheduler.nanoTime();
      window.answerCount = window.getRecentAnswerCount(nowNanos) + 1;
      window.decayStartNanos = nowNanos;
      removeStep(task);
    }
  }

  public void removeStep(IntentTask task) {
    Window window = windowsByLabel.get(task.stepLabel);
    if (window != null) {
      window.startNanosByTask.removeLong(task);
      List<Runnable> listeners = List.copyOf(window.listeners);
      window.listeners.clear();
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns the cell's unanswered steps as a multiple of its window. */
  public double getUtilization(long label) {
    Window window = windowsByLabel.get(label);
    return window == null
        ? 0
        : window.startNanosByTask.size()
            / Math.max(
                getMinStepCount.applyAsInt(label),
                window.getRecentAnswerCount(scheduler.nanoTime()));
  }

  /** Returns the age of the cell's oldest unanswered step, or 0. */
  public long getDelayNanos(long label) {
    Window window = windowsByLabel.get(label);
    return window == null || window.startNanosByTask.isEmpty()
        ? 0
        : scheduler.nanoTime()
            - window.startNanosByTask.getLong(window.startNanosByTask.firstKey());
  }

  /** Runs {@code listener} once, when the next of the cell's unanswered steps ends. */
  public void addListener(long label, Runnable listener) {
    Window window = windowsByLabel.get(label);
    if (window != null) {
      window.listeners.add(listener);
    }
  }

  private void removeIdleWindows(long nowNanos) {
    if (nowNanos - lastCleanupNanos > RETENTION_NANOS) {
      lastCleanupNanos = nowNanos;
      windowsByLabel
          .values()
          .removeIf(
              window ->
                  window.startNanosByTask.isEmpty()
                      && nowNanos - window.decayStartNanos > RETENTION_NANOS);
    }
  }
}
