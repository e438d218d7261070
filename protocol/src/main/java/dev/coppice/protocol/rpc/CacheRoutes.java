package dev.coppice.protocol.rpc;

import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The caches of each cell, in the order in which one process uses them. The order is a hash of the
 * process and the node. So callers spread evenly, each needs few connections, and those outlast a
 * change of the set or a split.
 */
final class CacheRoutes {
  /** The most caches that a caller uses before its load requires more. */
  static final int MAX_PREFERRED_COUNT = 4;

  /**
   * @param cacheCount includes the caches that still copy the cell, but no relays
   * @param preferredPeers the first of all caches, including those that still copy the cell
   * @param readyNodeIds the nodes of {@code readyPeers}
   */
  record Route(
      int cacheCount,
      boolean hasRelays,
      List<PeerState> preferredPeers,
      List<PeerState> readyPeers,
      long[] readyNodeIds) {
    static final Route EMPTY = new Route(0, false, List.of(), List.of(), new long[0]);

    /** Returns whether most caches still copy the cell, through the few that are ready. */
    boolean isStarting() {
      return 2 * readyPeers.size() < cacheCount;
    }

    boolean hasIdleVoters() {
      return readyPeers.size() >= CacheSet.MIN_COUNT_FOR_IDLE_VOTERS;
    }
  }

  private final Rpc rpc;
  private final ClusterMap map;
  private final Long2ObjectMap<Route> routesByLabel = new Long2ObjectOpenHashMap<>();
  private @Nullable Long salt;
  private long mergeCount;

  CacheRoutes(Rpc rpc, ClusterMap map) {
    this.rpc = rpc;
    this.map = map;
  }

  Route getRoute(long label) {
    Placement placement = map.getPlacement(label);
    return placement == null ? Route.EMPTY : getRoute(placement);
  }

  Route getRoute(Placement placement) {
    CacheSet cacheSet = map.getCacheSet(placement.groupId());
    long[] allNodeIds = cacheSet != null ? cacheSet.nodeIds() : Route.EMPTY.readyNodeIds();
    if (allNodeIds.length == 0) {
      return Route.EMPTY;
    }
    if (mergeCount != map.getMergeCount()) {
      mergeCount = map.getMergeCount();
      routesByLabel.clear();
    }
    Route route = routesByLabel.get(placement.groupId());
    if (route == null) {
      long[] nodeIds = cacheSet == null ? allNodeIds : cacheSet.excludeRelays(allNodeIds);
      long[] readyNodeIds =
          sortNodeIds(cacheSet == null ? nodeIds : cacheSet.excludeRelays(cacheSet.readyNodeIds()));
      route =
          new Route(
              nodeIds.length,
              allNodeIds.length > nodeIds.length,
              getPeers(sortNodeIds(nodeIds), MAX_PREFERRED_COUNT),
              getPeers(readyNodeIds, readyNodeIds.length),
              readyNodeIds);
      routesByLabel.put(placement.groupId(), route);
    }
    return route;
  }

  private long[] sortNodeIds(long[] nodeIds) {
    if (salt == null) {
      salt = rpc.getScheduler().getRandom().nextLong();
    }
    long processSalt = salt;
    return Arrays.stream(nodeIds)
        .filter(nodeId -> map.getAddress(nodeId) != null)
        .boxed()
        .sorted(Comparator.comparingLong(nodeId -> HashCommon.murmurHash3(nodeId ^ processSalt)))
        .mapToLong(Long::longValue)
        .toArray();
  }

  private List<PeerState> getPeers(long[] nodeIds, int maxCount) {
    var peers = new ArrayList<PeerState>();
    for (long nodeId : nodeIds) {
      String address = map.getAddress(nodeId);
      if (address != null && peers.size() < maxCount) {
        peers.add(rpc.getPeer(address));
      }
    }
    return peers;
  }
}
