package dev.coppice.server.write.order;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last recorded write of each id, in two generations of bounded size. When the older one is
 * dropped, the horizon replaces its entries.
 */
final class WriteTable {
  /** The position of one admission. Its ids share the instance. */
  static final class Entry {
    final long logIndex;

    /**
     * This write, and every earlier one of its ids, had started by this value of the write counter.
     */
    long startCounter;

    Entry(long logIndex, long startCounter) {
      this.logIndex = logIndex;
      this.startCounter = startCounter;
    }
  }

  /** A key and a reference in a table that is at least 3/8 full. */
  private static final int ID_BYTES = 32;

  private static final int ENTRY_BYTES = 32;

  private final WriteCounter counter;
  private final long maxGenerationBytes;
  private Long2ObjectOpenHashMap<Entry> currentEntries = new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<Entry> previousEntries = new Long2ObjectOpenHashMap<>();
  private long currentEntryCount;
  private long previousEndCounter = Long.MIN_VALUE;
  private long horizonCounter = Long.MIN_VALUE;

  WriteTable(WriteCounter counter, long maxGenerationBytes) {
    this.counter = counter;
    this.maxGenerationBytes = maxGenerationBytes;
  }

  boolean hasDroppedWrites() {
    return horizonCounter != Long.MIN_VALUE;
  }

  /** Returns a value of the write counter by which every dropped write had started. */
  long getHorizonCounter() {
    return horizonCounter;
  }

  @Nullable Entry findEntry(long id) {
    Entry entry = currentEntries.get(id);
    return entry == null ? previousEntries.get(id) : entry;
  }

  /** Records that the batch at {@code logIndex} admits a write of {@code ids}. */
  Entry recordAdmission(long logIndex, long startCounter, long[] ids) {
    var entry = new Entry(logIndex, startCounter);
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
    horizonCounter = previousEndCounter;
    previousEntries = currentEntries;
    previousEndCounter = counter.nextValue();
    currentEntries = reusedEntries;
    currentEntryCount = 1;
  }
}
