package dev.coppice.protocol.runtime;

import java.util.random.RandomGenerator;

/** The clock, timers and randomness of one owner thread. */
public interface Scheduler {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Does nothing if it has run. */
    void cancel();
  }

  /** Returns a monotonic, positive time that keeps advancing while the process is paused. */
  long nanoTime();

  /** Returns a monotonic time whose origin the machine's processes share until a reboot. */
  default long getMachineNanos() {
    return nanoTime();
  }

  /** Returns the wall-clock time, which may jump. */
  long currentTimeMillis();

  RandomGenerator getRandom();

  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} at the end of the current turn: after the input that is already available,
   * and before the output is flushed. This is what batches work. A task deferred by a deferred task
   * runs in the same turn.
   */
  void defer(Runnable task);

  /** Runs {@code task} in the next turn, after its input. The thread does not sleep before it. */
  default void deferToNextTurn(Runnable task) {
    schedule(0, task);
  }

  /** Runs {@code task} once per {@code intervalNanos}, starting after one interval. */
  default void scheduleRepeating(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos,
        () -> {
          scheduleRepeating(intervalNanos, task);
          task.run();
        });
  }
}
