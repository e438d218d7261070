package dev.coppice.server.write.order;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last recorded write of each id of each collection, in two generations of bounded size. When
 * the older one is dropped, the horizon replaces its entries.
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

  /** Collections have the same ids, but their log indexes cannot be compared. */
  private static final class Generation {
    private final Int2ObjectMap<Long2ObjectMap<Entry>> entriesByCollection =
        new Int2ObjectOpenHashMap<>();
    private long idCount;

    @Nullable Entry findEntry(int collectionId, long id) {
      Long2ObjectMap<Entry> entries = entriesByCollection.get(collectionId);
      return entries == null ? null : entries.get(id);
    }

    void putEntry(int collectionId, long id, Entry entry) {
      Long2ObjectMap<Entry> entries =
          entriesByCollection.computeIfAbsent(
              collectionId, (int _) -> new Long2ObjectOpenHashMap<>(1));
      idCount += entries.put(id, entry) == null ? 1 : 0;
    }

    /** Keeps the capacity of a sole collection's table, which saves the pauses of its growth. */
    void clear() {
      if (entriesByCollection.size() > 1) {
        entriesByCollection.clear();
      }
      entriesByCollection.values().forEach(Long2ObjectMap::clear);
      idCount = 0;
    }
  }

  /** A key and a reference in a table that is at least 3/8 full. */
  private static final int ID_BYTES = 32;

  private static final int ENTRY_BYTES = 32;

  private final WriteCounter counter;
  private final long maxGenerationBytes;
  private Generation currentEntries = new Generation();
  private Generation previousEntries = new Generation();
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

  @Nullable Entry findEntry(int collectionId, long id) {
    Entry entry = currentEntries.findEntry(collectionId, id);
    return entry == null ? previousEntries.findEntry(collectionId, id) : entry;
  }

  /** Records that the batch at {@code logIndex} admits a write of {@code ids}. */
  Entry recordAdmission(int collectionId, long logIndex, long startCounter, long[] ids) {
    var entry = new Entry(logIndex, startCounter);
    currentEntryCount += Math.min(1, ids.length);
    for (long id : ids) {
      // An id keeps at most one entry reachable.
      long entryCount = Math.min(currentEntryCount, currentEntries.idCount);
      if (currentEntries.idCount * ID_BYTES + entryCount * ENTRY_BYTES >= maxGenerationBytes) {
        startGeneration();
      }
      currentEntries.putEntry(collectionId, id, entry);
    }
    return entry;
  }

  private void startGeneration() {
    Generation reusedEntries = previousEntries;
    reusedEntries.clear();
    horizonCounter = previousEndCounter;
    previousEntries = currentEntries;
    previousEndCounter = counter.nextValue();
    currentEntries = reusedEntries;
    currentEntryCount = 1;
  }
}
