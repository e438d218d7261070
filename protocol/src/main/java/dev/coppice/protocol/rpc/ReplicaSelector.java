package dev.coppice.protocol.rpc;

import static dev.coppice.protocol.rpc.ReplicaCandidates.computeRank;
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
  private static final long CONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(40);
  private static final int CONNECT_BURST_COUNT = 8;

  /** What a node reports at half of its capacity. Below it, more replicas would not help. */
  private static final double LIGHT_LOAD_MICROS = 300;

  /** A local replica saves two messages, which is worth this much more load. */
  private static final double LOCAL_LOAD_RATIO = 1.3;

  private static final double LOCAL_ALLOWANCE_MICROS = 150;

  /**
   * A caller uses a random subset of a group with read replicas: about this many, and one more per
   * {@link #READ_RATE_PER_CONNECTION}. Otherwise every new replica would owe every client a
   * handshake.
   */
  private static final double MIN_SUBSET_SIZE = 3;

  private static final double READ_RATE_PER_CONNECTION = 50;

  /** With this many read replicas, the voters have no time for the handshakes of new callers. */
  private static final int VOTERS_UNDIALED_LEARNER_COUNT = 6;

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
  private final long subsetSalt;
  private long nextConnectNanos;

  ReplicaSelector(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    random = rpc.getScheduler().getRandom();
    subsetSalt = random.nextLong();
  }

  /** Returns a replica of the group, or a proxy for one, that is not among {@code triedPeers}. */
  @Nullable PeerState choosePeer(
      long groupId,
      GroupTraffic traffic,
      ReplicaPreference preference,
      List<PeerState> triedPeers,
      long nowNanos) {
    Placement placement = map.getPlacement(groupId);
    if (placement == null) {
      return null;
    }
    ReplicaCandidates candidates = collectCandidates(placement, traffic, triedPeers, nowNanos);
    if (candidates.isGroupSilent()) {
      traffic.recordSilence(nowNanos);
    }
    if (candidates.local != null && preference == ReplicaPreference.LOCAL) {
      return candidates.local;
    }
    PeerState best = candidates.chooseRemote();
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
    // A group with read replicas has more load than one node can take, as a replica or a proxy.
    boolean isHot = placement.learnerNodeIds().length > 0;
    if (preference != ReplicaPreference.LEAST_LOADED
        && !isHot
        && candidates.affine != null
        && isWithinAffinityLoad(candidates.affine, waitMicros, nowNanos)) {
      best = candidates.affine;
    }
    PeerState unconnected = candidates.unconnected;
    if (unconnected == null) {
      return best == null ? candidates.spare : best;
    }
    if (best == null && preference.allowsProxy() && !isHot) {
      best = chooseProxy(groupId, triedPeers, nowNanos);
    }
    if (best == null) {
      return unconnected;
    }
    // Hedges open no connections: at the start of a hotspot, all clients would do so at once.
    boolean isAdditional = candidates.hasConnectedSubset() || candidates.local != null;
    boolean isConnectionDue =
        isAdditional
            ? waitMicros > LIGHT_LOAD_MICROS && traffic.hasEarnedConnection()
            : triedPeers.isEmpty()
                && (isHot || !traffic.isSilent(nowNanos) || traffic.hasRecentAnswers());
    if (isConnectionDue) {
      connectInBackground(unconnected, traffic, nowNanos);
    }
    return best;
  }

  private ReplicaCandidates collectCandidates(
      Placement placement, GroupTraffic traffic, List<PeerState> triedPeers, long nowNanos) {
    var candidates = new ReplicaCandidates(rpc, placement.groupId(), triedPeers, nowNanos);
    int learnerCount = placement.learnerNodeIds().length;
    boolean areVotersIdle = learnerCount >= VOTERS_IDLE_LEARNER_COUNT;
    double subsetShare =
        (MIN_SUBSET_SIZE + traffic.getReadRate() / READ_RATE_PER_CONNECTION)
            / (learnerCount + (areVotersIdle ? 0 : placement.voterNodeIds().length));
    for (long nodeId : placement.learnerNodeIds()) {
      PeerState peer = findPeer(nodeId);
      if (peer != null) {
        candidates.offer(peer, isInSubset(nodeId, subsetShare));
      }
    }
    for (long nodeId : placement.voterNodeIds()) {
      PeerState peer = findPeer(nodeId);
      if (peer != null) {
        candidates.offer(
            peer,
            learnerCount < VOTERS_UNDIALED_LEARNER_COUNT
                || (!areVotersIdle && peer.isConnected && isInSubset(nodeId, subsetShare)));
      }
    }
    return candidates;
  }

  private @Nullable PeerState findPeer(long nodeId) {
    String address = map.getAddress(nodeId);
    return address == null ? null : rpc.getPeer(address);
  }

  private boolean isInSubset(long nodeId, double subsetShare) {
    return (HashCommon.murmurHash3(nodeId + subsetSalt) >>> 11) * 0x1p-53 < subsetShare;
  }

  /** Without a recent load, many callers would overload the peer before any of them noticed. */
  private boolean isWithinAffinityLoad(PeerState peer, double otherWaitMicros, long nowNanos) {
    double maxWaitMicros = AFFINITY_LOAD_RATIO * otherWaitMicros;
    return rpc.isLocal(peer.address)
        ? rpc.getLocalLoad() < maxWaitMicros
        : peer.hasRecentLoad(nowNanos) && peer.estimateWaitMicros(nowNanos) < maxWaitMicros;
  }

  /** Returns any node that is not among {@code triedPeers}, for a group without usable replicas. */
  @Nullable PeerState chooseAnyNode(
      long groupId, GroupTraffic traffic, List<PeerState> triedPeers, long nowNanos) {
    // A few shared proxies can take the probes of a congested group, but not all of its queries.
    boolean isProbe = traffic.isSilent(nowNanos) && traffic.hasToken(nowNanos);
    PeerState proxy = chooseProxy(isProbe ? groupId : random.nextLong(), triedPeers, nowNanos);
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
          && peer.getSilenceNanos(nowNanos) < ReplicaCandidates.PING_SILENCE_NANOS
          && !triedPeers.contains(peer)) {
        best = peer;
      }
    }
    return best;
  }

  private void connectInBackground(PeerState peer, GroupTraffic traffic, long nowNanos) {
    if (!peer.isAwaited() && nowNanos >= nextConnectNanos) {
      nextConnectNanos =
          Math.max(nextConnectNanos, nowNanos - CONNECT_BURST_COUNT * CONNECT_INTERVAL_NANOS)
              + CONNECT_INTERVAL_NANOS;
      traffic.recordConnection();
      rpc.ping(peer);
    }
  }
}
