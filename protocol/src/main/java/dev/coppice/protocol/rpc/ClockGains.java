package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.Set;

/**
 * The last time at which any wall clock, a peer's or the local one, was seen to have gained on the
 * local monotonic clock. A duration that spans that time may include a hidden pause.
 */
public final class ClockGains {
  private final Scheduler scheduler;
  private final Set<PeerState> informedPeers = new HashSet<>();

  /** The wall clock minus the monotonic clock, at the last reply. */
  private long offsetMillis;

  private volatile long lastGainNanos = Long.MIN_VALUE;

  private boolean hasLagged;

  /** A lower bound on the wall clock minus the monotonic clock, at the last request. */
  private long sendOffsetMillis;

  private long lastSetBackNanos = Long.MIN_VALUE;

  ClockGains(Scheduler scheduler) {
    this.scheduler = scheduler;
    offsetMillis = scheduler.currentTimeMillis() - NANOSECONDS.toMillis(scheduler.nanoTime());
    sendOffsetMillis = offsetMillis;
  }

  /** Returns the wall-clock time for a request, and records whether that clock was set back. */
  long readSendMillis() {
    // With both bounds, a preemption between two readings does not look like a step.
    long startNanos = scheduler.nanoTime();
    long nowMillis = scheduler.currentTimeMillis();
    long maxOffsetMillis = nowMillis - NANOSECONDS.toMillis(startNanos);
    if (sendOffsetMillis - maxOffsetMillis > SenderClock.MAX_HARMLESS_LAG_MILLIS) {
      lastSetBackNanos = startNanos;
      informedPeers.clear();
    }
    sendOffsetMillis = nowMillis - NANOSECONDS.toMillis(scheduler.nanoTime());
    return nowMillis;
  }

  /** Returns whether {@code peer} has answered no call since the wall clock was set back. */
  boolean hasUnreportedSetBack(PeerState peer) {
    return lastSetBackNanos != Long.MIN_VALUE && !informedPeers.contains(peer);
  }

  /** Thread-safe. */
  public long getLastGainNanos() {
    return lastGainNanos;
  }

  /** Returns whether a reply has ever shown the local wall clock to be behind a peer's. */
  boolean hasLagged() {
    return hasLagged;
  }

  void recordReply(PeerState peer, long sendMillis, long callStartNanos) {
    long nowMillis = scheduler.currentTimeMillis();
    long nowNanos = scheduler.nanoTime();
    peer.clock.recordReply(
        sendMillis - nowMillis, NANOSECONDS.toMillis(nowNanos - callStartNanos), nowNanos);
    if (callStartNanos > lastSetBackNanos && hasUnreportedSetBack(peer)) {
      informedPeers.add(peer);
    }
    hasLagged |= sendMillis - nowMillis > SenderClock.MAX_HARMLESS_LAG_MILLIS;
    long newOffsetMillis = nowMillis - NANOSECONDS.toMillis(nowNanos);
    if (peer.hasClockGainedSince(nowNanos)
        || newOffsetMillis - offsetMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS) {
      lastGainNanos = nowNanos;
    }
    offsetMillis = newOffsetMillis;
  }
}
