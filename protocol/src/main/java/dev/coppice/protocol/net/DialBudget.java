package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces the connection attempts of all transports of a process, so that their handshakes do not
 * congest the links and nodes that have just recovered. Thread-safe.
 *
 * <p>A few attempts run at a time, so they are as fast as the handshakes complete. <i>Redials</i>,
 * the attempts that follow a disconnect, get only some of those permits. After a failed attempt,
 * the next one also waits for its turn on a clock. While all of them fail, the backoff of each
 * address therefore grows with their number. A success advances that clock.
 */
final class DialBudget {
  static final DialBudget PROCESS = new DialBudget(System::nanoTime);

  static final int MAX_DIAL_COUNT = 16;

  /** Unreachable addresses leave the other permits to the first attempts. */
  static final int MAX_REDIAL_COUNT = 12;

  static final long REDIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  /** Redials speed up as soon as more than one in this many succeeds. */
  private static final int REDIALS_PER_SUCCESS = 8;

  /** An attempt that takes longer goes on, but lets the next one start. Its peer may be silent. */
  private static final long PERMIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  private record Waiter(
      int rank, long sequence, CompletableFuture<@Nullable Void> end, Runnable onPermit) {
    static final Comparator<Waiter> ORDER =
        Comparator.comparingInt(Waiter::rank).thenComparingLong(Waiter::sequence);
  }

  private final LongSupplier clock;
  private final Queue<Waiter> firstDials = new PriorityQueue<>(Waiter.ORDER);
  private final Queue<Waiter> redials = new PriorityQueue<>(Waiter.ORDER);
  private long nextSequence;
  private int dialCount;
  private int redialCount;

  /** What the successes have added to the clock of the redials. */
  private long advanceNanos;

  private long lastTurnNanos;

  DialBudget(LongSupplier clock) {
    this.clock = clock;
    lastTurnNanos = clock.getAsLong();
  }

  /**
   * Runs {@code onPermit}, on any thread, when an attempt may start. It must not block.
   *
   * @param rank lower ones go first
   * @param end completes when the attempt has ended, or is no longer needed
   */
  synchronized void requestPermit(
      boolean isRedial, int rank, CompletableFuture<@Nullable Void> end, Runnable onPermit) {
    (isRedial ? redials : firstDials).add(new Waiter(rank, nextSequence++, end, onPermit));
    grantPermits();
  }

  /** Returns the turn of the redial that follows a failure, for {@link #isTurnDue}. */
  synchronized long reserveTurn() {
    lastTurnNanos = Math.max(lastTurnNanos + REDIAL_INTERVAL_NANOS, getRedialClockNanos());
    return lastTurnNanos;
  }

  synchronized boolean isTurnDue(long turnNanos) {
    return getRedialClockNanos() >= turnNanos;
  }

  synchronized void recordSuccessfulRedial() {
    advanceNanos += REDIALS_PER_SUCCESS * REDIAL_INTERVAL_NANOS;
  }

  private long getRedialClockNanos() {
    return clock.getAsLong() + advanceNanos;
  }

  private void grantPermits() {
    while (dialCount < MAX_DIAL_COUNT) {
      Waiter redial = redialCount < MAX_REDIAL_COUNT ? redials.peek() : null;
      Waiter firstDial = firstDials.peek();
      boolean isRedial = redial != null && (firstDial == null || redial.rank() < firstDial.rank());
      Waiter waiter = (isRedial ? redials : firstDials).poll();
      if (waiter == null) {
        return;
      }
      if (!waiter.end().isDone()) {
        dialCount++;
        redialCount += isRedial ? 1 : 0;
        var _ =
            waiter
                .end()
                .completeOnTimeout(null, PERMIT_TIMEOUT_NANOS, NANOSECONDS)
                .thenRun(() -> releasePermit(isRedial));
        waiter.onPermit().run();
      }
    }
  }

  private synchronized void releasePermit(boolean isRedial) {
    dialCount--;
    redialCount -= isRedial ? 1 : 0;
    grantPermits();
  }
}
