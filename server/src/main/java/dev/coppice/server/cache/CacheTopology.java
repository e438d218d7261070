package dev.coppice.server.cache;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.replica.snapshot.SnapshotTree;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.stream.IntStream;

/**
 * The position of one cache in the trees of its cell. Each cache derives it from the map, so the
 * cell's leader keeps no list of its caches.
 *
 * @param cacheNodeIds the cache set
 * @param index the position of this cache in {@code cacheNodeIds}
 * @param fanOut see {@link CacheSet#FAN_OUT}
 */
record CacheTopology(long[] voterNodeIds, long[] cacheNodeIds, int index, int fanOut) {
  private static final int FOLLOWER_COUNT = ClusterSettings.CELL_VOTER_COUNT - 1;

  /** A cache tries to copy from this many other caches before it turns to the voters. */
  private static final int CACHE_SOURCE_COUNT = 3;

  /** The hops of a longer chain delay its last copy more than the shared links of a binary tree. */
  private static final int MAX_CHAIN_LENGTH = 4;

  /** {@code nodeId} must be in the cell's cache set, and not in {@code placement}. */
  static CacheTopology create(ClusterMap map, Placement placement, long nodeId, int fanOut) {
    long[] cacheNodeIds = map.getCacheNodeIds(placement.groupId());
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

  /** Returns 1 for a cache that pulls from a voter, and 2 for one that pulls from a relay. */
  int getDepth() {
    return CacheSet.hasRelays(cacheNodeIds.length, fanOut)
            && !CacheSet.isRelay(index, cacheNodeIds.length, fanOut)
        ? 2
        : 1;
  }

  /** Returns about how many caches pull from this one's first parent. */
  int countSiblings() {
    if (getDepth() == 2) {
      return fanOut;
    }
    return Math.ceilDiv(
        CacheSet.hasRelays(cacheNodeIds.length, fanOut) ? countRelays() : cacheNodeIds.length,
        FOLLOWER_COUNT);
  }

  private int countRelays() {
    return Math.ceilDiv(cacheNodeIds.length, fanOut + 1);
  }

  private long getRelayNodeId(int relayNumber) {
    return cacheNodeIds[relayNumber * (fanOut + 1)];
  }

  /** Returns the nodes that this cache normally pulls from, best first. */
  LongList listParents(long leaderNodeId) {
    if (getDepth() == 1) {
      return listFollowers(leaderNodeId);
    }
    // The children of a silent relay take different ones. Earlier relays are more likely ready.
    int relayNumber = index / (fanOut + 1);
    int otherNumber = relayNumber == 0 ? 1 + index % (countRelays() - 1) : index % relayNumber;
    return LongList.of(getRelayNodeId(relayNumber), getRelayNodeId(otherNumber));
  }

  /**
   * Returns the sources for when no parent serves. Only the first level may pull from voters, which
   * bounds their work.
   */
  LongList listFallbacks(long leaderNodeId) {
    if (getDepth() == 1) {
      return LongArrayList.toList(Arrays.stream(voterNodeIds).filter(id -> id == leaderNodeId));
    }
    var relays =
        LongArrayList.toList(IntStream.range(0, countRelays()).mapToLong(this::getRelayNodeId));
    Collections.rotate(relays, index);
    return relays;
  }

  private LongList listFollowers(long leaderNodeId) {
    var followers =
        LongArrayList.toList(Arrays.stream(voterNodeIds).filter(id -> id != leaderNodeId));
    Collections.rotate(
        followers, CacheSet.hasRelays(cacheNodeIds.length, fanOut) ? index / (fanOut + 1) : index);
    return followers;
  }

  /**
   * Returns the caches to copy from, best first. The caches that are not ready form a tree, in
   * which a copy enters each machine once. Its root copies from a follower, or from a ready cache
   * if enough of those depend on the followers.
   */
  LongList listCopySources(ClusterMap map, long[] readyNodeIds) {
    long localNodeId = cacheNodeIds[index];
    var readyIds = new LongOpenHashSet(readyNodeIds);
    var readySources = new LongArrayList();
    var nodeIdsByMachine = new LinkedHashMap<String, LongList>();
    for (int other = 0; other < cacheNodeIds.length; other++) {
      long nodeId = cacheNodeIds[other];
      if (nodeId == localNodeId || !(readyIds.contains(nodeId) || isDown(map, nodeId))) {
        nodeIdsByMachine
            .computeIfAbsent(SnapshotTree.getMachineId(map, nodeId), _ -> new LongArrayList())
            .add(nodeId);
      } else if (other < index
          && !isDown(map, nodeId)
          && !CacheSet.isRelay(other, cacheNodeIds.length, fanOut)) {
        readySources.add(0, nodeId);
      }
    }
    LongList neighbors =
        requireNonNull(nodeIdsByMachine.get(SnapshotTree.getMachineId(map, localNodeId)));
    var firstNodeIds =
        LongArrayList.toList(nodeIdsByMachine.values().stream().mapToLong(ids -> ids.getLong(0)));
    var sources = new LongArrayList();
    addAncestors(neighbors, localNodeId, sources);
    addAncestors(firstNodeIds, neighbors.getLong(0), sources);
    if (readyNodeIds.length >= CacheSet.MIN_COUNT_FOR_IDLE_VOTERS) {
      sources.addAll(readySources);
    }
    return sources.subList(0, Math.min(sources.size(), CACHE_SOURCE_COUNT));
  }

  private static void addAncestors(LongList tree, long nodeId, LongList ancestors) {
    int childCount = tree.size() <= MAX_CHAIN_LENGTH ? 1 : 2;
    for (int position = tree.indexOf(nodeId); position > 0; ) {
      position = (position - 1) / childCount;
      ancestors.add(tree.getLong(position));
    }
  }
}
