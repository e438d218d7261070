package dev.coppice.protocol.rpc;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each attempt of one read: a replica, a proxy or a random node. */
final class ReadRouter {
  sealed interface Choice {}

  /** A node at which the client has a credit. */
  record Destination(PeerState peer, boolean isProxy) implements Choice {}

  enum NoDestination implements Choice {
    AWAIT_CREDIT,
    /** The current round of attempts has no further node. */
    ROUND_ENDED
  }

  private final ReplicaSelector selector;
  private final FallbackCoordinators fallbacks;
  private final ReadQueue queue;
  private final ReadTarget target;
  private final ReplicaCall call;

  /** The peers of the current round of attempts. */
  private final List<PeerState> triedPeers = new ArrayList<>(2);

  ReadRouter(
      ReplicaSelector selector,
      FallbackCoordinators fallbacks,
      ReadQueue queue,
      ReadTarget target,
      ReplicaCall call) {
    this.selector = selector;
    this.fallbacks = fallbacks;
    this.queue = queue;
    this.target = target;
    this.call = call;
  }

  /** Returns the router of the same read and round in {@code newQueue}. */
  ReadRouter continueInQueue(ReadQueue newQueue) {
    var continued = new ReadRouter(selector, fallbacks, newQueue, target, call);
    continued.triedPeers.addAll(triedPeers);
    return continued;
  }

  void recordAttempt(PeerState peer) {
    triedPeers.add(peer);
  }

  void startRound() {
    triedPeers.clear();
  }

  /** Returns whether this round has tried {@code peer}, but not all other responsive replicas. */
  boolean hasUntriedReplicaInsteadOf(PeerState peer, long nowNanos) {
    return triedPeers.contains(peer)
        && selector.chooseReplica(queue, triedPeers, true, nowNanos) != null;
  }

  /** Returns whether this round has a further node that could coordinate the read. */
  boolean hasUntriedCoordinator(long nowNanos) {
    return (target == ReadTarget.REPLICA_OR_PROXY || target == ReadTarget.REPLICA_OR_PARTIAL_RESULT)
        && fallbacks.findUntriedPeer(triedPeers, nowNanos) != null;
  }

  Choice chooseNode(boolean wasRefused, int unavailableCount, long nowNanos) {
    if (target == ReadTarget.RANDOM_NODE) {
      // Its nodes are not the queue's, so it cannot wait there.
      Destination node = checkCredit(selector.chooseRandomNode(triedPeers), false, nowNanos);
      return node == null ? NoDestination.ROUND_ENDED : node;
    }
    boolean allowsProxy = target != ReadTarget.REPLICA;
    boolean allowsFallback = allowsProxy && unavailableCount > 0 && !wasRefused;
    if (allowsFallback) {
      Destination preferred =
          checkCredit(fallbacks.findPreferredPeer(triedPeers, nowNanos), true, nowNanos);
      if (preferred != null && hasProxyCredit(nowNanos)) {
        return preferred;
      }
    }
    if ((triedPeers.isEmpty() || wasRefused) && selector.checkCaches(queue, nowNanos)) {
      return NoDestination.AWAIT_CREDIT;
    }
    PeerState replica = selector.chooseReplica(queue, triedPeers, true, nowNanos);
    if (replica == null) {
      if (allowsFallback && unavailableCount >= GroupCaller.MAX_UNAVAILABLE_COUNT) {
        return chooseFallback(nowNanos);
      }
      // Replicas that refuse reads have no time for a proxy's either.
      return allowsProxy && (!wasRefused || triedPeers.isEmpty())
          ? chooseAnyProxy(nowNanos)
          : NoDestination.ROUND_ENDED;
    }
    boolean isConnected = selector.isConnected(replica, nowNanos);
    // The other replicas are probably as busy, and have no time for handshakes.
    if (!isConnected && wasRefused && !triedPeers.isEmpty()) {
      return NoDestination.ROUND_ENDED;
    }
    if (allowsProxy && !isConnected && !selector.isReadyCache(queue.groupId, replica)) {
      if (!hasProxyCredit(nowNanos)) {
        return NoDestination.AWAIT_CREDIT;
      }
      Destination proxy = chooseConnectedProxy(nowNanos);
      if (proxy != null) {
        return proxy;
      }
    }
    Destination destination =
        queue.maySend(call, replica, nowNanos) ? checkCredit(replica, false, nowNanos) : null;
    if (destination != null) {
      return destination;
    }
    selector.awaitCredit(queue, replica, nowNanos);
    return NoDestination.AWAIT_CREDIT;
  }

  /** A hedge opens no connection while its peer may only be slow: all clients would do so. */
  @Nullable Destination chooseHedge(boolean isPeerLost, boolean isFirstHedge, long nowNanos) {
    if (target == ReadTarget.RANDOM_NODE) {
      return isPeerLost
          ? checkCredit(selector.chooseRandomNode(triedPeers), false, nowNanos)
          : null;
    }
    boolean needsReplica = target == ReadTarget.REPLICA;
    PeerState replica =
        selector.chooseReplica(queue, triedPeers, isPeerLost && needsReplica, nowNanos);
    if (replica != null || needsReplica) {
      return checkCredit(replica, false, nowNanos);
    }
    return isFirstHedge && hasProxyCredit(nowNanos) ? chooseConnectedProxy(nowNanos) : null;
  }

  /**
   * Does not wait for the proxy window, which would block the queue's searches of healthy cells.
   */
  private Choice chooseFallback(long nowNanos) {
    Destination proxy =
        checkCredit(fallbacks.findPreferredPeer(triedPeers, nowNanos), true, nowNanos);
    if (proxy == null) {
      proxy = chooseConnectedProxy(nowNanos);
    }
    if (proxy == null) {
      proxy = checkCredit(fallbacks.findUntriedPeer(triedPeers, nowNanos), true, nowNanos);
    }
    return proxy == null ? NoDestination.ROUND_ENDED : proxy;
  }

  private Choice chooseAnyProxy(long nowNanos) {
    if (!hasProxyCredit(nowNanos)) {
      return NoDestination.AWAIT_CREDIT;
    }
    Destination proxy = chooseConnectedProxy(nowNanos);
    if (proxy == null) {
      proxy = checkCredit(selector.chooseRandomNode(triedPeers), true, nowNanos);
    }
    return proxy == null ? NoDestination.ROUND_ENDED : proxy;
  }

  private @Nullable Destination chooseConnectedProxy(long nowNanos) {
    return checkCredit(selector.chooseProxy(queue, triedPeers, nowNanos), true, nowNanos);
  }

  private boolean hasProxyCredit(long nowNanos) {
    return queue.proxyWindow.hasCredit(nowNanos) || call.mayBypassProxyWindow(nowNanos);
  }

  private @Nullable Destination checkCredit(
      @Nullable PeerState peer, boolean isProxy, long nowNanos) {
    return peer != null
            && queue.getWindow(peer).hasCredit(nowNanos)
            && !call.isPastDeadline(nowNanos)
        ? new Destination(peer, isProxy)
        : null;
  }
}
