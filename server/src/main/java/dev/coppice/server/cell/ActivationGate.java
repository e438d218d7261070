package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the scans that reach a new cell between its donor's seal and its own activation. An empty
 * reply would leave their queries without a radius, and those would scan other cells in full.
 */
final class ActivationGate {
  /** After this time the activation has probably met a failure, which the queries must see. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(400);

  private final Scheduler scheduler;
  private final List<Runnable> heldTasks = new ArrayList<>();
  private boolean isOpen;

  ActivationGate(Scheduler scheduler, boolean isOpen) {
    this.scheduler = scheduler;
    this.isOpen = isOpen;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Runs {@code task} now if the gate is open, and otherwise after it opens or times out. */
  void runWhenOpen(Runnable task) {
    if (isOpen) {
      task.run();
      return;
    }
    if (heldTasks.isEmpty()) {
      scheduler.schedule(MAX_HOLD_NANOS, this::open);
    }
    heldTasks.add(task);
  }

  /** Opens the gate permanently. The held tasks run after the current task of the event loop. */
  void open() {
    isOpen = true;
    heldTasks.forEach(scheduler::defer);
    heldTasks.clear();
  }
}
