package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that receives a read: the less loaded of two random replicas.
 *
 * <p>In a large cluster most pairs of processes have no connection, and opening one costs a TLS
 * handshake and several round trips. So only connected replicas compete. Another connection is
 * opened in the background, at a bounded rate, when those are missing or loaded.
 */
final class ReplicaSelector {
  /** A process that has dialed fewer peers than this treats every peer as connected. */
  static final int FREE_CONNECTION_COUNT = 32;

  private static final long CONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(40);
  private static final int CONNECT_BURST_COUNT = 8;

  /** What a node reports at half of its capacity. Below it, more replicas would not help. */
  private static final double LIGHT_LOAD_MICROS = 300;

  /** A peer that has been silent for this long, with no call left to end that, is pinged. */
  private static final long PING_SILENCE_NANOS = MILLISECONDS.toNanos(10);

  /** A local replica saves two messages, which is worth this much more load. */
  private static final double LOCAL_LOAD_RATIO = 1.3;

  private static final double LOCAL_ALLOWANCE_MICROS = 150;

  /** With this many read replicas, the leader needs its CPU to send them the log and leases. */
  private static final int VOTERS_IDLE_LEARNER_COUNT = 16;

  /**
   * How much more load cache affinity is worth. The value 0 turns it off, which is only for
   * measurements (journal/query-batching.md).
   */
  private static final double AFFINITY_LOAD_RATIO =
      Double.parseDouble(System.getProperty("coppice.affinityLoadRatio", "1.5"));

  private final Rpc rpc;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final RandomGenerator random;
  private long nextConnectNanos;

  ReplicaSelector(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    random = rpc.getScheduler().getRandom();
  }

  /** Returns a replica of the group, or a proxy for one, that is not among {@code triedPeers}. */
  @Nullable PeerState choosePeer(
      long groupId, ReplicaPreference preference, List<PeerState> triedPeers, long nowNanos) {
    Placement placement = map.getPlacement(groupId);
    if (placement == null) {
      return null;
    }
    var candidates = new Candidates(groupId);
    for (long nodeId : placement.learnerNodeIds()) {
      candidates.offer(nodeId, triedPeers, nowNanos);
    }
    if (placement.learnerNodeIds().length < VOTERS_IDLE_LEARNER_COUNT
        || (candidates.local == null
            && candidates.first == null
            && candidates.unconnected == null)) {
      for (long nodeId : placement.voterNodeIds()) {
        candidates.offer(nodeId, triedPeers, nowNanos);
      }
    }
    if (candidates.local != null && preference == ReplicaPreference.LOCAL) {
      return candidates.local;
    }
    PeerState best = candidates.chooseRemote(nowNanos);
    double waitMicros = best == null ? Double.POSITIVE_INFINITY : best.estimateWaitMicros(nowNanos);
    if (candidates.local != null) {
      int localLoad = rpc.getLocalLoad();
      if (localLoad <= LOCAL_LOAD_RATIO * waitMicros + LOCAL_ALLOWANCE_MICROS) {
        if (best != null) {
          best.discountLoad(nowNanos);
        }
        best = candidates.local;
        waitMicros = localLoad;
      }
    }
    // A group with read replicas has more load than one node can take.
    if (preference != ReplicaPreference.LEAST_LOADED
        && placement.learnerNodeIds().length == 0
        && candidates.affine != null
        && isWithinAffinityLoad(candidates.affine, waitMicros, nowNanos)) {
      best = candidates.affine;
    }
    PeerState unconnected = candidates.unconnected;
    if (unconnected == null || waitMicros <= LIGHT_LOAD_MICROS) {
      return best;
    }
    // The queries of a cell with read replicas would overload a proxy that the clients share.
    if (best == null
        && preference == ReplicaPreference.ANY_NODE
        && placement.learnerNodeIds().length == 0) {
      best = chooseProxy(groupId, triedPeers, nowNanos);
    }
    if (best == null) {
      return unconnected;
    }
    connectInBackground(unconnected, nowNanos);
    return best;
  }

  /** Without a recent load, many callers would overload the peer before any of them noticed. */
  private boolean isWithinAffinityLoad(PeerState peer, double otherWaitMicros, long nowNanos) {
    double maxWaitMicros = AFFINITY_LOAD_RATIO * otherWaitMicros;
    return rpc.isLocal(peer.address)
        ? rpc.getLocalLoad() < maxWaitMicros
        : peer.hasRecentLoad(nowNanos) && peer.estimateWaitMicros(nowNanos) < maxWaitMicros;
  }

