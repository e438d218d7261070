package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The delay that all peers of a client share, because its own machine or link is congested. Pings,
 * hedges and retries would add to that congestion, so only a longer silence counts against a peer.
 *
 * <p>As in TCP's RACK (RFC 8985), a reply shows that the earlier calls could have been answered
 * too. The calls since then show a shared delay once they have gone to many different peers.
 */
final class SharedDelay {
  /** More than the voters of a lost cell and the fallbacks that one search tries. */
  private static final int MIN_PEER_COUNT = 8;

  /** TCP closes a connection whose data stays unacknowledged for longer. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(3);

  /**
   * The peers with a call after the latest answered one, by {@link PeerState#unprovenCallNanos}.
   */
  private final Deque<PeerState> peers = new ArrayDeque<>();

  /** Falls to each shorter latency at once, and rises slowly. */
  private long minLatencyNanos;

  void recordCall(PeerState peer, long nowNanos) {
    if (peer.unprovenCallNanos == PeerState.NOT_WAITING) {
      peer.unprovenCallNanos = nowNanos;
      peers.add(peer);
    }
  }

  void recordReply(long callNanos, long nowNanos) {
    long latencyNanos = Math.min(nowNanos - callNanos, PeerState.UNRESPONSIVE_NANOS / 2);
    minLatencyNanos =
        Math.min(latencyNanos, minLatencyNanos + (latencyNanos - minLatencyNanos) / MIN_PEER_COUNT);
    while (!peers.isEmpty() && peers.element().unprovenCallNanos <= callNanos) {
      peers.remove().unprovenCallNanos = PeerState.NOT_WAITING;
    }
  }

  long getNanos(long nowNanos) {
    return peers.size() < MIN_PEER_COUNT
        ? 0
        : Math.min(nowNanos - peers.element().unprovenCallNanos, MAX_DELAY_NANOS);
  }

  /**
   * Returns how long the fastest recent calls took, which a client with few calls can also tell.
   */
  long getMinLatencyNanos() {
    return minLatencyNanos;
  }
}
