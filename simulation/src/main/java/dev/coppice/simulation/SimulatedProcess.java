package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The owner thread of one run of a node or client. Its clock has its own origin and drift. */
final class SimulatedProcess implements Scheduler {
  private static final int MAX_TASKS_PER_TURN = 1_000_000;
  private static final double MAX_CLOCK_DRIFT = 0.0005;

  private final EventQueue events;
  private final RandomGenerator random;
  private final long clockOffsetNanos;
  private final double clockRate;
  private final Queue<Runnable> inputTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private long resumeNanos;
  private boolean isTurnScheduled;
  private boolean isAlive = true;

  SimulatedProcess(EventQueue events) {
    this.events = events;
    random = events.getRandom().split();
    clockOffsetNanos = random.nextLong(DAYS.toNanos(1));
    clockRate = 1 + random.nextDouble(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT);
  }

  boolean isAlive() {
    return isAlive;
  }

  void kill() {
    isAlive = false;
  }

  void pause(long durationNanos) {
    resumeNanos = Math.max(resumeNanos, events.getNowNanos() + durationNanos);
  }

  /** Runs {@code task} in the next turn. Tasks that arrive before it starts share that turn. */
  void execute(Runnable task) {
    if (!isAlive) {
      return;
    }
    inputTasks.add(task);
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      events.schedule(events.drawDuration(0.001, 0.3), this::runTurn);
    }
  }

  private void runTurn() {
    if (events.getNowNanos() < resumeNanos) {
      events.schedule(resumeNanos - events.getNowNanos(), this::runTurn);
      return;
    }
    isTurnScheduled = false;
    for (int remaining = inputTasks.size(); isAlive && remaining > 0; remaining--) {
      inputTasks.remove().run();
    }
    for (int taskCount = 0; isAlive && !deferredTasks.isEmpty(); taskCount++) {
      if (taskCount == MAX_TASKS_PER_TURN) {
        throw new AssertionError("a turn exceeds deferredTaskCount=" + MAX_TASKS_PER_TURN);
      }
      deferredTasks.remove().run();
    }
  }

  @Override
  public long nanoTime() {
    return clockOffsetNanos + (long) (events.getNowNanos() * clockRate);
  }

  @Override
  public long currentTimeMillis() {
    return NANOSECONDS.toMillis(events.getNowNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var timer = new CancellableTask(task);
    events.schedule((long) (delayNanos / clockRate), () -> execute(timer));
    return timer;
  }

  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  private static final class CancellableTask implements Timer, Runnable {
    private final Runnable task;
    private boolean isCancelled;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
      }
    }
  }
}