  /** Returns any node that is not among {@code triedPeers}, for a group without usable replicas. */
  @Nullable PeerState chooseAnyNode(List<PeerState> triedPeers, long nowNanos) {
    // A group that is too busy to answer must not send the queries of all clients to one proxy.
    PeerState proxy = chooseProxy(random.nextLong(), triedPeers, nowNanos);
    return proxy == null ? chooseRandomNode(triedPeers) : proxy;
  }

  @Nullable PeerState chooseRandomNode(List<PeerState> triedPeers) {
    PeerState peer = rpc.getPeer(synchronizer.chooseAnyAddress());
    return triedPeers.contains(peer) ? null : peer;
  }

  /**
   * Chooses among the connected peers by rendezvous hashing. Clients then tend to share the proxies
   * of a group, which therefore have connections to its replicas.
   */
  private @Nullable PeerState chooseProxy(long groupId, List<PeerState> triedPeers, long nowNanos) {
    PeerState best = null;
    for (PeerState peer : rpc.getConnectedPeers()) {
      if ((best == null || computeRank(groupId, peer) > computeRank(groupId, best))
          && peer.hasOpenConnection(nowNanos)
          && peer.getSilenceNanos(nowNanos) < PING_SILENCE_NANOS
          && !triedPeers.contains(peer)) {
        best = peer;
      }
    }
    return best;
  }

  private static long computeRank(long groupId, PeerState peer) {
    return HashCommon.murmurHash3(HashCommon.mix(groupId) + peer.address.hashCode());
  }

  private void connectInBackground(PeerState peer, long nowNanos) {
    if (!peer.isAwaited() && nowNanos >= nextConnectNanos) {
      nextConnectNanos =
          Math.max(nextConnectNanos, nowNanos - CONNECT_BURST_COUNT * CONNECT_INTERVAL_NANOS)
              + CONNECT_INTERVAL_NANOS;
      rpc.ping(peer);
    }
  }

  /** Reservoir samples of the usable replicas of one group. */
  private final class Candidates {
    final long groupId;

    /** The connected replica with the highest rank. */
    @Nullable PeerState affine;

    @Nullable PeerState local;
    @Nullable PeerState first;
    @Nullable PeerState second;
    int connectedCount;

    /** A replica that is being connected to if there is one, and otherwise a random one. */
    @Nullable PeerState unconnected;

    int unconnectedCount;

    Candidates(long groupId) {
      this.groupId = groupId;
    }

    void offer(long nodeId, List<PeerState> triedPeers, long nowNanos) {
      String address = map.getAddress(nodeId);
      PeerState peer = address == null ? null : rpc.getPeer(address);
      if (peer == null || triedPeers.contains(peer)) {
        return;
      }
      if (rpc.isLocal(peer.address)) {
        local = peer;
        offerAffine(peer);
        return;
      }
      if (peer.isUnresponsive(nowNanos)) {
        rpc.ping(peer);
        return;
      }
      if (peer.calls.isEmpty() && peer.getSilenceNanos(nowNanos) > PING_SILENCE_NANOS) {
        rpc.ping(peer);
      }
      if (peer.hasOpenConnection(nowNanos) || rpc.getDialedPeerCount() < FREE_CONNECTION_COUNT) {
        int slot = connectedCount < 2 ? connectedCount : random.nextInt(connectedCount + 1);
        connectedCount++;
        offerAffine(peer);
        first = slot == 0 ? peer : first;
        second = slot == 1 ? peer : second;
      } else if (unconnected == null || !unconnected.isAwaited()) {
        unconnectedCount++;
        if (peer.isAwaited() || random.nextInt(unconnectedCount) == 0) {
          unconnected = peer;
        }
      }
    }

    private void offerAffine(PeerState peer) {
      if (affine == null || computeRank(groupId, peer) > computeRank(groupId, affine)) {
        affine = peer;
      }
    }

    @Nullable PeerState chooseRemote(long nowNanos) {
      if (first == null || second == null) {
        return first;
      }
      double difference = first.estimateWaitMicros(nowNanos) - second.estimateWaitMicros(nowNanos);
      boolean isSecondBetter = difference > 0 || (difference == 0 && random.nextBoolean());
      (isSecondBetter ? first : second).discountLoad(nowNanos);
      return isSecondBetter ? second : first;
    }
  }
}
