package dev.coppice.server.runtime;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last recorded write of each id, in two generations of bounded size. When the older one is
 * dropped, the horizon replaces its entries.
 */
public sealed class WriteTable permits RecentWrites {
  /** The position of one admission. Its ids share the instance. */
  public static final class Entry {
    public final long logIndex;

    /** This write, and every earlier one of its ids, had started by this time. */
    public long startNanos;

    Entry(long logIndex, long startNanos) {
      this.logIndex = logIndex;
      this.startNanos = startNanos;
    }
  }

  /** A key and a reference in a table that is at least 3/8 full. */
  private static final int ID_BYTES = 32;

  private static final int ENTRY_BYTES = 32;

  private final Scheduler scheduler;
  private final long maxGenerationBytes;
  private Long2ObjectOpenHashMap<Entry> currentEntries = new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<Entry> previousEntries = new Long2ObjectOpenHashMap<>();
  private long currentEntryCount;
  private long previousEndNanos = Long.MIN_VALUE;
  private long horizonNanos = Long.MIN_VALUE;

  WriteTable(Scheduler scheduler, long maxGenerationBytes) {
    this.scheduler = scheduler;
    this.maxGenerationBytes = maxGenerationBytes;
  }

  /** Returns a time by which every dropped write had started, or the least value if none is. */
  public long getHorizonNanos() {
    return horizonNanos;
  }

  public @Nullable Entry findEntry(long id) {
    Entry entry = currentEntries.get(id);
    return entry == null ? previousEntries.get(id) : entry;
  }

  /** Records that the batch at {@code logIndex} admits a write of {@code ids}. */
  public Entry recordAdmission(long logIndex, long startNanos, long[] ids) {
    var entry = new Entry(logIndex, startNanos);
    currentEntryCount += Math.min(1, ids.length);
    for (long id : ids) {
      // An id keeps at most one entry reachable.
      long entryCount = Math.min(currentEntryCount, currentEntries.size());
      if ((long) currentEntries.size() * ID_BYTES + entryCount * ENTRY_BYTES
          >= maxGenerationBytes) {
        startGeneration();
      }
      currentEntries.put(id, entry);
    }
    return entry;
  }

  private void startGeneration() {
    Long2ObjectOpenHashMap<Entry> reusedEntries = previousEntries;
    reusedEntries.clear();
    horizonNanos = previousEndNanos;
    previousEntries = currentEntries;
    previousEndNanos = scheduler.nanoTime();
    currentEntries = reusedEntries;
    currentEntryCount = 1;
  }
}
