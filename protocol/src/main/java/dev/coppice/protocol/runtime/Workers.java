package dev.coppice.protocol.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs work off the owner thread. An exception from {@code work} stops the node, unless the work is
 * advisory.
 */
public interface Workers {
  /** Separate queues, so that one kind of work does not delay another. */
  enum Lane {
    /** Query scans. On a one-core node they run on the owner thread, one between two turns. */
    SCAN,
    /**
     * Scans that would hold up all others, by their k or their filter. They have threads of low
     * priority on any node.
     */
    LONG_SCAN,
    /** Counts and scrolls with an expensive filter, at the priority of {@link #PLANNING}. */
    LONG_LOOKUP,
    /** WAL writes and fsync, in order, on one thread. */
    LOG,
    /** Segment builds and scrubbing, at a lower priority than queries. */
    BACKGROUND,
    /** Copies, exports and the balancer, which must not queue behind a build. */
    COPY,
    /**
     * The geometry of splits, and the builds of a split's new cell. Its priority is between those
     * of queries and builds.
     */
    PLANNING,
    /**
     * Finds the moving points of a handoff at low priority, since all copies of a cell do so at
     * once. The estimates and drains of rebuilds, which nothing waits for, run here too.
     */
    CLASSIFICATION,
    /** Short reads that wait for the disk, so that the owner thread finds their pages cached. */
    PREFETCH,
    /** Uploads to a backup's target, which may block for long, at a low priority. */
    BACKUP
  }

  /** Runs {@code work} on {@code lane}, then {@code onDone} on the owner thread in a later turn. */
  <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone);

  /**
   * Like {@link #submit}, for work that no replicated state depends on. If it fails, that is
   * reported, and {@code onFailed} runs instead of {@code onDone}.
   */
  default <T> void submitAdvisory(
      Lane lane, String taskName, Supplier<T> work, Consumer<T> onDone, Runnable onFailed) {
    this.<Runnable>submit(
        lane,
        () -> {
          try {
            T result = work.get();
            return () -> onDone.accept(result);
          } catch (RuntimeException | StackOverflowError failure) {
            return () -> {
              reportAdvisoryFailure(taskName, failure);
              onFailed.run();
            };
          }
        },
        Runnable::run);
  }

  /** Runs advisory {@code work} now, on the owner thread. Reports a failure, and returns false. */
  default boolean tryRunAdvisory(String taskName, Runnable work) {
    try {
      work.run();
      return true;
    } catch (RuntimeException | StackOverflowError failure) {
      reportAdvisoryFailure(taskName, failure);
      return false;
    }
  }

  /** A real node logs {@code failure}. The default throws, so that it fails a simulation. */
  default void reportAdvisoryFailure(String taskName, Throwable failure) {
    throw new IllegalStateException(taskName + " has failed", failure);
  }

  /**
   * Returns how many tasks {@code lane} runs at once. {@code LONG_SCAN} and {@code LONG_LOOKUP}
   * start each task immediately, and each queue that submits to them must observe this limit.
   */
  int getParallelism(Lane lane);

  int getCoreCount();

  /** Returns the CPU time that the process has used. */
  long getProcessCpuNanos();

  /**
   * Returns for how long the owner thread, which must be the caller, has been busy: running, or
   * waiting for a core or a collection in the middle of a turn.
   */
  default long getLoopBusyNanos() {
    return getProcessCpuNanos();
  }

  /**
   * Returns for how long the owner thread, which must be the caller, has run or waited for a core.
   * Unlike {@link #getLoopBusyNanos}, that omits a pause of the process.
   */
  default long getLoopRunnableNanos() {
    return getLoopBusyNanos();
  }

  /**
   * Returns a clock for measuring work from within a task; on a lane of low priority, that is the
   * thread's CPU time. The simulator charges {@code vectorCount} scanned vectors to it; a real node
   * ignores the argument.
   */
  long readWorkClockNanos(long vectorCount);
}
