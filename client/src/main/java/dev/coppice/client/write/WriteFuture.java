package dev.coppice.client.write;

import dev.coppice.protocol.message.WriteToken;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write, which notices when its caller stops waiting. Completing it early, as
 * {@code cancel} and {@code orTimeout} do, ends the retries. After a {@code get} that timed out or
 * was interrupted, or the early completion of a dependent stage, the write continues, but it yields
 * to writes that start from then on.
 */
public final class WriteFuture extends ObservedFuture<@Nullable Void> implements WriteCaller {
  public WriteFuture(LatestTokens latestTokens) {
    super(new CallerWait(latestTokens));
    callerWait.addStage(this);
  }

  @Override
  public boolean complete(@Nullable Void value) {
    callerWait.releaseTokens();
    return super.complete(null);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    callerWait.releaseTokens();
    return super.completeExceptionally(failure);
  }

  @Override
  public @Nullable WriteToken getFinalToken(int shardIndex) {
    return callerWait.getFinalToken(shardIndex);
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
