package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.runtime.Scheduler;

/**
 * The last time at which any wall clock, a peer's or the local one, was seen to have gained on the
 * local monotonic clock. A duration that spans that time may include a hidden pause.
 */
public final class ClockGains {
  private final Scheduler scheduler;

  /** The wall clock minus the monotonic clock, at the last reply. */
  private long offsetMillis;

  private volatile long lastGainNanos = Long.MIN_VALUE;

  private boolean hasLagged;

  ClockGains(Scheduler scheduler) {
    this.scheduler = scheduler;
    offsetMillis = scheduler.currentTimeMillis() - NANOSECONDS.toMillis(scheduler.nanoTime());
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
    hasLagged |= sendMillis - nowMillis > SenderClock.MAX_HARMLESS_LAG_MILLIS;
    long newOffsetMillis = nowMillis - NANOSECONDS.toMillis(nowNanos);
    if (peer.hasClockGainedSince(nowNanos)
        || newOffsetMillis - offsetMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS) {
      lastGainNanos = nowNanos;
    }
    offsetMillis = newOffsetMillis;
  }
}
