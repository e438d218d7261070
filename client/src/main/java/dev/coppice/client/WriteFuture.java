package dev.coppice.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write, which notices when its caller stops waiting. Completing it early, as
 * {@code cancel} and {@code orTimeout} do, ends the retries. After a {@code get} that timed out or
 * was interrupted the write continues, but it yields to writes that start from then on.
 */
final class WriteFuture extends CompletableFuture<@Nullable Void> implements WriteCaller {
  private boolean hasWaitEnded;
  private long waitEndNanos;

  @Override
  public @Nullable Void get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      recordWaitEnd();
      throw e;
    }
  }

  @Override
  public @Nullable Void get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      recordWaitEnd();
      throw e;
    }
  }

  @Override
  public synchronized long getNanosSinceWaiting() {
    return hasWaitEnded ? System.nanoTime() - waitEndNanos : 0;
  }

  @Override
  public boolean isAbandoned() {
    return isDone();
  }

  private synchronized void recordWaitEnd() {
    if (!hasWaitEnded) {
      hasWaitEnded = true;
      waitEndNanos = System.nanoTime();
    }
  }
}
