package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tracks the <em>lead</em> of one sender: the wall-clock time in its requests minus the receiver's
 * time at their arrival. A hidden pause of the receiver raises the lead by its duration, and a
 * queue only lowers it. Thread-safe.
 */
final class SenderClock {
  /** Long enough to contain a request that was not queued, and too short for a slew to matter. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** The highest lead of the previous window, or at most 0 if that had no request. */
  private long expectedLeadMillis;

  private boolean isExpectedLeadRecent;
  private long windowStartNanos;
  private long windowMaxLeadMillis;
  private long suspectUntilNanos = Long.MIN_VALUE;

  SenderClock(long leadMillis, long nowNanos) {
    windowStartNanos = nowNanos;
    windowMaxLeadMillis = leadMillis;
  }

  /** Records a request, and returns whether a hidden pause may have preceded it. */
  synchronized boolean recordLead(long leadMillis, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      isExpectedLeadRecent = nowNanos - windowStartNanos < 2 * WINDOW_NANOS;
      expectedLeadMillis =
          isExpectedLeadRecent ? windowMaxLeadMillis : Math.min(windowMaxLeadMillis, 0);
      windowStartNanos = nowNanos;
      windowMaxLeadMillis = leadMillis;
    }
    windowMaxLeadMillis = Math.max(windowMaxLeadMillis, leadMillis);
    if (leadMillis - expectedLeadMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS) {
      suspectUntilNanos = nowNanos + PauseDetector.RECOVERY_NANOS;
    }
    // A lower lead is taken for a queue only if expectedLeadMillis is recent and not ahead.
    boolean mayBeSetBack =
        expectedLeadMillis - leadMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS
            && (!isExpectedLeadRecent || expectedLeadMillis > PauseDetector.MAX_CLOCK_LEAD_MILLIS);
    return mayBeSetBack || nowNanos < suspectUntilNanos;
  }

  /** Returns a time that precedes the last request by less than one window. */
  synchronized long getWindowStartNanos() {
    return windowStartNanos;
  }
}
