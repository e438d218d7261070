package dev.coppice.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The last instant at which the caller of a write is known to have waited. Thread-safe. */
final class CallerWait {
  /**
   * How long a caller counts as waiting behind a future whose timeouts are invisible, such as that
   * of {@code allOf}. With 0, concurrent writes of one id would refuse each other.
   */
  static final long WRAPPED_WAIT_NANOS = SECONDS.toNanos(1);

  private final List<CompletableFuture<?>> stages = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final boolean isDivided;
  private long waitingNanos = startNanos;
  private int blockedThreadCount;
  private boolean hasEnded;

  /** A write that {@code isDivided} has no limit, since its parts would make each other stale. */
  CallerWait(boolean isDivided) {
    this.isDivided = isDivided;
  }

  synchronized void addBlockedThreads(int count) {
    blockedThreadCount += count;
  }

  /** The wait ends if {@code stage}, which depends on the write, completes before the write. */
  synchronized void addStage(CompletableFuture<?> stage) {
    stages.add(stage);
  }

  synchronized void recordEnd() {
    updateState(System.nanoTime());
    hasEnded = true;
  }

  /** See {@link WriteCaller#getNanosSinceWaiting}. */
  synchronized long getNanosSinceWaiting() {
    long nowNanos = System.nanoTime();
    updateState(nowNanos);
    return nowNanos - waitingNanos;
  }

  private void updateState(long nowNanos) {
    hasEnded = hasEnded || stages.stream().anyMatch(Future::isDone);
    if (!hasEnded) {
      long limitNanos = startNanos + WRAPPED_WAIT_NANOS;
      boolean isLimited = nowNanos > limitNanos && !isDivided && isWrapped();
      waitingNanos = isLimited ? Math.max(waitingNanos, limitNanos) : nowNanos;
    }
  }

  /** Each stage but the first is a dependent of another, and so is each blocked thread. */
  private boolean isWrapped() {
    return stages.stream().mapToInt(CompletableFuture::getNumberOfDependents).sum()
        > stages.size() - 1 + blockedThreadCount;
  }
}
