package dev.coppice.protocol.rpc;

import static dev.coppice.protocol.rpc.PauseDetector.MAX_CLOCK_LEAD_MILLIS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tracks the <em>lead</em> of one sender: the wall-clock time in its requests minus the receiver's
 * time at their arrival. A hidden pause of the receiver raises the lead by its duration, and a
 * queue only lowers it. Thread-safe.
 */
final class SenderClock {
  /** Long enough to contain a request that was not queued, and too short for a slew to matter. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  // A clock that lags gives successive windows the same highest lead, which a queue does not.
  private static final long MAX_STEADY_CHANGE_MILLIS = 5;
  private static final int MIN_STEADY_COUNT = 2;

  /**
   * With {@code MAX_CLOCK_LEAD_MILLIS}, less than the margin by which a leader outwaits a lease.
   */
  static final long MAX_HARMLESS_LAG_MILLIS = 10;

  /**
   * A request has shown no lag, or the lag has been steady. Until then it could conceal a pause.
   */
  private boolean isLagKnown;

  /** The highest lead while the lag is not known. */
  private long initialMaxLeadMillis;

  /** The lead of a clock that is known to lag, or 0. */
  private long lagLeadMillis;

  /** The highest lead of the previous window if that is recent, but at least the lag's. */
  private long expectedLeadMillis;

  private long windowStartNanos;
  private long windowMaxLeadMillis;
  private long previousMaxLeadMillis;
  private int steadyCount;
  private long suspectUntilNanos = Long.MIN_VALUE;

  SenderClock(long leadMillis, long nowNanos) {
    this(leadMillis, nowNanos, SenderLag.ABSENT);
  }

  SenderClock(long leadMillis, long nowNanos, SenderLag lag) {
    windowStartNanos = nowNanos;
    windowMaxLeadMillis = leadMillis;
    initialMaxLeadMillis = leadMillis;
    isLagKnown =
        lag == SenderLag.ABSENT
            || (lag == SenderLag.UNKNOWN && leadMillis >= -MAX_HARMLESS_LAG_MILLIS);
    // A lag that equals an earlier pause looks like an exact clock.
    if (lag != SenderLag.ABSENT) {
      suspectUntilNanos = nowNanos + PauseDetector.RECOVERY_NANOS;
    }
  }

  /** Records a request, and returns whether a hidden pause may have preceded it. */
  synchronized boolean recordLead(long leadMillis, long nowNanos, SenderLag lag) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos - windowStartNanos < 2 * WINDOW_NANOS);
      windowStartNanos = nowNanos;
      windowMaxLeadMillis = leadMillis;
    }
    windowMaxLeadMillis = Math.max(windowMaxLeadMillis, leadMillis);
    long referenceMillis =
        isLagKnown ? expectedLeadMillis : Math.min(expectedLeadMillis, initialMaxLeadMillis);
    if (leadMillis - referenceMillis > MAX_CLOCK_LEAD_MILLIS) {
      suspectUntilNanos = nowNanos + PauseDetector.RECOVERY_NANOS;
    }
    if (!isLagKnown) {
      initialMaxLeadMillis = Math.max(initialMaxLeadMillis, leadMillis);
      isLagKnown = leadMillis >= -MAX_HARMLESS_LAG_MILLIS || steadyCount == MIN_STEADY_COUNT;
    }
    // A clock that is set back could conceal a pause, and an HTTP caller does not report that.
    boolean mayBeSetBack =
        (lag == SenderLag.UNKNOWN || expectedLeadMillis > MAX_CLOCK_LEAD_MILLIS)
            && expectedLeadMillis - leadMillis > MAX_CLOCK_LEAD_MILLIS;
    return mayBeSetBack || nowNanos < suspectUntilNanos;
  }

  /** Returns a time that precedes the last request by less than one window. */
  synchronized long getWindowStartNanos() {
    return windowStartNanos;
  }

  private void endWindow(boolean isRecent) {
    boolean isSteady =
        Math.abs(windowMaxLeadMillis - previousMaxLeadMillis) <= MAX_STEADY_CHANGE_MILLIS;
    steadyCount = isSteady ? Math.min(steadyCount + 1, MIN_STEADY_COUNT) : 0;
    previousMaxLeadMillis = windowMaxLeadMillis;
    if (steadyCount == MIN_STEADY_COUNT || windowMaxLeadMillis > lagLeadMillis) {
      lagLeadMillis = Math.min(windowMaxLeadMillis, 0);
    }
    expectedLeadMillis = isRecent ? Math.max(windowMaxLeadMillis, lagLeadMillis) : lagLeadMillis;
  }
}
