package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker lanes of a real node. The queues are unbounded: callers limit what they submit. */
public final class ThreadWorkers implements Workers, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadWorkers.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ScopedValue<Boolean> IS_LOW_PRIORITY = ScopedValue.newInstance();

  private static final long FAILURE_LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final int coreCount;
  private final ExecutorService scanPool;
  private final ExecutorService longScanPool;
  private final ExecutorService longLookupPool;
  private final ExecutorService logThread;
  private final ExecutorService backgroundPool;
  private final ExecutorService copyPool;
  private final ExecutorService planningPool;
  private final ExecutorService classificationPool;
  private final ExecutorService prefetchPool;
  private final ExecutorService backupPool;
  private final OperatingSystemMXBean operatingSystem =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final Map<String, Long> failureLogNanosByTaskName = new HashMap<>();
  private volatile boolean isClosed;
  private long loopCpuNanos;
  private long loopTurnNanos;
  private long loopBusyNanos;

  /** Sizes the lanes for the cores that the process may use. */
  public ThreadWorkers(EventLoop loop) {
    this(loop, Runtime.getRuntime().availableProcessors());
  }

  public ThreadWorkers(EventLoop loop, int coreCount) {
    this.loop = loop;
    this.coreCount = coreCount;
    scanPool =
        Executors.newFixedThreadPool(getParallelism(Lane.SCAN), createThreadFactory("scan-"));
    logThread = Executors.newSingleThreadExecutor(createThreadFactory("log-"));
    loop.execute(ProcessPriority::expediteCurrentThread);
    copyPool =
        Executors.newFixedThreadPool(getParallelism(Lane.COPY), createThreadFactory("copy-"));
    prefetchPool =
        Executors.newFixedThreadPool(
            getParallelism(Lane.PREFETCH), createThreadFactory("prefetch-"));
    longScanPool =
        Executors.newCachedThreadPool(createLowPriorityFactory(Lane.LONG_SCAN, "long-scan-"));
    longLookupPool =
        Executors.newCachedThreadPool(createLowPriorityFactory(Lane.LONG_LOOKUP, "long-lookup-"));
    backgroundPool = createLowPriorityPool(Lane.BACKGROUND, "background-");
    planningPool = createLowPriorityPool(Lane.PLANNING, "planning-");
    classificationPool = createLowPriorityPool(Lane.CLASSIFICATION, "classification-");
    backupPool = createLowPriorityPool(Lane.BACKUP, "backup-");
  }

  private ExecutorService createLowPriorityPool(Lane lane, String namePrefix) {
    return Executors.newFixedThreadPool(
        getParallelism(lane), createLowPriorityFactory(lane, namePrefix));
  }

  private static ThreadFactory createLowPriorityFactory(Lane lane, String namePrefix) {
    ThreadFactory threads = createThreadFactory(namePrefix);
    return task ->
        threads.newThread(
            () -> {
              ProcessPriority.lowerCurrentThread(lane);
              ScopedValue.where(IS_LOW_PRIORITY, true).run(task);
            });
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
  }

  @Override
  public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
    if (isClosed) {
      return;
    }
    if (lane == Lane.SCAN && coreCount == 1) {
      loop.executeBetweenTurns(() -> onDone.accept(work.get()));
      return;
    }
    ExecutorService pool =
        switch (lane) {
          case SCAN -> scanPool;
          case LONG_SCAN -> longScanPool;
          case LONG_LOOKUP -> longLookupPool;
          case LOG -> logThread;
          case BACKGROUND -> backgroundPool;
          case COPY -> copyPool;
          case PLANNING -> planningPool;
          case CLASSIFICATION -> classificationPool;
          case PREFETCH -> prefetchPool;
          case BACKUP -> backupPool;
        };
    executeUnlessClosed(
        pool,
        () -> {
          if (lane == Lane.LOG || !isClosed) {
            executeUnlessClosed(loop, runWork(work, onDone));
          }
        });
  }

  /** Runs {@code work} and returns what the owner thread must do next. */
  private <T> Runnable runWork(Supplier<T> work, Consumer<T> onDone) {
    try {
      T result = work.get();
      return () -> onDone.accept(result);
    } catch (RuntimeException | Error failure) {
      return () -> {
        throw failure;
      };
    }
  }

  @Override
  public void reportAdvisoryFailure(String taskName, Throwable failure) {
    long nowNanos = System.nanoTime();
    Long lastLogNanos = failureLogNanosByTaskName.get(taskName);
    if (lastLogNanos == null || nowNanos - lastLogNanos >= FAILURE_LOG_INTERVAL_NANOS) {
      failureLogNanosByTaskName.put(taskName, nowNanos);
      LOGGER.error("Cancelled {} after an internal error", taskName, failure);
    }
  }

  private static void executeUnlessClosed(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException _) {
      LOGGER.debug("Dropped a task during shutdown");
    }
  }

  @Override
  public int getParallelism(Lane lane) {
    return switch (lane) {
      case SCAN, LONG_SCAN, LONG_LOOKUP -> coreCount;
      case LOG -> 1;
      case COPY, PLANNING, CLASSIFICATION -> 4;
      case PREFETCH -> 16;
      // At least two, so that one computes while the other waits for the target.
      case BACKUP -> Math.max(2, coreCount / 2);
      // At least two, so that file I/O does not wait behind a build.
      case BACKGROUND -> Math.max(2, coreCount);
    };
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public long getProcessCpuNanos() {
    return operatingSystem.getProcessCpuTime();
  }

  @Override
  public long getLoopBusyNanos() {
    // The turns omit the polls of the sockets, and the CPU time omits the waits.
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    loopBusyNanos += Math.max(cpuNanos - loopCpuNanos, loop.getTotalTurnNanos() - loopTurnNanos);
    loopCpuNanos = cpuNanos;
    loopTurnNanos = loop.getTotalTurnNanos();
    return loopBusyNanos;
  }

  @Override
  public long getLoopRunnableNanos() {
    return THREADS.getCurrentThreadCpuTime() + Linux.readRunQueueNanos();
  }

  @Override
  public long readWorkClockNanos(long vectorCount) {
    return IS_LOW_PRIORITY.isBound() ? THREADS.getCurrentThreadCpuTime() : System.nanoTime();
  }

  /** Waits for the running tasks and the {@code LOG} lane, and drops the other queued tasks. */
  @Override
  public void close() {
    isClosed = true;
    // Their filters would otherwise run on, because no timer cancels them any more.
    longScanPool.shutdownNow();
    longLookupPool.shutdownNow();
    // An upload may be waiting for a target that hangs.
    backupPool.shutdownNow();
    List.of(
            scanPool,
            longScanPool,
            longLookupPool,
            logThread,
            backgroundPool,
            copyPool,
            planningPool,
            classificationPool,
            prefetchPool,
            backupPool)
        .forEach(ExecutorService::close);
  }
}
