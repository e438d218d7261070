package dev.coppice.client;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write, which notices when its caller stops waiting. Completing it early, as
 * {@code cancel} and {@code orTimeout} do, ends the retries. After a {@code get} that timed out or
 * was interrupted, or the early completion of a dependent stage, the write continues, but it yields
 * to writes that start from then on.
 */
final class WriteFuture extends ObservedFuture<@Nullable Void> implements WriteCaller {
  private final AtomicReference<@Nullable Long> waitEndNanos;

  WriteFuture() {
    this(new AtomicReference<>());
  }

  private WriteFuture(AtomicReference<@Nullable Long> waitEndNanos) {
    super(() -> waitEndNanos.compareAndSet(null, System.nanoTime()));
    this.waitEndNanos = waitEndNanos;
  }

  @Override
  public long getNanosSinceWaiting() {
    Long endNanos = waitEndNanos.get();
    return endNanos == null ? 0 : System.nanoTime() - endNanos;
  }

  @Override
  public boolean isAbandoned() {
    return isDone();
  }
}
