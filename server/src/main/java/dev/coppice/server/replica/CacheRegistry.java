package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.runtime.CacheBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The caches of a node, and the entries that its copies keep for the caches of other nodes. A node
 * never has both a replica and a cache of one cell.
 */
public final class CacheRegistry {
  private final ReplicaSet owner;
  private final CacheBudget entryBudget;
  private final Long2ObjectMap<GroupCopy> cachesByLabel = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<EntryBuffer> buffersByLabel = new Long2ObjectLinkedOpenHashMap<>();

  /** The cells of which this process has had a cache, as long as they have a cache set. */
  private final LongSet copiedLabels = new LongOpenHashSet();

  CacheRegistry(ReplicaSet owner) {
    this.owner = owner;
    entryBudget =
        CacheBudget.create(
            owner.context.tuning().writeMemoryBytes() / 2, owner.context.getMemory());
  }

  public @Nullable GroupCopy findCache(long label) {
    return cachesByLabel.get(label);
  }

  public List<GroupCopy> getCaches() {
    return List.copyOf(cachesByLabel.values());
  }

  /**
   * Returns whether {@code cacheSet} lists a copy that an earlier run of this node had. The node
   * neither copies nor reports that cache, until the planner has found it worth another copy.
   */
  public boolean listsCopyOfEarlierRun(CacheSet cacheSet) {
    return LongArrayList.wrap(cacheSet.readyNodeIds()).contains(owner.context.nodeId())
        && !copiedLabels.contains(cacheSet.label());
  }

  public void addCache(GroupCopy cache) {
    copiedLabels.removeIf((long label) -> owner.context.map().getCacheNodeIds(label).length == 0);
    copiedLabels.add(cache.getGroupId());
    cachesByLabel.put(cache.getGroupId(), cache);
    owner.getProbeStates().setCached(cache.getGroupId(), true);
  }

  /** Call it before the end of each turn in which {@code cache} has applied an entry, or closed. */
  public void onCacheChanged(GroupCopy cache) {
    if (cache.isClosed() && cachesByLabel.remove(cache.getGroupId(), cache)) {
      owner.getProbeStates().setCached(cache.getGroupId(), false);
      dropBuffer(cache.getGroupId());
    }
    owner.onCopyChanged(cache);
  }

  /** Returns the recent entries of {@code copy}, which it keeps from the first call on. */
  public EntryBuffer openBuffer(GroupCopy copy) {
    return buffersByLabel.computeIfAbsent(
        copy.getGroupId(), (long _) -> new EntryBuffer(copy.getSnapshotMetadata(), entryBudget));
  }

  /** Call it for each entry that a copy of the group applies. */
  public void recordEntry(long groupId, Entry entry) {
    EntryBuffer buffer = buffersByLabel.get(groupId);
    if (buffer != null) {
      buffer.addEntry(entry);
    }
  }

  /** Call it when no cache needs the entries, and when the copy's state is replaced. */
  public void dropBuffer(long label) {
    EntryBuffer buffer = buffersByLabel.remove(label);
    if (buffer != null) {
      buffer.dropEntriesUntil(Long.MAX_VALUE);
    }
  }

  public long[] getBufferedLabels() {
    return buffersByLabel.keySet().toLongArray();
  }

  /** Drops all caches and buffered entries. The caches are then copied again. */
  public void dropAll() {
    getCaches().forEach(GroupCopy::close);
    buffersByLabel.values().forEach(buffer -> buffer.dropEntriesUntil(Long.MAX_VALUE));
  }

  /** Call it before the node gets a replica of the group. */
  void dropCopyState(long groupId) {
    GroupCopy cache = cachesByLabel.get(groupId);
    if (cache != null) {
      cache.close();
    }
    dropBuffer(groupId);
  }
}
