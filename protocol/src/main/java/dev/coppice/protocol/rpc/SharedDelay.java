package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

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

  /** A shorter silence causes hardly any pings, so it needs no explanation. */
  private static final long MIN_DELAY_NANOS = PeerState.UNRESPONSIVE_NANOS / 8;

  /** A call may also be slow by its nature, which must not hide a paused peer for long. */
  private static final long MAX_LATENCY_NANOS = PeerState.UNRESPONSIVE_NANOS / 2;

  /** TCP closes a connection whose data stays unacknowledged for longer. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(3);

  /**
   * The peers with a call after the latest answered one, by {@link PeerState#unprovenCallNanos}.
   */
  private final Deque<PeerState> peers = new ArrayDeque<>();

  /** The peers that have replied since {@link #minLatencyNanos} last rose or could have. */
  private final List<PeerState> sampledPeers = new ArrayList<>();

  private long sampledLatencyNanos = MAX_LATENCY_NANOS;

  /** The shortest latency among the recent replies of many peers, beyond their own loads. */
  private long minLatencyNanos;

  void recordCall(PeerState peer, long nowNanos) {
    if (peer.unprovenCallNanos == PeerState.NOT_WAITING) {
      peer.unprovenCallNanos = nowNanos;
      peers.add(peer);
    }
  }

  void recordReply(PeerState peer, long callNanos, long nowNanos) {
    long latencyNanos = Math.max(0, nowNanos - callNanos - peer.getOwnDelayNanos());
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    sampledLatencyNanos = Math.min(sampledLatencyNanos, latencyNanos);
    if (!sampledPeers.contains(peer)) {
      sampledPeers.add(peer);
    }
    if (sampledPeers.size() == MIN_PEER_COUNT) {
      minLatencyNanos = sampledLatencyNanos;
      sampledLatencyNanos = MAX_LATENCY_NANOS;
      sampledPeers.clear();
    }
    while (!peers.isEmpty() && peers.element().unprovenCallNanos <= callNanos) {
      peers.remove().unprovenCallNanos = PeerState.NOT_WAITING;
    }
  }

  long getNanos(long nowNanos) {
    long silenceNanos =
        peers.size() < MIN_PEER_COUNT ? 0 : nowNanos - peers.element().unprovenCallNanos;
    long delayNanos = Math.clamp(silenceNanos, minLatencyNanos, MAX_DELAY_NANOS);
    return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
  }
}
