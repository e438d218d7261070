package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The virtual clock and the only source of randomness of a run. */
sealed class EventQueue permits ParallelEventQueue {
  private static final long NEAR_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private record RemoteEvent(EventQueue destination, long timeNanos, Runnable task) {}

  // Most events are due within milliseconds. Their heap stays shallow without the long timers.
  private final PriorityQueue<Event> nearEvents = new PriorityQueue<>();
  private final PriorityQueue<Event> farEvents = new PriorityQueue<>();
  private final List<RemoteEvent> remoteEvents = new ArrayList<>();
  private final SplittableRandom random;
  private long nowNanos = SECONDS.toNanos(1);
  private long eventCount;

  /** Far above the event count of a normal run; exceeding it indicates a livelock. */
  long maxEventCount = 20_000_000;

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

  long drawNanos(DurationRange range) {
    return range.drawNanos(random);
  }

  <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  void schedule(long delayNanos, Runnable task) {
    if (eventCount == maxEventCount) {
      throw new AssertionError("the run exceeds eventCount=" + maxEventCount);
    }
    (delayNanos < NEAR_DELAY_NANOS ? nearEvents : farEvents)
        .add(new Event(nowNanos + Math.max(1, delayNanos), eventCount++, task));
  }

  /** Returns the queue for the events of a new host. */
  EventQueue assignHostQueue() {
    return this;
  }

  /** Like {@link #schedule}, but another queue gets the event with {@link #sendRemoteEvents}. */
  void scheduleOn(EventQueue destination, long delayNanos, Runnable task) {
    if (destination == this) {
      schedule(delayNanos, task);
    } else {
      remoteEvents.add(new RemoteEvent(destination, nowNanos + delayNanos, task));
    }
  }

  /** No other queue may be running, and none may have passed the time of an event for it. */
  void sendRemoteEvents() {
    for (RemoteEvent event : remoteEvents) {
      long delayNanos = event.timeNanos() - event.destination().nowNanos;
      if (delayNanos < 0) {
        throw new AssertionError("a remote event has delayNanos=" + delayNanos);
      }
      event.destination().schedule(delayNanos, event.task());
    }
    remoteEvents.clear();
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + Math.max(0, durationNanos);
    while (true) {
      Event near = nearEvents.peek();
      Event far = farEvents.peek();
      boolean isNear = near != null && (far == null || near.compareTo(far) < 0);
      Event event = isNear ? near : far;
      if (event == null || event.timeNanos() > endNanos) {
        nowNanos = endNanos;
        return;
      }
      (isNear ? nearEvents : farEvents).remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
  }

  /** Runs events until {@code condition} holds; returns false after {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      runFor(POLL_INTERVAL_NANOS);
    }
    return true;
  }

  /**
   * Runs events until {@code findDefect} returns null.
   *
   * @throws AssertionError with the defect that remains after {@code timeoutNanos}
   */
  void waitUntilResolved(Supplier<@Nullable String> findDefect, long timeoutNanos) {
    if (!runUntil(() -> findDefect.get() == null, timeoutNanos)) {
      throw new AssertionError(
          "after timeoutSeconds=%d: %s"
              .formatted(timeoutNanos / SECONDS.toNanos(1), findDefect.get()));
    }
  }
}
