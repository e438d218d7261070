package dev.coppice.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that reports when a caller stops waiting for it or for one of its dependent stages. */
class ObservedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  final CallerWait callerWait;

  ObservedFuture(CallerWait callerWait) {
    this.callerWait = callerWait;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    var stage = new ObservedFuture<U>(callerWait);
    callerWait.addStage(stage);
    return stage;
  }

  /** The JDK's minimal stage does not use {@link #newIncompleteFuture}. */
  @Override
  public CompletionStage<T> minimalCompletionStage() {
    return copy();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      callerWait.recordEnd();
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      callerWait.recordEnd();
      throw e;
    }
  }
}
