package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.rpc.CacheRoutes.Route;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Connects a client to its first cache of a cell in the background, while that still copies the
 * cell, and asks it when it is ready.
 *
 * <p>All clients learn of a cache set together, and their handshakes would stall a small one. So
 * each reply from the cell starts a handshake with a probability in proportion to the set's size.
 * That bounds a cache's handshakes, whatever the number of clients and the speed of the nodes.
 */
final class CacheConnector {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(50);

  /** At this ratio to the replies of saturated voters, handshakes take half of a cache's core. */
  private static final int REPLIES_PER_DIAL = 32;

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final CacheRoutes routes;

  /** The replies since the last step, for each cell whose next step is scheduled. */
  private final Long2IntMap replyCountsByLabel = new Long2IntOpenHashMap();

  CacheConnector(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer, CacheRoutes routes) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    this.routes = routes;
    scheduler = rpc.getScheduler();
  }

  /** A {@code copiesVersion} above that of the map starts a sync, which the next step awaits. */
  void recordReply(long label, long copiesVersion, long nowNanos) {
    Route route = routes.getRoute(label);
    PeerState first = findFirstCache(route, nowNanos);
    if (copiesVersion > map.getCopiesVersion(label)
        || (first != null
            && !(first.hasOpenConnection(nowNanos) && route.readyPeers().contains(first)))) {
      scheduleStep(label, 1);
    }
  }

  /** Connects without a reply, for reads that wait for nothing else. */
  void requireConnection(long label) {
    scheduleStep(label, REPLIES_PER_DIAL);
  }

  /** Returns the address of the first cache, which hears of changes to its set early; or null. */
  @Nullable String findMapSource(long label, long nowNanos) {
    PeerState first = findFirstCache(routes.getRoute(label), nowNanos);
    return first != null && first.hasOpenConnection(nowNanos) ? first.address : null;
  }

  private static @Nullable PeerState findFirstCache(Route route, long nowNanos) {
    for (PeerState peer : route.preferredPeers()) {
      if (!peer.isUnresponsive(nowNanos)) {
        return peer;
      }
    }
    return null;
  }

  private void scheduleStep(long label, int replyCount) {
    if (!replyCountsByLabel.containsKey(label)) {
      scheduler.schedule(STEP_NANOS, () -> runStep(label));
    }
    replyCountsByLabel.mergeInt(label, replyCount, Integer::sum);
  }

  private void runStep(long label) {
    int replyCount = replyCountsByLabel.remove(label);
    long nowNanos = scheduler.nanoTime();
    Route route = routes.getRoute(label);
    PeerState first = findFirstCache(route, nowNanos);
    if (first == null) {
      return;
    }
    if (first.hasOpenConnection(nowNanos)) {
      if (!route.readyPeers().contains(first)) {
        synchronizer.refresh(first.address);
        scheduleStep(label, 0);
      }
    } else if (first.isAwaited()) {
      scheduleStep(label, 0);
    } else if (scheduler.getRandom().nextInt(REPLIES_PER_DIAL) < replyCount * route.cacheCount()) {
      rpc.pingPeer(first);
      scheduleStep(label, 0);
    }
  }
}
