package dev.coppice.client;

import org.jspecify.annotations.Nullable;

/**
 * The result of a write, which notices when its caller stops waiting. Completing it early, as
 * {@code cancel} and {@code orTimeout} do, ends the retries. After a {@code get} that timed out or
 * was interrupted, or the early completion of a dependent stage, the write continues, but it yields
 * to writes that start from then on.
 */
final class WriteFuture extends ObservedFuture<@Nullable Void> implements WriteCaller {
  WriteFuture() {
    super(new CallerWait());
    callerWait.addStage(this);
  }

  @Override
  public long getNanosSinceWaiting() {
    return callerWait.getNanosSinceWaiting();
  }

  @Override
  public boolean isAbandoned() {
    return isDone();
  }

  /** A future that only wraps this one, as that of {@code allOf}, reports no timeout. */
  @Override
  public boolean mayStopWaitingUndetected() {
    return true;
  }
}
