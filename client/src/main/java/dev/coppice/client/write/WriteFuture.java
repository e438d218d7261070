package dev.coppice.client.write;

import dev.coppice.protocol.message.WriteToken;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write, which renews its token only while a thread blocks on it or on a dependent
 * stage. Completing either early, as {@code cancel} and {@code orTimeout} do, ends the retries.
 * After a {@code get} that timed out or was interrupted, or once another future has completed a
 * dependent stage, the write continues, but it yields to writes that start from then on.
 */
public final class WriteFuture extends ObservedFuture<@Nullable Void> implements WriteCaller {
  private final Executor ioThread;

  public WriteFuture(LatestTokens latestTokens, Executor ioThread) {
    super(new CallerWait(latestTokens));
    this.ioThread = ioThread;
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
    return callerWait.isAbandoned() || isDone();
  }

  @Override
  public boolean addWaitListener(Runnable listener) {
    return callerWait.addListener(
        () -> {
          try {
            ioThread.execute(listener);
          } catch (RejectedExecutionException _) {
            // Closing the client has failed the write.
          }
        });
  }

  /** A future that only wraps this one, as that of {@code allOf}, reports no wait. */
  @Override
  public boolean mayStopWaitingUndetected() {
    return true;
  }

  @Override
  public boolean isExpectedToWait() {
    // A thread that has just blocked is a dependent too.
    return !isDone() && (getNumberOfDependents() == 0 || callerWait.isWaiting());
  }
}
