package dev.coppice.server.write.order;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The last recorded write of each id of each collection, in two generations of bounded size. When
 * the older one is dropped, the horizon replaces its entries.
 */
final class WriteTable {
  /**
   * The position of an id's last acceptance.
   *
   * @param startCounter this write, and every earlier one of its id, had started by this value of
   *     the write counter
   */
  record Entry(long logIndex, long startCounter) {}

  /** The request of a write, and the position of its token. */
  record Origin(long clientHash, long sequence, long tokenCounter, long tokenLogIndex) {}

  /**
   * Collections have the same ids, but their log indexes cannot be compared.
   *
   * <p>It holds only numbers. An object per write would prolong each marking of the garbage
   * collector, and a reference at a random position of a large array adds about 2 us to a pause.
   */
  private static final class Generation {
    private static final int ABSENT = -1;

    private final Int2ObjectMap<Long2IntMap> indexesByCollection = new Int2ObjectOpenHashMap<>();

    // These have one element per id.
    private final LongArrayList logIndexes = new LongArrayList();
    private final LongArrayList startCounters = new LongArrayList();
    private final IntArrayList originOffsets = new IntArrayList();

    /** The components of each {@link Origin}, which the ids of one request share. */
    private final LongArrayList origins = new LongArrayList();

    private int findIndex(int collectionId, long id) {
      Long2IntMap indexes = indexesByCollection.get(collectionId);
      return indexes == null ? ABSENT : indexes.get(id);
    }

    boolean trySetStartCounter(int collectionId, long id, long logIndex, long startCounter) {
      int index = findIndex(collectionId, id);
      boolean isFound = index != ABSENT && logIndexes.getLong(index) == logIndex;
      if (isFound) {
        startCounters.set(index, startCounter);
      }
      return isFound;
    }

    void setOrigin(int collectionId, long[] ids, long logIndex, Origin origin) {
      int offset = origins.size();
      for (long id : ids) {
        int index = findIndex(collectionId, id);
        if (index != ABSENT && logIndexes.getLong(index) == logIndex) {
          originOffsets.set(index, offset);
          if (origins.size() == offset) {
            origins.addElements(
                offset,
                new long[] {
                  origin.clientHash, origin.sequence, origin.tokenCounter, origin.tokenLogIndex
                });
          }
        }
      }
    }

    @Nullable Origin findOrigin(int index) {
      int offset = index == ABSENT ? ABSENT : originOffsets.getInt(index);
      return offset == ABSENT
          ? null
          : new Origin(
              origins.getLong(offset),
              origins.getLong(offset + 1),
              origins.getLong(offset + 2),
              origins.getLong(offset + 3));
    }

    @Nullable Entry findEntry(int collectionId, long id) {
      int index = findIndex(collectionId, id);
      return index == ABSENT
          ? null
          : new Entry(logIndexes.getLong(index), startCounters.getLong(index));
    }

    void putEntry(int collectionId, long id, long logIndex, long startCounter) {
      int index =
          indexesByCollection
              .computeIfAbsent(collectionId, (int _) -> createIndexTable())
              .putIfAbsent(id, logIndexes.size());
      if (index == ABSENT) {
        logIndexes.add(logIndex);
        startCounters.add(startCounter);
        originOffsets.add(ABSENT);
      } else {
        logIndexes.set(index, logIndex);
        originOffsets.set(index, ABSENT);
        startCounters.set(index, startCounter);
      }
    }

    private static Long2IntMap createIndexTable() {
      var indexes = new Long2IntOpenHashMap(1);
      indexes.defaultReturnValue(ABSENT);
      return indexes;
    }

    long getHeapBytes() {
      return (long) ID_BYTES * logIndexes.size() + (long) Long.BYTES * origins.size();
    }

    /** Keeps the capacity of a sole collection's table, which saves the pauses of its growth. */
    void clear() {
      if (indexesByCollection.size() > 1) {
        indexesByCollection.clear();
      }
      indexesByCollection.values().forEach(Long2IntMap::clear);
      logIndexes.clear();
      startCounters.clear();
      originOffsets.clear();
      origins.clear();
      origins.trim();
    }
  }

  /** A key and an index in a table that is at least 3/8 full, and an entry. */
  private static final int ID_BYTES = 48;

  private final WriteCounter counter;
  private final long maxGenerationBytes;
  private Generation currentEntries = new Generation();
  private Generation previousEntries = new Generation();

  private long previousEndCounter = Long.MIN_VALUE;
  private long horizonCounter = Long.MIN_VALUE;

  WriteTable(WriteCounter counter, long maxGenerationBytes) {
    this.counter = counter;
    this.maxGenerationBytes = maxGenerationBytes;
  }

  /** A generation keeps its capacity. */
  long getHeapBytes() {
    return hasDroppedWrites()
        ? 2 * maxGenerationBytes
        : currentEntries.getHeapBytes() + previousEntries.getHeapBytes();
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

  /** Records that the batch at {@code logIndex} accepts a write of {@code ids}. */
  void recordAcceptance(int collectionId, long logIndex, long startCounter, long[] ids) {
    for (long id : ids) {
      if (currentEntries.getHeapBytes() >= maxGenerationBytes) {
        startGeneration();
      }
      currentEntries.putEntry(collectionId, id, logIndex, startCounter);
    }
  }

  /** Sets the counter of those {@code ids} whose last write is that at {@code logIndex}. */
  void setStartCounter(int collectionId, long logIndex, long startCounter, long[] ids) {
    for (long id : ids) {
      if (!currentEntries.trySetStartCounter(collectionId, id, logIndex, startCounter)) {
        previousEntries.trySetStartCounter(collectionId, id, logIndex, startCounter);
      }
    }
  }

  /** Sets the origin of those {@code ids} whose last write is that at {@code logIndex}. */
  void setOrigin(int collectionId, long logIndex, Origin origin, long[] ids) {
    currentEntries.setOrigin(collectionId, ids, logIndex, origin);
    previousEntries.setOrigin(collectionId, ids, logIndex, origin);
  }

  /** Returns the origin of the last write of {@code id}, if that has one. */
  @Nullable Origin findOrigin(int collectionId, long id) {
    int index = currentEntries.findIndex(collectionId, id);
    return index == Generation.ABSENT
        ? previousEntries.findOrigin(previousEntries.findIndex(collectionId, id))
        : currentEntries.findOrigin(index);
  }

  private void startGeneration() {
    Generation reusedEntries = previousEntries;
    reusedEntries.clear();
    horizonCounter = previousEndCounter;
    previousEntries = currentEntries;
    previousEndCounter = counter.nextValue();
    currentEntries = reusedEntries;
  }
}
