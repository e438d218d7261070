package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects that a node has been paused; see journal/pauses.md. Thread-safe, except for {@link
 * #start}.
 *
 * <p>A pause that the monotonic clock shows delays the periodic check. A pause that a hypervisor
 * hides from that clock makes the wall clock of each sender, and the node's own once it is
 * corrected, gain on it. The former is judged for each request ({@link SenderClock}), and the
 * latter suspends all leases.
 */
public final class PauseDetector {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_PAUSE_NANOS = SECONDS.toNanos(1);

  /** Below the 62 ms by which a leader outwaits a lease, so a shorter hidden pause is harmless. */
  static final long MAX_CLOCK_LEAD_MILLIS = 50;

  /** Outlasts every lease that was requested before the pause, and the input queued during it. */
  static final long RECOVERY_NANOS = MILLISECONDS.toNanos(1100);

  /** How long an idle sender is remembered. */
  private static final long LEAD_RETENTION_NANOS = MINUTES.toNanos(10);

  /** All senders are forgotten at this count. That is safe, since each then counts as new. */
  static final int MAX_SENDER_COUNT = 32_768;

  private record SenderKey(Object origin, long clockId) {}

  private record Sender(SenderClock clock, SenderLag lag, boolean isOnSameMachine) {
    boolean isOutdatedBy(SenderLag newLag) {
      return newLag == SenderLag.SET_BACK || (newLag == SenderLag.PRESENT && lag != newLag);
    }
  }

  private final Scheduler scheduler;
  private final Map<SenderKey, Sender> clocksByOrigin = new ConcurrentHashMap<>();

  /** The wall clock minus the monotonic clock, at the last check. */
  private volatile long clockOffsetMillis;

  /** Until this time, a sender that lags suggests that this node's wall clock is ahead. */
  private volatile long mayLeadUntilNanos = Long.MIN_VALUE;

  private volatile long lastCheckNanos = Long.MAX_VALUE;
  private volatile long inputSuspectUntilNanos;
  private volatile long leaseSuspectUntilNanos;
  private volatile boolean areLeasesDisabled;
  private volatile boolean hasOtherMachines;

  public PauseDetector(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Starts the periodic check. Call it on the scheduler's thread, before any other method. */
  public void start() {
    clockOffsetMillis = readClockOffsetMillis();
    lastCheckNanos = scheduler.nanoTime();
    scheduler.scheduleRepeating(CHECK_INTERVAL_NANOS, this::checkClocks);
    scheduler.scheduleRepeating(LEAD_RETENTION_NANOS, this::removeIdleSenders);
  }

  /**
   * Compares the wall-clock time at which the machine {@code origin} sent a request with ours, and
   * returns whether that rules out a hidden pause, so that a lease may answer the request.
   *
   * @param clockId distinguishes the clocks behind {@code origin}, one of which could otherwise lag
   *     behind another by as much as a pause
   * @param sendMillis 0 if the request has no time
   * @param isClient no other node has checked the request. A client on this machine is paused with
   *     it, so its time shows nothing.
   */
  public boolean recordSendTime(
      Object origin, long clockId, long sendMillis, boolean isClient, SenderLag lag) {
    if (sendMillis <= 0) {
      return false;
    }
    long nowNanos = scheduler.nanoTime();
    long leadMillis = sendMillis - NANOSECONDS.toMillis(nowNanos) - clockOffsetMillis;
    var key = new SenderKey(origin, clockId);
    Sender sender = clocksByOrigin.get(key);
    if (sender == null && clocksByOrigin.size() >= MAX_SENDER_COUNT) {
      clocksByOrigin.clear();
    }
    if (lag == SenderLag.PRESENT && leadMillis < -MAX_CLOCK_LEAD_MILLIS) {
      mayLeadUntilNanos = nowNanos + LEAD_RETENTION_NANOS;
    }
    if (sender == null || sender.isOutdatedBy(lag)) {
      // A new sender may not have compared its clock with this node's, whose lead hides a pause.
      SenderLag initialLag =
          lag == SenderLag.ABSENT && (isClient || nowNanos < mayLeadUntilNanos)
              ? SenderLag.UNKNOWN
              : lag;
      sender =
          clocksByOrigin.merge(
              key,
              new Sender(
                  new SenderClock(leadMillis, nowNanos, initialLag), lag, isLocalAddress(origin)),
              (known, added) -> known.isOutdatedBy(lag) ? added : known);
    }
    return !sender.clock().recordLead(leadMillis, nowNanos, lag)
        && !(isClient && sender.isOnSameMachine() && hasOtherMachines);
  }

  /** Sets whether a node runs on another machine, and so could commit while this one is paused. */
  public void setHasOtherMachines(boolean hasOtherMachines) {
    this.hasOtherMachines = hasOtherMachines;
  }

  private static boolean isLocalAddress(Object origin) {
    try {
      return origin instanceof InetAddress address
          && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
    } catch (SocketException _) {
      return true;
    }
  }

  /** Assumes from now on that any pause may be hidden, so that the node uses no lease. */
  public void disableLeases() {
    areLeasesDisabled = true;
  }

  /**
   * Returns whether the wall clock has gained on the monotonic one since they showed {@code
   * startMillis} and {@code startNanos}, as it does when it is corrected after a hidden pause.
   */
  public boolean hasWallClockGained(long startMillis, long startNanos) {
    return readClockOffsetMillis() - (startMillis - NANOSECONDS.toMillis(startNanos))
        > MAX_CLOCK_LEAD_MILLIS;
  }

  /** Notes that an event loop of the node has read no input for {@code durationNanos}. */
  public void recordStall(long durationNanos) {
    if (durationNanos > MIN_PAUSE_NANOS) {
      inputSuspectUntilNanos = scheduler.nanoTime() + RECOVERY_NANOS;
    }
  }

  /** Returns whether a lease may have expired although the monotonic clock says that it has not. */
  public boolean mayHaveHiddenPause() {
    return areLeasesDisabled || scheduler.nanoTime() < leaseSuspectUntilNanos;
  }

  /** Returns whether input that is read now may have waited so long that its sender timed out. */
  public boolean mayHaveDelayedInput() {
    long nowNanos = scheduler.nanoTime();
    return nowNanos - lastCheckNanos > MIN_PAUSE_NANOS || nowNanos < inputSuspectUntilNanos;
  }

  private void removeIdleSenders() {
    long minStartNanos = scheduler.nanoTime() - LEAD_RETENTION_NANOS;
    clocksByOrigin
        .values()
        .removeIf(sender -> sender.clock().getWindowStartNanos() < minStartNanos);
  }

  private void checkClocks() {
    long nowNanos = scheduler.nanoTime();
    long offsetMillis = readClockOffsetMillis();
    long hiddenMillis = offsetMillis - clockOffsetMillis;
    if (hiddenMillis > MAX_CLOCK_LEAD_MILLIS) {
      leaseSuspectUntilNanos = nowNanos + RECOVERY_NANOS;
      clocksByOrigin.clear();
    }
    recordStall(nowNanos - lastCheckNanos);
    clockOffsetMillis = offsetMillis;
    lastCheckNanos = nowNanos;
  }

  private long readClockOffsetMillis() {
    return scheduler.currentTimeMillis() - NANOSECONDS.toMillis(scheduler.nanoTime());
  }
}
