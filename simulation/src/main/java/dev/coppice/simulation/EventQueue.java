package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The virtual clock and the only source of randomness of a run. */
final class EventQueue {
  /** Far above the event count of a normal run; exceeding it indicates a livelock. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final SplittableRandom random;
  private long nowNanos = SECONDS.toNanos(1);
  private long eventCount;

  EventQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  SplittableRandom getRandom() {
    return random;
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns a log-uniform duration in nanoseconds, so that each order of magnitude occurs. */
  long drawDuration(double minMillis, double maxMillis) {
    double millis =
        StrictMath.exp(random.nextDouble(StrictMath.log(minMillis), StrictMath.log(maxMillis)));
    return (long) (millis * MILLISECONDS.toNanos(1));
  }

  void schedule(long delayNanos, Runnable task) {
    if (eventCount == MAX_EVENT_COUNT) {
      throw new AssertionError("the run exceeds eventCount=" + MAX_EVENT_COUNT);
    }
    events.add(new Event(nowNanos + Math.max(1, delayNanos), eventCount++, task));
  }

  void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Runs events until {@code condition} holds; returns false after {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    return true;
  }
}
