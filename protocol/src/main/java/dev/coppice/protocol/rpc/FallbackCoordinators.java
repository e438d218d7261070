package dev.coppice.protocol.rpc;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds coordinators for a search that others have failed. In a partial partition, the only node
 * that reaches all of its cells may hold no replica of the home cell.
 */
final class FallbackCoordinators {
  private final ClusterMap map;
  private final ReplicaSelector selector;

  /** A node that answered a search which several others had failed, until it fails one. */
  private @Nullable PeerState preferredPeer;

  FallbackCoordinators(ClusterMap map, ReplicaSelector selector) {
    this.map = map;
    this.selector = selector;
  }

  /** A single failure is that of one isolated node, whose searches any replica can take. */
  void recordAnswer(PeerState peer, int unavailableCount) {
    if (unavailableCount > 1 && preferredPeer == null) {
      preferredPeer = peer;
    }
  }

  void recordFailure(PeerState peer) {
    if (peer.equals(preferredPeer)) {
      preferredPeer = null;
    }
  }

  /** Returns {@link #preferredPeer} if it is responsive and not among {@code triedPeers}. */
  @Nullable PeerState findPreferredPeer(List<PeerState> triedPeers, long nowNanos) {
    return preferredPeer == null
            || triedPeers.contains(preferredPeer)
            || preferredPeer.isUnresponsive(nowNanos)
        ? null
        : preferredPeer;
  }

  /** Returns a responsive node that is not among {@code triedPeers}. */
  @Nullable PeerState findUntriedPeer(List<PeerState> triedPeers, long nowNanos) {
    for (NodeRecord node : map.getNodes()) {
      if (node.state() != NodeState.REPLACED) {
        PeerState peer = selector.findResponsivePeer(node.nodeId(), nowNanos);
        if (peer != null && !triedPeers.contains(peer)) {
          return peer;
        }
      }
    }
    return null;
  }
}
