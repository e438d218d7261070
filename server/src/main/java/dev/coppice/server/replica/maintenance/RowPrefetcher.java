package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reads the pages of ID shard rows on a worker before the owner thread looks them up, so that a
 * page fault never stalls Raft. It costs a thread handoff, so it does that only while the process
 * has major page faults.
 */
public final class RowPrefetcher {
  private static final long SAMPLING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long PREFETCH_DURATION_NANOS = SECONDS.toNanos(10);

  private static final class Step {
    final Runnable action;
    boolean isReady;

    Step(Runnable action) {
      this.action = action;
    }
  }

  private final Scheduler scheduler;
  private final Workers workers;
  private final LongSupplier pageFaultCounter;
  private final Map<PointStore, Deque<Step>> stepsByStore = new HashMap<>();
  private long pageFaultCount;
  private long nextSampleNanos;
  private long prefetchEndNanos;

  public RowPrefetcher(Scheduler scheduler, Workers workers, LongSupplier pageFaultCounter) {
    this.scheduler = scheduler;
    this.workers = workers;
    this.pageFaultCounter = pageFaultCounter;
    pageFaultCount = pageFaultCounter.getAsLong();
  }

  /**
   * Runs {@code action}, which looks up {@code ids} in {@code store}, now or once their pages are
   * in memory. The actions of one store run in the order of the calls.
   */
  public void runAfterPrefetch(PointStore store, Supplier<long[]> ids, Runnable action) {
    long[] prefetchedIds = isPrefetching() ? ids.get() : new long[0];
    if (prefetchedIds.length == 0 && !stepsByStore.containsKey(store)) {
      action.run();
      return;
    }
    var step = new Step(action);
    stepsByStore.computeIfAbsent(store, _ -> new ArrayDeque<>()).add(step);
    step.isReady = prefetchedIds.length == 0;
    if (!step.isReady) {
      Snapshot snapshot = store.acquireSnapshot();
      workers.submit(
          Workers.Lane.PREFETCH,
          () -> {
            snapshot.prefetchRows(prefetchedIds);
            return true;
          },
          _ -> {
            snapshot.release();
            step.isReady = true;
            runReadySteps(store);
          });
    }
  }

  private void runReadySteps(PointStore store) {
    Deque<Step> steps = stepsByStore.getOrDefault(store, new ArrayDeque<>());
    while (!steps.isEmpty() && steps.element().isReady) {
      steps.remove().action.run();
    }
    if (steps.isEmpty()) {
      stepsByStore.remove(store);
    }
  }

  private boolean isPrefetching() {
    long nowNanos = scheduler.nanoTime();
    if (nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + SAMPLING_INTERVAL_NANOS;
      long count = pageFaultCounter.getAsLong();
      if (count != pageFaultCount) {
        pageFaultCount = count;
        prefetchEndNanos = nowNanos + PREFETCH_DURATION_NANOS;
      }
    }
    return nowNanos < prefetchEndNanos;
  }
}
