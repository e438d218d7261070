package dev.coppice.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a flood of writes in the client, where it costs the nodes nothing.
 *
 * <p>The window of an ID shard counts the requests that were sent after the latest one that has
 * ended. A request that a later one has overtaken waits for its cell or id, and not for capacity,
 * so it does not count. Nor does any while the shards answer almost nothing. Writes to a lost cell
 * therefore cannot block the others.
 */
public final class WriteWindows {
  /** One request for one ID shard. */
  public interface Request {
    /** Sends the request, and runs {@code onEnd} when it has its result. */
    void send(Runnable onEnd);

    /** Ends a request that has waited for most of its timeout, and was never sent. */
    void refuse();
  }

  public static final int MAX_REQUEST_COUNT = 64;

  /** One in this many requests is the newest, so that a backlog for one id or cell is overtaken. */
  private static final int NEWEST_FIRST_PERIOD = 8;

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Saturated nodes end more requests than this in each interval. Fewer show another cause. */
  private static final int MIN_END_COUNT = 16;

  private static final long MAX_SHARD_SILENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** An attempt that the deadline interrupts would have an unknown outcome. */
  static final double MAX_WAIT_SHARE = 0.75;

  private record Waiter(Request request, long expiryNanos) {}

  private static final class Window {
    final Deque<Waiter> waiters = new ArrayDeque<>(0);
    long sentCount;
    long lastEndedNumber;

    /** When a request last ended, or the first one after that was sent. */
    long progressNanos;
  }

  private final Scheduler scheduler;
  private final Int2ObjectMap<Window> windowsByShard = new Int2ObjectLinkedOpenHashMap<>();
  private int endCount;
  private boolean isCheckScheduled;

  public WriteWindows(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sends or refuses {@code request}, now or later. */
  public void addRequest(int shardIndex, long deadlineNanos, Request request) {
    Window window = windowsByShard.computeIfAbsent(shardIndex, (int _) -> new Window());
    long nowNanos = scheduler.nanoTime();
    if (window.sentCount == window.lastEndedNumber) {
      window.progressNanos = nowNanos;
    }
    window.waiters.add(
        new Waiter(request, nowNanos + (long) (MAX_WAIT_SHARE * (deadlineNanos - nowNanos))));
    sendRequests(window, nowNanos);
    if (!window.waiters.isEmpty()) {
      scheduleCheck();
    }
  }

  private void sendRequests(Window window, long nowNanos) {
    while (!window.waiters.isEmpty()
        && (window.sentCount - window.lastEndedNumber < MAX_REQUEST_COUNT
            || nowNanos - window.progressNanos > MAX_SHARD_SILENCE_NANOS)) {
      long number = ++window.sentCount;
      Waiter waiter =
          number % NEWEST_FIRST_PERIOD == 0
              ? window.waiters.removeLast()
              : window.waiters.removeFirst();
      waiter.request().send(() -> recordEnd(window, number));
    }
  }

  private void recordEnd(Window window, long number) {
    endCount++;
    window.progressNanos = scheduler.nanoTime();
    window.lastEndedNumber = Math.max(window.lastEndedNumber, number);
    sendRequests(window, window.progressNanos);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      endCount = 0;
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkWindows);
    }
  }

  private void checkWindows() {
    isCheckScheduled = false;
    boolean isStalled = endCount < MIN_END_COUNT;
    long nowNanos = scheduler.nanoTime();
    var expiredWaiters = new ArrayList<Waiter>();
    for (Window window : List.copyOf(windowsByShard.values())) {
      window.waiters.removeIf(
          waiter -> nowNanos >= waiter.expiryNanos() && expiredWaiters.add(waiter));
      if (isStalled) {
        window.lastEndedNumber = window.sentCount;
      }
      sendRequests(window, nowNanos);
      if (!window.waiters.isEmpty()) {
        scheduleCheck();
      }
    }
    expiredWaiters.forEach(waiter -> waiter.request().refuse());
  }
}
