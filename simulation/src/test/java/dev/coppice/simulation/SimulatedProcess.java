package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.DAYS;

import dev.coppice.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The owner thread of one run of a node or client, or a further event loop of it. */
final class SimulatedProcess implements Loop {
  private static final int MAX_TASKS_PER_TURN = 1_000_000;
  private static final DurationRange TURN_DURATION = new DurationRange(0.002, 0.6);

  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedClock clock;
  private final Queue<Runnable> inputTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final List<SimulatedProcess> siblings = new ArrayList<>();

  private Runnable turnListener = () -> {};

  private long busyUntilNanos;
  private boolean isTurnScheduled;
  private boolean isAlive = true;

  SimulatedProcess(Environment environment) {
    this(environment, environment.events().getNowNanos());
  }

  /** Starts a process on a machine whose clock shows {@code machineNanos}. */
  SimulatedProcess(Environment environment, long machineNanos) {
    events = environment.events();
    random = events.getRandom().split();
    double maxDrift = environment.parameters().maxClockDrift();
    clock =
        new SimulatedClock(
            events,
            machineNanos,
            /* monotonicOriginNanos= */ random.nextLong(DAYS.toNanos(1)),
            /* wallOffsetNanos= */ DAYS.toNanos(1000),
            /* driftRate= */ 1 + random.nextDouble(-maxDrift, maxDrift));
  }

  private SimulatedProcess(SimulatedProcess owner) {
    events = owner.events;
    random = events.getRandom().split();
    clock = owner.clock;
  }

  SimulatedClock getClock() {
    return clock;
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

  /** Returns whether this thread is paused while a further event loop runs. */
  boolean hasOnlyOwnerPaused() {
    return isAlive()
        && siblings.stream().anyMatch(sibling -> sibling.busyUntilNanos < busyUntilNanos);
  }

  void pauseThread(long durationNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, events.getNowNanos() + durationNanos);
  }

  void pauseAllThreads(long durationNanos) {
    siblings.forEach(sibling -> sibling.pauseThread(durationNanos));
    pauseThread(durationNanos);
  }

  /** Pauses all event loops and stops all clocks, as a hypervisor can. */
  void pauseWithClocks(long durationNanos) {
    pauseAllThreads(durationNanos);
    clock.setRate(0, durationNanos);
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
    return clock.getMonotonicNanos();
  }

  @Override
  public long getMachineNanos() {
    return clock.getMachineNanos();
  }

  @Override
  public long currentTimeMillis() {
    return clock.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new CancellableTask(delayNanos, task);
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
    private final Timer clockTimer;
    private boolean isCancelled;

    CancellableTask(long delayNanos, Runnable task) {
      this.task = task;
      clockTimer = clock.schedule(delayNanos, () -> deliver(this));
    }

    /** Also prevents a task that is due from running in the next turn. */
    @Override
    public void cancel() {
      isCancelled = true;
      clockTimer.cancel();
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
      }
    }
  }
}
