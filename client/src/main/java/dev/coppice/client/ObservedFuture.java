package dev.coppice.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that reports when a caller stops waiting for it or for one of its dependent stages. */
class ObservedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  private final Runnable onWaitEnd;

  /** {@code onWaitEnd} runs before the caller continues, and may run repeatedly. */
  ObservedFuture(Runnable onWaitEnd) {
    this.onWaitEnd = onWaitEnd;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ObservedFuture<>(onWaitEnd);
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      onWaitEnd.run();
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      onWaitEnd.run();
      throw e;
    }
  }

  @Override
  public boolean complete(T value) {
    onWaitEnd.run();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    onWaitEnd.run();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    onWaitEnd.run();
    return super.cancel(mayInterruptIfRunning);
  }
}
