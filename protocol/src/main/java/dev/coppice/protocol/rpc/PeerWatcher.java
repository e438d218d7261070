package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.TokenBucket;
import java.util.function.Consumer;

/**
 * Distinguishes stopped peers from slow ones.
 *
 * <p>A call has no timer of its own. One timer per busy peer expires calls, and pings the peer when
 * it stops responding, so that a call to a stopped process ends early while a slow request may take
 * its whole timeout. A peer whose frames are still in transit has not stopped.
 */
final class PeerWatcher {
  private static final long WATCH_INTERVAL_NANOS = PeerState.UNRESPONSIVE_NANOS / 4;
  private static final long PING_INTERVAL_NANOS = PeerState.UNRESPONSIVE_NANOS / 2;
  private static final long MAX_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

  /** What {@link #checkPeer} allows beyond the round trip; it only confirms another timeout. */
  private static final long CHECK_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

  /** A process that has dialed fewer peers than this treats every peer as connected. */
  static final int FREE_CONNECTION_COUNT = 32;

  private static final double DIALS_PER_SECOND = 25;
  private static final int DIAL_BURST_COUNT = 8;

  private final TokenBucket dialTokens = new TokenBucket(DIAL_BURST_COUNT);
  private final Rpc rpc;
  private final Scheduler scheduler;
  private final Consumer<String> onPeerLoss;

  PeerWatcher(Rpc rpc, Consumer<String> onPeerLoss) {
    this.rpc = rpc;
    scheduler = rpc.getScheduler();
    this.onPeerLoss = onPeerLoss;
  }

  /**
   * Asks the peer for a sign of life. The interval grows while it is unresponsive, because the
   * pings of thousands of callers would keep a saturated node from recovering, and their handshakes
   * would reach a restarted one all at once.
   */
  void ping(PeerState peer) {
    long nowNanos = scheduler.nanoTime();
    long unansweredNanos = peer.getUnansweredNanos(peer.lastPingNanos);
    long intervalNanos =
        Math.clamp(
                peer.isDisconnected ? unansweredNanos / 2 : unansweredNanos * 2,
                PING_INTERVAL_NANOS,
                MAX_PING_INTERVAL_NANOS)
            + (peer.isDisconnected ? 0 : peer.getExpectedDelayNanos(nowNanos));
    if ((peer.lastPingNanos == 0 || nowNanos - peer.lastPingNanos >= intervalNanos)
        && (!isBackgroundDial(peer, nowNanos) || tryAcquireDialToken(nowNanos))) {
      rpc.sendPing(peer, nowNanos);
    }
  }

  /** Returns whether a ping would open one of many connections, for which no call waits. */
  private boolean isBackgroundDial(PeerState peer, long nowNanos) {
    return rpc.getDialedPeerCount() >= FREE_CONNECTION_COUNT
        && peer.calls.isEmpty()
        && !peer.hasOpenConnection(nowNanos)
        && (peer.isDisconnected || !peer.isAwaited());
  }

  private boolean tryAcquireDialToken(long nowNanos) {
    dialTokens.refill(DIALS_PER_SECOND, nowNanos);
    return dialTokens.tryAcquireToken();
  }

  /**
   * Returns whether a peer has stopped, as opposed to being slow: it has not answered for {@code
   * delayNanos}, and then ignored a ping for as long. The first part sends that ping.
   */
  boolean testStopped(PeerState peer, long delayNanos, long nowNanos) {
    if (peer.getUnansweredNanos(nowNanos) < delayNanos + peer.getExpectedDelayNanos(nowNanos)) {
      return false;
    }
    if (peer.lastPingNanos < peer.unansweredSinceNanos) {
      rpc.sendPing(peer, nowNanos);
    }
    return nowNanos - peer.lastPingNanos >= delayNanos;
  }

  /**
   * See {@link Rpc#checkPeer}. Overlapping checks share the time of the first. A reply that comes
   * too late lets the next check allow for a peer that is only distant.
   */
  void checkPeer(PeerState peer, Consumer<Boolean> onDone) {
    long startNanos = scheduler.nanoTime();
    var check = new Check(peer, onDone);
    if (peer.isUnresponsive(startNanos)) {
      ping(peer);
      scheduler.defer(() -> check.finish(false));
      return;
    }
    if (!rpc.isLocal(peer.address)) {
      peer.checkedSinceNanos = Math.min(peer.checkedSinceNanos, startNanos);
      long endNanos = peer.checkedSinceNanos + CHECK_TIMEOUT_NANOS + peer.checkRoundTripNanos;
      scheduler.schedule(
          Math.max(0, endNanos - startNanos),
          () -> check.finish(peer.lastReceiveNanos > startNanos));
    }
    rpc.call(
        peer.address,
        new PingRequest(),
        MAX_PING_INTERVAL_NANOS,
        /* failureCount= */ 4,
        reply -> {
          if (!(reply instanceof NoReply)) {
            peer.checkRoundTripNanos = scheduler.nanoTime() - startNanos;
          }
          check.finish(!(reply instanceof NoReply));
        });
  }

  void watch(PeerState peer) {
    if (!peer.isWatched) {
      peer.isWatched = true;
      scheduler.schedule(WATCH_INTERVAL_NANOS, () -> expireCalls(peer));
    }
  }

  private void expireCalls(PeerState peer) {
    peer.isWatched = false;
    if (peer.calls.isEmpty()) {
      return;
    }
    long nowNanos = scheduler.nanoTime();
    long unansweredNanos = peer.getUnansweredNanos(nowNanos) - peer.getExpectedDelayNanos(nowNanos);
    // A peer that has shown life since the last request is only slow, and is asked less often.
    long quietNanos =
        peer.isAwaited()
            ? 0
            : Math.min(peer.lastReceiveNanos - peer.lastCallNanos, MAX_PING_INTERVAL_NANOS);
    if (!rpc.isLocal(peer.address)
        && nowNanos
                - Math.max(peer.lastReceiveNanos, peer.isAwaited() ? peer.unansweredSinceNanos : 0)
            >= Math.max(
                quietNanos, WATCH_INTERVAL_NANOS / 2 + peer.getExpectedDelayNanos(nowNanos))) {
      ping(peer);
    }
    watch(peer);
    if (peer.isUnresponsive(nowNanos)) {
      onPeerLoss.accept(peer.address);
    }
    rpc.failCalls(
        peer,
        call ->
            nowNanos >= call.deadlineNanos()
                || nowNanos - Math.max(call.startNanos(), peer.lastTransferNanos)
                    >= call.idleTimeoutNanos()
                || Math.min(unansweredNanos, nowNanos - call.startNanos())
                    > call.responseTimeoutNanos());
  }

  private final class Check {
    private final PeerState peer;
    private final Consumer<Boolean> onDone;
    private boolean isDone;

    Check(PeerState peer, Consumer<Boolean> onDone) {
      this.peer = peer;
      this.onDone = onDone;
    }

    void finish(boolean hasAnswered) {
      if (!isDone) {
        isDone = true;
        if (!hasAnswered) {
          onPeerLoss.accept(peer.address);
        }
        onDone.accept(hasAnswered);
      }
    }
  }
}
