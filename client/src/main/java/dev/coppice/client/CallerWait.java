package dev.coppice.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** The last instant at which the caller of a write is known to have waited. Thread-safe. */
final class CallerWait {
  private final List<Future<?>> stages = new ArrayList<>();
  private long waitingNanos = System.nanoTime();
  private boolean hasEnded;

  /** The wait ends if {@code stage}, which depends on the write, completes before the write. */
  synchronized void addStage(Future<?> stage) {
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
      waitingNanos = nowNanos;
    }
  }
}
