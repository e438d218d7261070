package dev.coppice.server.write.order;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * Collections have the same ids, but their log indexes cannot be compared.
   *
   * <p>The hash tables hold indexes into a list, because each reference that is stored at a random
   * position of a large array adds about 2 us to the next pause of the garbage collector.
   */
  private static final class Generation {
    private static final int ABSENT = -1;

    private final Int2ObjectMap<Long2IntMap> indexesByCollection = new Int2ObjectOpenHashMap<>();

    /** Has one element per id. */
    private final List<Entry> entries = new ArrayList<>();

    @Nullable Entry findEntry(int collectionId, long id) {
      Long2IntMap indexes = indexesByCollection.get(collectionId);
      int index = indexes == null ? ABSENT : indexes.get(id);
      return index == ABSENT ? null : entries.get(index);
    }

    void putEntry(int collectionId, long id, Entry entry) {
      int index =
          indexesByCollection
              .computeIfAbsent(collectionId, (int _) -> createIndexTable())
              .putIfAbsent(id, entries.size());
      if (index == ABSENT) {
        entries.add(entry);
      } else {
        entries.set(index, entry);
      }
    }

    private static Long2IntMap createIndexTable() {
      var indexes = new Long2IntOpenHashMap(1);
      indexes.defaultReturnValue(ABSENT);
      return indexes;
    }

    long getIdCount() {
      return entries.size();
    }

    /** Keeps the capacity of a sole collection's table, which saves the pauses of its growth. */
    void clear() {
      if (indexesByCollection.size() > 1) {
        indexesByCollection.clear();
      }
      indexesByCollection.values().forEach(Long2IntMap::clear);
      entries.clear();
    }
  }

  /** A key and an index in a table that is at least 3/8 full, and a reference in the list. */
  private static final int ID_BYTES = 36;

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
      long entryCount = Math.min(currentEntryCount, currentEntries.getIdCount());
      if (currentEntries.getIdCount() * ID_BYTES + entryCount * ENTRY_BYTES >= maxGenerationBytes) {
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
