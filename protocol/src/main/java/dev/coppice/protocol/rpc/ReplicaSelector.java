package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.rpc.CacheRoutes.Route;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that receives a read: the less loaded of two random replicas with a credit.
 *
 * <p>In a large cluster most pairs of processes have no connection, and opening one costs a TLS
 * handshake and several round trips. So only connected replicas compete. Another connection is
 * opened in the background, at a bounded rate, when those are missing or loaded.
 */
public final class ReplicaSelector {
  /** A TLS handshake costs a replica as much as ten reads. */
  private static final int ANSWERS_PER_DIAL = 32;

  /**
   * All clients prefer one replica, whose passes over the cell they then share. That saves CPU,
   * which is worth up to this multiple of the wait elsewhere: nothing while the others are idle.
   */
  private static final double AFFINITY_WAIT_RATIO = 3;

  /**
   * A query that starts on a striped voter needs further nodes. That is worth it once the block
   * voters' mean wait exceeds the striped one's by this much.
   */
  private static final double STRIPED_VOTER_WAIT_MICROS = 2500;

  /**
   * After this many attempts, a round goes on with the voters alone. A cell can have hundreds of
   * caches, and those that are cut off from its voters tend to be so together.
   */
  public static final int MAX_CACHE_ATTEMPT_COUNT = 2;

  /** In a large cluster a client uses its first caches alone, while this many of them are idle. */
  private static final int USED_CACHE_COUNT = 2;

  /** Outlasts the first copy, and ends before a waiting query with the default timeout fails. */
  private static final long VOTER_PAUSE_NANOS = SECONDS.toNanos(4);

