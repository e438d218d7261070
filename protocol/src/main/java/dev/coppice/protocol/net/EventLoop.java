package dev.coppice.protocol.net;

import dev.coppice.protocol.runtime.Loop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An owner thread that also does the network I/O, so that a message changes threads nowhere.
 *
 * <p>One turn reads the available input, runs the submitted tasks and the due timers, runs the
 * deferred tasks, and flushes each connection once. The thread sleeps when there is nothing to do.
 * Timers have a resolution of about 1 ms and never fire early.
 *
 * <p>{@link #execute}, {@link #call}, {@link #close} and the clocks may be used on any thread; all
 * else only on the loop's own.
 */
public final class EventLoop implements Loop, AutoCloseable {
  private static final int TICK_SHIFT = 20;
  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

  /** While tasks wait between turns, the sockets are polled no more often than this. */
  private static final long POLL_INTERVAL_NANOS = 100_000;

  /** A longer gap between two turns may have been a pause of the process. */
  private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MAX_POLLS_AFTER_PAUSE = 4;
  private static final int MAX_TASKS_PER_TURN = 4096;

  private final LongSupplier clock;
  private final long clockOriginNanos;
  private final Thread thread;
  private final ManualIoEventLoop ioLoop;
  private final Consumer<Throwable> onFailure;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final TimerWheel timers = new TimerWheel();
  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> currentTasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final Queue<Runnable> nextTurnTasks = new ArrayDeque<>();
  private final Queue<Runnable> betweenTurnTasks = new ArrayDeque<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  /**
   * Ends the sleep at {@link #wakeupTick}. It is moved only to an earlier tick, to save system
   * calls.
   */
  private @Nullable Future<?> wakeup;

  private long wakeupTick = TimerWheel.NO_DEADLINE;
  private long lastPollNanos;

  /** When the first task of this turn started, or 0. */
  private long turnStartNanos;

  private long lastTurnNanos;
  private long totalTurnNanos;
  private volatile boolean isClosing;
  private boolean isStopped;

  /**
   * Starts the thread, which keeps the JVM running until {@link #close}.
   *
   * @param onFailure receives, on the loop's thread, whatever escapes a task or a listener. The
   *     loop continues unless it calls {@link #close}, after which nothing more runs or is sent.
   */
  public EventLoop(String threadName, Consumer<Throwable> onFailure) {
    this(threadName, onFailure, System::nanoTime);
  }

  /** Starts a loop whose time comes from {@code clock}, in monotonic nanoseconds of any origin. */
  public EventLoop(String threadName, Consumer<Throwable> onFailure, LongSupplier clock) {
    this(threadName, onFailure, clock, clock.getAsLong() - Duration.ofDays(1).toNanos());
  }

  private EventLoop(
      String threadName, Consumer<Throwable> onFailure, LongSupplier clock, long clockOriginNanos) {
    this.clock = clock;
    this.clockOriginNanos = clockOriginNanos;
    this.onFailure = onFailure;
    thread = new FastThreadLocalThread(this::runUntilStopped, threadName);
    ioLoop =
        new ManualIoEventLoop(thread, Sockets.createHandlerFactory()) {
          @Override
          protected boolean canBlock() {
            return submittedTasks.isEmpty();
          }
        };
    thread.start();
  }

  /** Starts another loop with the clock and the failure handler of this one. */
  public EventLoop startSibling(String threadName) {
    return new EventLoop(threadName, onFailure, clock, clockOriginNanos);
  }

  @Override
  public long nanoTime() {
    return clock.getAsLong() - clockOriginNanos;
  }

  @Override
  public long getMachineNanos() {
    return clock.getAsLong();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    checkOwnerThread();
    long deadlineNanos = nanoTime() + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
    return timers.add((deadlineNanos >>> TICK_SHIFT) + 1, task);
  }

  @Override
  public void defer(Runnable task) {
    checkOwnerThread();
    deferredTasks.add(task);
  }

  @Override
  public void deferToNextTurn(Runnable task) {
    checkOwnerThread();
    nextTurnTasks.add(() -> defer(task));
  }

  /**
   * Runs {@code task} on the loop's thread, in the order of submission, and never within this call.
   *
   * @throws RejectedExecutionException if the loop is closed
   */
  @Override
  public void execute(Runnable task) {
    submittedTasks.add(task);
    if (isClosing && submittedTasks.remove(task)) {
      throw createRejection();
    }
    ioLoop.wakeup();
  }

  /**
   * Runs {@code task} on the loop's thread, waits for it, and returns its result or throws its
   * exception. On the loop's own thread it runs at once.
   */
  public <T> T call(Supplier<T> task) {
    if (isOwnerThread()) {
      return task.get();
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, this);
    try {
      CompletableFuture.anyOf(result, termination).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
    if (!result.isDone()) {
      throw createRejection();
    }
    return result.join();
  }

  /**
   * Queues a long task, such as a scan. One of them runs after each turn, and the loop does not
   * sleep while any wait.
   */
  public void executeBetweenTurns(Runnable task) {
    checkOwnerThread();
    betweenTurnTasks.add(task);
  }

  /** Runs {@code task} after the next poll of the sockets, and does not sleep until then. */
  void executeInNextTurn(Runnable task) {
    nextTurnTasks.add(task);
  }

  /** Returns the duration of the previous turn, for which this turn's input may have waited. */
  long getLastTurnNanos() {
    return lastTurnNanos;
  }

  /** Returns the duration of all turns so far, including the time in which other threads ran. */
  public long getTotalTurnNanos() {
    return totalTurnNanos;
  }

  public boolean isOwnerThread() {
    return thread.equals(Thread.currentThread());
  }

  /**
   * Stops the loop and closes its sockets. On another thread, it first lets the submitted tasks
   * run, and waits. On the loop's thread, nothing runs after the current task.
   */
  @Override
  public void close() {
    if (isOwnerThread()) {
      isStopped = true;
    }
    isClosing = true;
    if (!isOwnerThread()) {
      submittedTasks.add(() -> defer(() -> flushLater(() -> isStopped = true)));
      ioLoop.wakeup();
      termination.join();
    }
  }

  io.netty.channel.EventLoop getIoLoop() {
    return ioLoop;
  }

  /** Waits for a Netty operation that needs no I/O event, such as a bind. */
  void awaitOperation(Future<?> operation) {
    while (isOwnerThread() && !operation.isDone()) {
      ioLoop.runNonBlockingTasks(0);
    }
    operation.awaitUninterruptibly();
  }

  @Override
  public void flushLater(Runnable flush) {
    flushTasks.add(flush);
  }

  /** Runs {@code task} now, unless the loop has stopped, and reports whatever escapes it. */
  void runGuarded(Runnable task) {
    if (!isStopped) {
      if (turnStartNanos == 0) {
        turnStartNanos = nanoTime();
      }
      try {
        task.run();
      } catch (Throwable failure) {
        onFailure.accept(failure);
      }
    }
  }

  void checkOwnerThread() {
    if (!isOwnerThread()) {
      throw new IllegalStateException(
          "called on thread %s instead of the event loop %s"
              .formatted(Thread.currentThread().getName(), thread.getName()));
    }
  }

  private RejectedExecutionException createRejection() {
    return new RejectedExecutionException(
        "the event loop %s is closed".formatted(thread.getName()));
  }

  private void runUntilStopped() {
    try {
      while (!isStopped) {
        runTurn();
      }
    } catch (Throwable failure) {
      onFailure.accept(failure);
    } finally {
      isStopped = true;
      isClosing = true;
      shutDownIo();
    }
  }

  private void shutDownIo() {
    try {
      Future<?> shutdown = ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!shutdown.isDone()) {
        ioLoop.runNow();
      }
    } finally {
      termination.complete(true);
    }
  }

  private void runTurn() {
    long nowNanos = readInput();
    runAll(nextTurnTasks);
    runSubmittedTasks();
    for (Runnable task; (task = timers.pollDue(nowNanos >>> TICK_SHIFT)) != null; ) {
      runGuarded(task);
    }
    runAll(deferredTasks);
    runAll(flushTasks);
    Runnable task = betweenTurnTasks.poll();
    if (task != null) {
      runGuarded(task);
    }
    lastTurnNanos = turnStartNanos == 0 ? 0 : nanoTime() - turnStartNanos;
    totalTurnNanos += lastTurnNanos;
    turnStartNanos = 0;
  }

  /** Polls the sockets, or sleeps on them, and returns a time up to which timers may fire. */
  private long readInput() {
    if (!nextTurnTasks.isEmpty()) {
      ioLoop.runNow();
    } else if (betweenTurnTasks.isEmpty() && deferredTasks.isEmpty() && flushTasks.isEmpty()) {
      setWakeup();
      ioLoop.run(0);
    } else {
      long nowNanos = nanoTime();
      if (nowNanos - lastPollNanos < POLL_INTERVAL_NANOS) {
        return nowNanos;
      }
      ioLoop.runNow();
    }
    long nowNanos = nanoTime();
    if (nowNanos - lastPollNanos > PAUSE_NANOS) {
      // Replies that arrived during a pause must cancel their timeouts before those fire.
      int pollCount = 0;
      while (pollCount < MAX_POLLS_AFTER_PAUSE && ioLoop.runNow() > 0) {
        pollCount++;
      }
    }
    lastPollNanos = nowNanos;
    return nowNanos;
  }

  private void setWakeup() {
    long nextTick = timers.getNextTick();
    if (nextTick < wakeupTick) {
      if (wakeup != null) {
        wakeup.cancel(false);
      }
      wakeupTick = nextTick;
      Runnable onWakeup = () -> wakeupTick = TimerWheel.NO_DEADLINE;
      wakeup =
          ioLoop.schedule(onWakeup, (nextTick << TICK_SHIFT) - nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /** Takes the tasks first, so that one that submits itself again does not prolong the turn. */
  private void runSubmittedTasks() {
    for (Runnable task;
        currentTasks.size() < MAX_TASKS_PER_TURN && (task = submittedTasks.poll()) != null; ) {
      currentTasks.add(task);
    }
    runAll(currentTasks);
  }

  private void runAll(Queue<Runnable> tasks) {
    for (Runnable task; (task = tasks.poll()) != null; ) {
      runGuarded(task);
    }
  }
}
