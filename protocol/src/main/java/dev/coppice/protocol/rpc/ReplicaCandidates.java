package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reservoir samples of the usable replicas of one group, for one attempt of a read. */
final class ReplicaCandidates {
  /** A process that has dialed fewer peers than this treats every peer as connected. */
  private static final int FREE_CONNECTION_COUNT = 32;

  /** A peer that has been silent for this long, with no call left to end that, is pinged. */
  static final long PING_SILENCE_NANOS = MILLISECONDS.toNanos(10);

  /** A replica that has not answered for this long has a deep queue or has stopped. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(100);

  private final Rpc rpc;
  private final RandomGenerator random;
  private final long groupId;
  private final List<PeerState> triedPeers;
  private final long nowNanos;

  /** The connected replica with the highest rank. */
  @Nullable PeerState affine;

  @Nullable PeerState local;

  /** A replica that is being connected to if there is one, and otherwise a random one. */
  @Nullable PeerState unconnected;

  /** A random replica outside the caller's subset, a connected one if there is one. */
  @Nullable PeerState spare;

  private @Nullable PeerState first;
  private @Nullable PeerState second;
  private int connectedCount;
  private int unconnectedCount;
  private int connectedSpareCount;
  private int silentCount;
  private int responsiveCount;

  ReplicaCandidates(Rpc rpc, long groupId, List<PeerState> triedPeers, long nowNanos) {
    this.rpc = rpc;
    this.groupId = groupId;
    this.triedPeers = triedPeers;
    this.nowNanos = nowNanos;
    random = rpc.getScheduler().getRandom();
  }

  /** Returns the rendezvous hash, on which all callers agree. */
  static long computeRank(long groupId, PeerState peer) {
    return HashCommon.murmurHash3(HashCommon.mix(groupId) + peer.address.hashCode());
  }

  void offer(PeerState peer, boolean isInSubset) {
    if (!peer.isDisconnected && peer.getSilenceNanos(nowNanos) > SILENCE_NANOS) {
      silentCount++;
    } else if (peer.isConnected) {
      responsiveCount++;
    }
    if (triedPeers.contains(peer)) {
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
    if (!isInSubset) {
      offerSpare(peer);
    } else if (peer.hasOpenConnection(nowNanos)
        || rpc.getDialedPeerCount() < FREE_CONNECTION_COUNT) {
      offerConnected(peer);
    } else {
      offerUnconnected(peer);
    }
  }

  /** Returns whether the silent replicas are over two thirds of those that the caller uses. */
  boolean isGroupSilent() {
    return silentCount > 2 * responsiveCount;
  }

  boolean hasConnectedSubset() {
    return first != null;
  }

  /** Returns the less loaded of two connected replicas of the subset, or a far better spare. */
  @Nullable PeerState chooseRemote() {
    PeerState best = first;
    if (first != null && second != null) {
      double difference = first.estimateWaitMicros(nowNanos) - second.estimateWaitMicros(nowNanos);
      boolean isSecondBetter = difference > 0 || (difference == 0 && random.nextBoolean());
      (isSecondBetter ? first : second).discountLoad(nowNanos);
      best = isSecondBetter ? second : first;
    }
    if (spare == null || connectedSpareCount == 0) {
      return best;
    }
    double maxWaitMicros = spare.estimateWaitMicros(nowNanos) + PeerState.SHORT_QUEUE_MICROS;
    return best != null && best.estimateWaitMicros(nowNanos) <= maxWaitMicros ? best : spare;
  }

  private void offerConnected(PeerState peer) {
    int slot = connectedCount < 2 ? connectedCount : random.nextInt(connectedCount + 1);
    connectedCount++;
    offerAffine(peer);
    first = slot == 0 ? peer : first;
    second = slot == 1 ? peer : second;
  }

  private void offerUnconnected(PeerState peer) {
    if (unconnected == null || !unconnected.isAwaited()) {
      unconnectedCount++;
      if (peer.isAwaited() || random.nextInt(unconnectedCount) == 0) {
        unconnected = peer;
      }
    }
  }

  private void offerSpare(PeerState peer) {
    if (peer.hasOpenConnection(nowNanos)
        ? random.nextInt(++connectedSpareCount) == 0
        : spare == null) {
      spare = peer;
    }
  }

  private void offerAffine(PeerState peer) {
    if (affine == null || computeRank(groupId, peer) > computeRank(groupId, affine)) {
      affine = peer;
    }
  }
}