  /** During the pause, one query in this time tells the planner of the waiting ones. */
  private static final long DEMAND_REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);

  final CacheConnector cacheConnector;

  private final Rpc rpc;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final RandomGenerator random;
  private final CacheRoutes cacheRoutes;

  /** The connected replicas, and those with a credit, during one choice. */
  private final List<PeerState> connected = new ArrayList<>();

  private final List<PeerState> candidates = new ArrayList<>();
  private final List<PeerState> unconnected = new ArrayList<>();
  private final List<PeerState> avoided = new ArrayList<>();

  ReplicaSelector(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    random = rpc.getScheduler().getRandom();
    cacheRoutes = new CacheRoutes(rpc, map);
    cacheConnector = new CacheConnector(rpc, map, synchronizer, cacheRoutes);
  }

  /** Returns the rendezvous hash of a group and a node, on which all callers agree. */
  public static long computeRank(long groupId, PeerState peer) {
    return HashCommon.murmurHash3(HashCommon.mix(groupId) + peer.address.hashCode());
  }

  /**
   * Returns the share, from 0.3 to 1, of the gain of affinity that all callers ascribe to keeping a
   * group away from {@code peer}. As the shares differ, a loaded node loses its groups one by one.
   */
  public static double computeAffinityShare(long groupId, PeerState peer) {
    return 0.3 + 0.7 * (computeRank(groupId, peer) & 0xFF) / 0xFF;
  }

  /** Returns the node's state, or null if it is unknown or unresponsive. Pings a doubtful node. */
  public @Nullable PeerState findResponsivePeer(long nodeId, long nowNanos) {
    String address = map.getAddress(nodeId);
    PeerState peer = address == null ? null : rpc.getPeer(address);
    return peer != null && checkResponsive(peer, nowNanos) ? peer : null;
  }

  private boolean checkResponsive(PeerState peer, long nowNanos) {
    boolean isUnresponsive = peer.isUnresponsive(nowNanos);
    if (isUnresponsive
        || (peer.getUnansweredNanos(nowNanos) > HedgePolicy.MIN_DELAY_NANOS
            && peer.calls.isEmpty())) {
      rpc.pingPeer(peer);
    }
    return !isUnresponsive;
  }

  /** Returns whether a request to {@code peer} needs no handshake that is worth avoiding. */
  public boolean isConnected(PeerState peer, long nowNanos) {
    return peer.hasOpenConnection(nowNanos)
        || rpc.getDialedPeerCount() < PeerWatcher.FREE_CONNECTION_COUNT;
  }

  /** Connects to {@code peer} in the background, unless this process has just opened many. */
  public void connectToPeer(PeerState peer) {
    if (!peer.isAwaited()) {
      rpc.pingPeer(peer);
    }
  }

  /**
   * Returns a responsive replica that is not among {@code triedPeers}. It lacks a credit only if
   * all alternatives do, and a connection only if all do and {@code mayConnect}.
   */
  @Nullable PeerState chooseReplica(
      ReadQueue queue, List<PeerState> triedPeers, boolean mayConnect, long nowNanos) {
    connected.clear();
    candidates.clear();
    unconnected.clear();
    avoided.clear();
    Placement placement = map.getPlacement(queue.groupId);
    if (placement == null) {
      return null;
    }
    Route route = cacheRoutes.getRoute(placement);
    if (triedPeers.size() < MAX_CACHE_ATTEMPT_COUNT) {
      collectCaches(queue, route, triedPeers, nowNanos);
    }
    int connectedCacheCount = connected.size();
    int unconnectedCacheCount = unconnected.size();
    if (triedPeers.size() >= MAX_CACHE_ATTEMPT_COUNT
        || !hasConnectedCache(route, nowNanos)
        || !(route.hasIdleVoters() || areVotersPaused(queue, route, nowNanos))) {
      for (long nodeId : placement.voterNodeIds()) {
        collectPeer(queue, findResponsivePeer(nodeId, nowNanos), triedPeers, nowNanos);
      }
    }
    if (connected.isEmpty() && unconnected.isEmpty()) {
      avoided.forEach(peer -> classifyPeer(queue, peer, nowNanos));
    }
    boolean isHot = !route.readyPeers().isEmpty();
    if (!isHot) {
      preferBlockVoters(queue.groupId, nowNanos);
    }
    PeerState best = chooseCandidate(isHot ? 0 : queue.groupId, nowNanos);
    int answerCount = queue.takeAnswerCount();
    if (unconnected.isEmpty() || !mayConnect) {
      return best;
    }
    // The voters of a hot cell have no time for the handshakes of all clients.
    if (best == null) {
      return unconnectedCacheCount > 0 ? unconnected.getFirst() : chooseDialTarget(unconnected);
    }
    // Each further connection gains less. A count of answers would expire in all clients together.
    if ((unconnectedCacheCount > 0 || route.cacheCount() == 0)
        && (candidates.isEmpty() || best.isBusy(nowNanos) || lacksPreferredCache(route))
        && random.nextInt(ANSWERS_PER_DIAL * Math.max(1, connectedCacheCount)) < answerCount) {
      connectToPeer(isHot ? unconnected.getFirst() : chooseDialTarget(unconnected));
    }
    return best;
  }

  /**
   * Notes the state of the cell's caches for a new or refused read, and returns whether that read
   * should wait for this client's first cache.
   */
  boolean checkCaches(ReadQueue queue, long nowNanos) {
    Route route = cacheRoutes.getRoute(queue.groupId);
    if (route.isStarting()) {
      queue.recordStartingCaches(nowNanos);
    }
    boolean shouldWait =
        areVotersPaused(queue, route, nowNanos) && !hasConnectedCache(route, nowNanos);
    if (shouldWait) {
      cacheConnector.requireConnection(queue.groupId);
    }
    return shouldWait;
  }

  /**
   * Returns whether this client leaves overloaded voters alone, so that they have time for the
   * writes, and for the copies. They could answer few of the queries of a set that needs relays.
   */
  private static boolean areVotersPaused(ReadQueue queue, Route route, long nowNanos) {
    return route.hasRelays()
        && route.isStarting()
        && queue.hasWaiters()
        && nowNanos - queue.lastSendNanos < DEMAND_REPORT_INTERVAL_NANOS
        && queue.getCacheWaitNanos(nowNanos) < VOTER_PAUSE_NANOS;
  }

  private boolean lacksPreferredCache(Route route) {
    int index = route.readyPeers().indexOf(unconnected.getFirst());
    return index >= 0 && index < USED_CACHE_COUNT;
  }

  private boolean hasConnectedCache(Route route, long nowNanos) {
    for (PeerState peer : route.readyPeers()) {
      if (isConnected(peer, nowNanos) && !peer.isUnresponsive(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Collects the connected caches that are ready, and the next one to connect to. */
  private void collectCaches(
      ReadQueue queue, Route route, List<PeerState> triedPeers, long nowNanos) {
    int idleCount = 0;
    for (PeerState peer : route.readyPeers()) {
      // The handshakes of all clients would stall the first caches, and every copy behind them.
      boolean mayDial = unconnected.isEmpty() && !route.isStarting();
      if ((mayDial || isConnected(peer, nowNanos)) && checkResponsive(peer, nowNanos)) {
        int previousCount = candidates.size();
        collectPeer(queue, peer, triedPeers, nowNanos);
        idleCount += candidates.size() > previousCount && !peer.isBusy(nowNanos) ? 1 : 0;
      }
      // The oldest caches have the most connections, and would otherwise get the most queries.
      if (idleCount == USED_CACHE_COUNT
          && rpc.getDialedPeerCount() >= PeerWatcher.FREE_CONNECTION_COUNT) {
        return;
      }
    }
  }

  /**
   * Returns the caches of the cell that a coordinator on {@code localNodeId} may ask: a few ready
   * ones, and its own. The caller must not modify the array.
   */
  public long[] chooseCacheNodeIds(Placement placement, long localNodeId) {
    long[] readyNodeIds = cacheRoutes.getRoute(placement).readyNodeIds();
    int count = Math.min(readyNodeIds.length, CacheRoutes.MAX_PREFERRED_COUNT);
    if (!LongArrayList.wrap(map.getCacheNodeIds(placement.groupId())).contains(localNodeId)
        || placement.hasNode(localNodeId)
        || LongArrayList.wrap(readyNodeIds, count).contains(localNodeId)) {
      return count == readyNodeIds.length ? readyNodeIds : Arrays.copyOf(readyNodeIds, count);
    }
    long[] nodeIds = Arrays.copyOf(readyNodeIds, count + 1);
    nodeIds[count] = localNodeId;
    return nodeIds;
  }

  /** Returns the cell's striped voter, or null if it has none. */
  public @Nullable PeerState findStripedPeer(long label) {
    long nodeId = map.findStripedNodeId(label);
    String address = nodeId == 0 ? null : map.getAddress(nodeId);
    return address == null ? null : rpc.getPeer(address);
  }

  /** Removes the striped voter from the candidates, unless the others are loaded. */
  private void preferBlockVoters(long label, long nowNanos) {
    PeerState striped = findStripedPeer(label);
    if (striped == null) {
      return;
    }
    double maxMicros = striped.estimateSustainedWaitMicros(nowNanos) + STRIPED_VOTER_WAIT_MICROS;
    for (PeerState peer : candidates) {
      if (!peer.equals(striped) && peer.estimateSustainedWaitMicros(nowNanos) < maxMicros) {
        candidates.remove(striped);
        return;
      }
    }
  }

  /**
   * Connects to a replica of a group that has just shown, through a proxy, that it has time. The
   * voters of a cell with caches have none for the handshakes of all clients.
   */
  void dialReplica(ReadQueue queue, long nowNanos) {
    if (map.getCacheNodeIds(queue.groupId).length > 0) {
      return;
    }
    PeerState replica = chooseReplica(queue, List.of(), true, nowNanos);
    if (replica != null && !isConnected(replica, nowNanos)) {
      connectToPeer(replica);
    }
  }

  /** Returns the preferred replica among the usable ones, or null if the group needs them all. */
  @Nullable PeerState findAffinePeer(long groupId, long nowNanos) {
    Placement placement = map.getPlacement(groupId);
    if (placement == null || hasCaches(groupId)) {
      return null;
    }
    PeerState affine = null;
    long stripedNodeId = map.findStripedNodeId(groupId);
    for (long nodeId : placement.voterNodeIds()) {
      PeerState peer = findResponsivePeer(nodeId, nowNanos);
      if (peer != null
          && nodeId != stripedNodeId
          && peer.hasOpenConnection(nowNanos)
          && peer.avoidedShare == 0
          && (affine == null || computeRank(groupId, peer) > computeRank(groupId, affine))) {
        affine = peer;
      }
    }
    return affine;
  }

  /** Extends {@link PeerState#sheddingEndNanos} of the group's voters to {@code endNanos}. */
  void markShedding(long groupId, long endNanos) {
    Placement placement = map.getPlacement(groupId);
    if (placement == null) {
      return;
    }
    for (long nodeId : placement.voterNodeIds()) {
      String address = map.getAddress(nodeId);
      if (address != null) {
        PeerState peer = rpc.getPeer(address);
        peer.sheddingEndNanos = Math.max(peer.sheddingEndNanos, endNanos);
      }
    }
  }

  boolean areAllVotersShedding(long groupId, long nowNanos) {
    Placement placement = map.getPlacement(groupId);
    if (placement == null) {
      return false;
    }
    for (long nodeId : placement.voterNodeIds()) {
      String address = map.getAddress(nodeId);
      if (address != null) {
        PeerState peer = rpc.getPeer(address);
        if (nowNanos >= peer.sheddingEndNanos && !peer.isUnresponsive(nowNanos)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether the cell has so many ready caches that reads should avoid its voters. */
  public boolean hasIdleVoters(Placement placement) {
    return cacheRoutes.getRoute(placement).hasIdleVoters();
  }

  boolean hasCaches(long groupId) {
    return !cacheRoutes.getRoute(groupId).readyPeers().isEmpty();
  }

  boolean isReadyCache(long groupId, PeerState peer) {
    return cacheRoutes.getRoute(groupId).readyPeers().contains(peer);
  }

  /** Returns whether {@code peer} has a replica that the reads of {@code queue} should use. */
  boolean isReadFrom(ReadQueue queue, PeerState peer, long nowNanos) {
    Placement placement = map.getPlacement(queue.groupId);
    if (placement == null) {
      return false;
    }
    Route route = cacheRoutes.getRoute(placement);
    return route.readyPeers().contains(peer)
        || (containsPeer(placement.voterNodeIds(), peer)
            && !areVotersPaused(queue, route, nowNanos)
            && !(route.hasIdleVoters() && hasConnectedCache(route, nowNanos)));
  }

  private boolean containsPeer(long[] nodeIds, PeerState peer) {
    for (long nodeId : nodeIds) {
      if (peer.address.equals(map.getAddress(nodeId))) {
        return true;
      }
    }
    return false;
  }

  /** Lets {@code queue} wait for {@code peer} and the other replicas of the last choice. */
  void awaitCredit(ReadQueue queue, PeerState peer, long nowNanos) {
    for (PeerState awaited : connected.isEmpty() ? List.of(peer) : List.copyOf(connected)) {
      if (queue.getWindow(awaited).waitingQueues.add(queue)) {
        queue.useCredits(awaited, nowNanos);
      }
    }
  }

  private void collectPeer(
      ReadQueue queue, @Nullable PeerState peer, List<PeerState> triedPeers, long nowNanos) {
    if (peer == null || triedPeers.contains(peer)) {
      return;
    }
    if (rpc.shouldAvoid(peer)) {
      avoided.add(peer);
    } else {
      classifyPeer(queue, peer, nowNanos);
    }
  }

  private void classifyPeer(ReadQueue queue, PeerState peer, long nowNanos) {
    if (!isConnected(peer, nowNanos)) {
      unconnected.add(peer);
      return;
    }
    connected.add(peer);
    if (queue.getWindow(peer).hasCredit(nowNanos)) {
      candidates.add(peer);
    }
  }

  /** {@code affinityGroupId} is 0 for a group whose load needs all of its replicas. */
  private @Nullable PeerState chooseCandidate(long affinityGroupId, long nowNanos) {
    int count = candidates.size();
    if (count < 2) {
      return count == 1 ? candidates.getFirst() : connected.isEmpty() ? null : connected.getFirst();
    }
    int firstIndex = random.nextInt(count);
    PeerState first = candidates.get(firstIndex);
    PeerState second = candidates.get((firstIndex + random.nextInt(1, count)) % count);
    double firstMicros = first.estimateWaitMicros(nowNanos);
    double secondMicros = second.estimateWaitMicros(nowNanos);
    (firstMicros <= secondMicros ? second : first).discountLoad(nowNanos);
    PeerState best = firstMicros <= secondMicros ? first : second;
    if (affinityGroupId == 0) {
      return best;
    }
    PeerState affine = best;
    for (PeerState peer : candidates) {
      if (computeRank(affinityGroupId, peer) > computeRank(affinityGroupId, affine)) {
        affine = peer;
      }
    }
    // Without a recent load, many callers would overload that peer before any of them noticed.
    return affine.hasRecentLoad(nowNanos)
        ? chooseByAffinity(affinityGroupId, affine, nowNanos)
        : best;
  }

  private PeerState chooseByAffinity(long groupId, PeerState affine, long nowNanos) {
    PeerState best = affine;
    double bestMicros = affine.estimateSustainedWaitMicros(nowNanos);
    for (PeerState peer : candidates) {
      double waitMicros = peer.estimateSustainedWaitMicros(nowNanos);
      double gainMicros =
          Math.min(AFFINITY_WAIT_RATIO * waitMicros, HedgePolicy.MIN_DELAY_NANOS / 2e3);
      double costMicros = waitMicros + computeAffinityShare(groupId, peer) * gainMicros;
      if (costMicros < bestMicros) {
        best = peer;
        bestMicros = costMicros;
      }
    }
    return best;
  }

  /** Returns a peer that is being connected to if there is one, and otherwise a random one. */
  private PeerState chooseDialTarget(List<PeerState> peers) {
    for (PeerState peer : peers) {
      if (peer.isAwaited()) {
        return peer;
      }
    }
    return peers.get(random.nextInt(peers.size()));
  }

  /** Returns any node that is not among {@code triedPeers}. */
  @Nullable PeerState chooseRandomNode(List<PeerState> triedPeers) {
    PeerState peer = rpc.getPeer(synchronizer.chooseAnyAddress());
    return triedPeers.contains(peer) ? null : peer;
  }

  /**
   * Chooses among the connected peers by rendezvous hashing. Clients then tend to share the proxies
   * of a group, which therefore have connections to its replicas.
   */
  @Nullable PeerState chooseProxy(ReadQueue queue, List<PeerState> triedPeers, long nowNanos) {
    long groupId = queue.groupId;
    PeerState best = null;
    for (PeerState peer : rpc.getConnectedPeers()) {
      if ((best == null || computeRank(groupId, peer) > computeRank(groupId, best))
          && peer.hasOpenConnection(nowNanos)
          && queue.getWindow(peer).hasCredit(nowNanos)
          && peer.getUnansweredNanos(nowNanos) < HedgePolicy.MIN_DELAY_NANOS
          && !triedPeers.contains(peer)
          && !rpc.shouldAvoid(peer)) {
        best = peer;
      }
    }
    return best;
  }
}
