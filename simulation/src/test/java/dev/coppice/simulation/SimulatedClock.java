package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * The clocks and timers of one process. They have their own origin and drift, and a fault can stop
 * them, change their rate or make them jump. A timer fires when the monotonic clock reaches its
 * deadline, however long that takes in the run's time.
 */
final class SimulatedClock {
  private final EventQueue events;
  private final double driftRate;
  private final long monotonicOriginNanos;
  private final List<ClockTimer> pendingTimers = new ArrayList<>();
  private long wallOffsetNanos;
  private double rate = 1;
  private long rateChangeCount;

  // The time of the run and of the machine at the last jump or change of the rate.
  private long baseRunNanos;
  private long baseMachineNanos;

  /**
   * Starts at {@code machineNanos}.
   *
   * @param driftRate the rate of the process's monotonic clock, relative to the machine's
   */
  SimulatedClock(
      EventQueue events,
      long machineNanos,
      long monotonicOriginNanos,
      long wallOffsetNanos,
      double driftRate) {
    this.events = events;
    this.monotonicOriginNanos = monotonicOriginNanos;
    this.wallOffsetNanos = wallOffsetNanos;
    this.driftRate = driftRate;
    baseRunNanos = events.getNowNanos();
    baseMachineNanos = machineNanos;
  }

  long getMachineNanos() {
    return baseMachineNanos + (long) ((events.getNowNanos() - baseRunNanos) * rate);
  }

  long getMonotonicNanos() {
    return monotonicOriginNanos + (long) (getMachineNanos() * driftRate);
  }

  long getWallMillis() {
    return NANOSECONDS.toMillis(wallOffsetNanos + getMachineNanos());
  }

  void shiftWallClock(long offsetNanos) {
    wallOffsetNanos += offsetNanos;
  }

  /** Moves the monotonic clocks, and not the wall clock, by {@code offsetNanos}. */
  void advanceMonotonicClock(long offsetNanos) {
    wallOffsetNanos -= offsetNanos;
    rebaseClock(offsetNanos, rate);
  }

  /** Runs all clocks at {@code newRate}, 0 to stop them, for {@code durationNanos} of the run. */
  void setRate(double newRate, long durationNanos) {
    rebaseClock(0, newRate);
    long changeCount = ++rateChangeCount;
    events.schedule(
        durationNanos,
        () -> {
          if (changeCount == rateChangeCount) {
            rebaseClock(0, 1);
          }
        });
  }

  /** Runs {@code task} as an event once the monotonic clock has advanced by {@code delayNanos}. */
  Scheduler.Timer schedule(long delayNanos, Runnable task) {
    var timer = new ClockTimer(getMonotonicNanos(), delayNanos, task);
    timer.scheduleEvent();
    return timer;
  }

  private void rebaseClock(long offsetNanos, double newRate) {
    baseMachineNanos = getMachineNanos() + offsetNanos;
    baseRunNanos = events.getNowNanos();
    rate = newRate;
    pendingTimers.forEach(ClockTimer::scheduleEvent);
  }

  private final class ClockTimer implements Scheduler.Timer {
    private final long startNanos;
    private final long delayNanos;
    private final Runnable task;

    /** The position in {@link #pendingTimers}, or -1 once the timer has fired or is cancelled. */
    private int index = pendingTimers.size();

    ClockTimer(long startNanos, long delayNanos, Runnable task) {
      this.startNanos = startNanos;
      this.delayNanos = Math.max(0, delayNanos);
      this.task = task;
      pendingTimers.add(this);
    }

    /** An earlier event of this timer stays queued, and has no effect unless the timer is due. */
    void scheduleEvent() {
      long remainingNanos = getRemainingNanos();
      if (remainingNanos <= 0) {
        events.schedule(0, this::fireIfDue);
      } else if (rate > 0) {
        // The extra nanoseconds outweigh the rounding of the machine's and the process's time.
        events.schedule(
            (long) Math.ceil((remainingNanos + 3.0) / (rate * driftRate)), this::fireIfDue);
      }
    }

    private long getRemainingNanos() {
      return delayNanos - (getMonotonicNanos() - startNanos);
    }

    private void fireIfDue() {
      if (index >= 0 && getRemainingNanos() <= 0) {
        cancel();
        task.run();
      }
    }

    @Override
    public void cancel() {
      if (index >= 0) {
        ClockTimer last = pendingTimers.getLast();
        pendingTimers.set(index, last);
        last.index = index;
        pendingTimers.removeLast();
        index = -1;
      }
    }
  }
}
