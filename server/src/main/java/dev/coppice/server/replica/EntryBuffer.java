package dev.coppice.server.replica;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.runtime.CacheBudget;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The latest entries that one copy of a cell has applied, for the caches that pull from it. Raft's
 * log cannot serve them, because it drops an entry once all members have it.
 */
public final class EntryBuffer {
  /** About 10 s of the writes to a hot cell, in which a new cache must finish its copy. */
  private static final long MAX_BYTES = 16 << 20;

  private final CacheBudget budget;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Long2LongMap sentIndexesByNodeId = new Long2LongOpenHashMap();

  // The position that precedes the first entry.
  private long baseIndex;
  private long baseTerm;

  private long byteCount;

  EntryBuffer(SnapshotMetadata base, CacheBudget budget) {
    this.budget = budget;
    baseIndex = base.index();
    baseTerm = base.term();
  }

  /** Returns the lowest index after which the buffer has every applied entry. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return baseIndex + entries.size();
  }

  /** Returns the term of the entry at {@code index}, or 0 if the buffer does not know it. */
  public long findTerm(long index) {
    for (Entry entry : entries.reversed()) {
      if (entry.index() <= index) {
        return entry.index() == index ? entry.term() : 0;
      }
    }
    return index == baseIndex ? baseTerm : 0;
  }

  /** Returns the first entries after {@code afterIndex}, until they exceed {@code maxBytes}. */
  public List<Entry> getEntries(long afterIndex, long maxBytes) {
    var newerEntries = new ArrayList<Entry>();
    for (Entry entry : entries.reversed()) {
      if (entry.index() <= afterIndex) {
        break;
      }
      newerEntries.add(entry);
    }
    List<Entry> ordered = newerEntries.reversed();
    int count = 0;
    for (long bytes = 0; count < ordered.size() && bytes < maxBytes; count++) {
      bytes += ordered.get(count).command().length;
    }
    return List.copyOf(ordered.subList(0, count));
  }

  /** Returns the last index of the latest reply to the cache on {@code nodeId}, or 0. */
  public long getSentIndex(long nodeId) {
    return sentIndexesByNodeId.get(nodeId);
  }

  public void setSentIndex(long nodeId, long index) {
    sentIndexesByNodeId.put(nodeId, index);
  }

  void addEntry(Entry entry) {
    long index = entry.index();
    if (index != getLastIndex() + 1) {
      // A halted replica skips its configuration entries.
      dropEntriesUntil(Long.MAX_VALUE);
      baseIndex = index;
      baseTerm = entry.term();
      return;
    }
    entries.add(entry);
    byteCount += entry.command().length;
    budget.chargeEntry(entry.command().length, () -> dropEntriesUntil(index));
    while (byteCount > MAX_BYTES) {
      dropEntriesUntil(baseIndex + 1);
    }
  }

  void dropEntriesUntil(long maxIndex) {
    while (!entries.isEmpty() && baseIndex < maxIndex) {
      Entry oldest = entries.remove();
      baseIndex = oldest.index();
      baseTerm = oldest.term();
      byteCount -= oldest.command().length;
    }
  }
}
