package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * The owner thread of one run of a node or client, or a further event loop of it. A process's clock
 * has its own origin and drift.
 */
final class SimulatedProcess implements Loop {
  private static final int MAX_TASKS_PER_TURN = 1_000_000;
  private static final DurationRange TURN_DURATION = new DurationRange(0.002, 0.6);

  private final EventQueue events;
  private final RandomGenerator random;
  private final double clockRate;
  private final Queue<Runnable> inputTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final List<SimulatedProcess> siblings = new ArrayList<>();
  private final SimulatedProcess owner;
  private Runnable turnListener = () -> {};
  private long clockOffsetNanos;
  private long wallClockOffsetNanos;
  private long busyUntilNanos;
  private boolean isTurnScheduled;
  private boolean isAlive = true;

  SimulatedProcess(Environment environment) {
    events = environment.events();
    owner = this;
    random = events.getRandom().split();
    clockOffsetNanos = random.nextLong(DAYS.toNanos(1));
    wallClockOffsetNanos = DAYS.toNanos(1000);
    double maxDrift = environment.parameters().maxClockDrift();
    clockRate = 1 + random.nextDouble(-maxDrift, maxDrift);
  }

  private SimulatedProcess(SimulatedProcess owner) {
    this.owner = owner;
    events = owner.events;
    random = events.getRandom().split();
    clockRate = owner.clockRate;
  }

  /** Returns another event loop of this process, whose turns are independent. */
  SimulatedProcess startSibling() {
    siblings.add(new SimulatedProcess(this));
    return siblings.getLast();
  }

  boolean isAlive() {
    return isAlive;
  }

  void kill() {
    isAlive = false;
    siblings.forEach(SimulatedProcess::kill);
  }

  /** Pauses all event loops, or at times only the owner thread, as a page fault does. */
  void pause(long durationNanos) {
    if (!siblings.isEmpty() && random.nextInt(3) > 0) {
      siblings.forEach(sibling -> sibling.pauseThread(durationNanos));
    }
    pauseThread(durationNanos);
  }

  void pauseThread(long durationNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, events.getNowNanos() + durationNanos);
  }

  void shiftWallClock(long offsetNanos) {
    wallClockOffsetNanos += offsetNanos;
  }

  /** Moves the monotonic clock forward, which makes deadlines expire early. */
  void advanceMonotonicClock(long offsetNanos) {
    clockOffsetNanos += offsetNanos;
  }

  /** Sets the listener that runs after each turn that the process survives. */
  void setTurnListener(Runnable turnListener) {
    this.turnListener = turnListener;
  }

  /** Runs {@code task} now, as any thread of this process. */
  void runTask(Runnable task) {
    task.run();
  }

  /** Runs {@code task} in a later turn. Any code may call it. */
  @Override
  public void execute(Runnable task) {
    if (isAlive) {
      inputTasks.add(task);
      scheduleTurn();
    }
  }

  /**
   * Runs {@code task} at once if the thread is idle, and otherwise in the next turn, together with
   * all that arrives until then. Only an event may call it, never a task of a process.
   */
  void deliver(Runnable task) {
    if (isAlive) {
      inputTasks.add(task);
      if (!isTurnScheduled) {
        runTurn();
      }
    }
  }

  private void scheduleTurn() {
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      events.schedule(busyUntilNanos - events.getNowNanos(), this::runTurn);
    }
  }

  private void runTurn() {
    isTurnScheduled = false;
    if (events.getNowNanos() < busyUntilNanos) {
      scheduleTurn();
      return;
    }
    busyUntilNanos = events.getNowNanos() + TURN_DURATION.drawNanos(random);
    for (int remaining = inputTasks.size(); isAlive && remaining > 0; remaining--) {
      runTask(inputTasks.remove());
    }
    for (int taskCount = 0; isAlive && !deferredTasks.isEmpty(); taskCount++) {
      if (taskCount == MAX_TASKS_PER_TURN) {
        throw new AssertionError("a turn exceeds deferredTaskCount=" + MAX_TASKS_PER_TURN);
      }
      runTask(deferredTasks.remove());
    }
    while (isAlive && !flushTasks.isEmpty()) {
      runTask(flushTasks.remove());
    }
    if (isAlive) {
      turnListener.run();
    }
  }

  @Override
  public long nanoTime() {
    return owner.clockOffsetNanos + (long) (events.getNowNanos() * clockRate);
  }

  @Override
  public long getMachineNanos() {
    return events.getNowNanos();
  }

  @Override
  public long currentTimeMillis() {
    return NANOSECONDS.toMillis(owner.wallClockOffsetNanos + events.getNowNanos());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var timer = new CancellableTask(task);
    // The extra nanosecond keeps rounding from firing a timer before its deadline.
    events.schedule((long) Math.ceil(delayNanos / clockRate) + 1, timer::runUnlessCancelled);
    return timer;
  }

  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  @Override
  public void flushLater(Runnable flush) {
    flushTasks.add(flush);
  }

  private final class CancellableTask implements Timer, Runnable {
    private final Runnable task;
    private boolean isCancelled;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    void runUnlessCancelled() {
      if (!isCancelled) {
        deliver(this);
      }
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
