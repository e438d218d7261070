package dev.coppice.server.cache;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.replica.snapshot.SnapshotTree;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Collections;

/**
 * The position of one cache in the trees of its cell. Each cache derives it from the map, so the
 * cell's leader keeps no list of its caches.
 *
 * @param cacheNodeIds the cache set, without members of the group and nodes that are down
 * @param index the position of this cache in {@code cacheNodeIds}
 * @param fanOut the children of one follower or relay
 */
record CacheTopology(long[] voterNodeIds, long[] cacheNodeIds, int index, int fanOut) {
  private static final int FOLLOWER_COUNT = ClusterSettings.CELL_VOTER_COUNT - 1;

  /** A cache tries this many other caches before it turns to the voters. */
  private static final int CACHE_SOURCE_COUNT = 3;

  /** {@code nodeId} must be in the cell's cache set, and not in {@code placement}. */
  static CacheTopology create(ClusterMap map, Placement placement, long nodeId, int fanOut) {
    long[] cacheNodeIds =
        Arrays.stream(map.getCacheNodeIds(placement.groupId()))
            .filter(id -> id == nodeId || (!placement.hasNode(id) && !isDown(map, id)))
            .toArray();
    return new CacheTopology(
        placement.getActiveVoterNodeIds(),
        cacheNodeIds,
        LongArrayList.wrap(cacheNodeIds).indexOf(nodeId),
        fanOut);
  }

  private static boolean isDown(ClusterMap map, long nodeId) {
    NodeRecord node = map.getNode(nodeId);
    return node != null && (node.state() == NodeState.DOWN || node.state() == NodeState.REPLACED);
  }

  /** Returns 1 for a cache that pulls from a voter, 2 for its children, and so on. */
  int getDepth() {
    int depth = 1;
    while (index >= getLevelStart(depth + 1)) {
      depth++;
    }
    return depth;
  }

  /**
   * Returns how many pulls may be open at one source. Each further one shortens the wait for the
   * next pull, which adds up over the levels, but only relays have time for many.
   */
  int getMaxOpenPullCount() {
    if (getDepth() > 1) {
      return 3;
    }
    return index < CacheSet.countRelays(cacheNodeIds.length, fanOut) ? 2 : 1;
  }

  private int getLevelStart(int depth) {
    return depth == 1 ? 0 : fanOut * (FOLLOWER_COUNT + getLevelStart(depth - 1));
  }

  /** Returns the nodes that this cache normally pulls from, best first. */
  LongList listParents(long leaderNodeId) {
    var sources = new LongArrayList();
    int depth = getDepth();
    if (depth == 1) {
      return listFollowers(leaderNodeId);
    }
    int levelStart = getLevelStart(depth - 1);
    // The other parents are relays anyway, unless those are too few.
    int relayCount =
        Math.min(
                getLevelStart(depth),
                Math.max(
                    CacheSet.countRelays(cacheNodeIds.length, fanOut),
                    levelStart + CACHE_SOURCE_COUNT))
            - levelStart;
    int offset = (index - getLevelStart(2)) / fanOut - levelStart;
    // The step differs between siblings, so that those of a silent relay take different ones.
    int step = 1 + index % Math.max(1, relayCount / CACHE_SOURCE_COUNT);
    for (int count = 0; count < Math.min(CACHE_SOURCE_COUNT, relayCount); count++) {
      sources.add(cacheNodeIds[levelStart + (offset + count * step) % relayCount]);
    }
    return sources;
  }

  /**
   * Returns the sources for when no parent serves. Only the first level may pull from voters, which
   * bounds their work.
   */
  LongList listFallbacks(long leaderNodeId) {
    int depth = getDepth();
    if (depth == 1) {
      return LongArrayList.toList(Arrays.stream(voterNodeIds).filter(id -> id == leaderNodeId));
    }
    var relays =
        LongArrayList.wrap(
            Arrays.copyOfRange(cacheNodeIds, getLevelStart(depth - 1), getLevelStart(depth)));
    Collections.rotate(relays, index);
    return relays;
  }

  private LongList listFollowers(long leaderNodeId) {
    var followers =
        LongArrayList.toList(Arrays.stream(voterNodeIds).filter(id -> id != leaderNodeId));
    Collections.rotate(followers, index);
    return followers;
  }

  /**
   * Returns this cache's nearest ancestors in the {@link SnapshotTree} that the order of the set
   * defines, for a snapshot of {@code chunkCount} chunks. The root has none.
   */
  LongList listCopySources(ClusterMap map, long chunkCount) {
    var tree = new SnapshotTree(chunkCount);
    var parentsByNodeId = new Long2LongOpenHashMap();
    for (long nodeId : Arrays.copyOf(cacheNodeIds, index + 1)) {
      parentsByNodeId.put(
          nodeId, tree.addReceiver(nodeId, SnapshotTree.getMachineId(map, nodeId), 0, 0));
    }
    var ancestors = new LongArrayList();
    for (long nodeId = parentsByNodeId.get(cacheNodeIds[index]);
        nodeId != 0 && ancestors.size() < CACHE_SOURCE_COUNT;
        nodeId = parentsByNodeId.get(nodeId)) {
      ancestors.add(nodeId);
    }
    return ancestors;
  }
}
