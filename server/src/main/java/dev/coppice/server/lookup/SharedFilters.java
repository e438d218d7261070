package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.payload.Condition;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The large filters that the requests of one lookup share, each charged once. */
final class SharedFilters {
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** A filter that stays while it has users. */
  final class Entry {
    final Condition condition;
    private final long byteCount;
    private int userCount;
    private long lastUseNanos;

    private Entry(Condition condition, long byteCount) {
      this.condition = condition;
      this.byteCount = byteCount;
    }

    void release() {
      userCount--;
      lastUseNanos = scheduler.nanoTime();
    }
  }

  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final Map<Long, Entry> entriesById = new LinkedHashMap<>();

  SharedFilters(Scheduler scheduler, MemoryBudget budget) {
    this.scheduler = scheduler;
    this.budget = budget;
  }

  /** Returns the filter with one more user, or null if the node does not have it. */
  @Nullable Entry acquireFilter(long filterId) {
    Entry entry = entriesById.get(filterId);
    if (entry != null) {
      entry.userCount++;
    }
    return entry;
  }

  /** Does the same after it has stored {@code condition}. Returns null if there is no memory. */
  @Nullable Entry acquireFilter(long filterId, Condition condition) {
    if (!entriesById.containsKey(filterId)) {
      long byteCount = condition.estimateBytes();
      // The other half is for the requests that use the filters.
      long reserveBytes = budget.getUsedBytes() == 0 ? 0 : budget.getMaxBytes() / 2;
      if (!budget.tryAcquire(byteCount, reserveBytes)) {
        removeIdleFilters(0);
        if (!budget.tryAcquire(byteCount, budget.getUsedBytes() == 0 ? 0 : reserveBytes)) {
          return null;
        }
      }
      entriesById.put(filterId, new Entry(condition, byteCount));
    }
    return acquireFilter(filterId);
  }

  void expireFilters() {
    removeIdleFilters(IDLE_TIMEOUT_NANOS);
  }

  private void removeIdleFilters(long minIdleNanos) {
    for (var entries = entriesById.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.userCount == 0 && scheduler.nanoTime() - entry.lastUseNanos >= minIdleNanos) {
        budget.release(entry.byteCount);
        entries.remove();
      }
    }
  }
}
