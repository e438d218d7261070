package dev.coppice.client.write;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future that reports when a caller starts or stops waiting for it or for one of its dependent
 * stages. A caller that completes any of them, as {@code cancel} and {@code orTimeout} do, abandons
 * the write. The JDK calls none of those methods when one stage completes another.
 */
public class ObservedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  final CallerWait callerWait;

  ObservedFuture(CallerWait callerWait) {
    this.callerWait = callerWait;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return trackStage(new ObservedFuture<U>(callerWait));
  }

  /** The JDK's minimal stage does not use {@link #newIncompleteFuture}. */
  @Override
  public CompletionStage<T> minimalCompletionStage() {
    return copy();
  }

  /** Runs {@code block}, and counts the calling thread as waiting for each of {@code futures}. */
  public static void runWaiting(
      Collection<? extends CompletableFuture<?>> futures, Runnable block) {
    List<CallerWait> waits =
        futures.stream()
            .filter(ObservedFuture.class::isInstance)
            .map(future -> ((ObservedFuture<?>) future).callerWait)
            .toList();
    try {
      waits.forEach(CallerWait::enterWait);
      block.run();
    } finally {
      waits.forEach(CallerWait::leaveWait);
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    abandonWrite();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean complete(T value) {
    abandonWrite();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    abandonWrite();
    return super.completeExceptionally(failure);
  }

  /** It precedes the completion, after which the caller may change the write's arrays. */
  private void abandonWrite() {
    if (!isDone()) {
      callerWait.recordAbandonment();
    }
  }

  @Override
  public T join() {
    try {
      callerWait.enterWait();
      return super.join();
    } finally {
      callerWait.leaveWait();
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      callerWait.enterWait();
      return super.get();
    } catch (InterruptedException e) {
      callerWait.recordEnd();
      throw e;
    } finally {
      callerWait.leaveWait();
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      callerWait.enterWait();
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      callerWait.recordEnd();
      throw e;
    } finally {
      callerWait.leaveWait();
    }
  }

  // If other is complete, the JDK lets it create the stage of each of these methods.

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return trackStage(super.applyToEither(other, action));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return trackStage(super.applyToEitherAsync(other, action));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
    return trackStage(super.applyToEitherAsync(other, action, executor));
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return trackStage(super.acceptEither(other, action));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return trackStage(super.acceptEitherAsync(other, action));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return trackStage(super.acceptEitherAsync(other, action, executor));
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return trackStage(super.runAfterEither(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return trackStage(super.runAfterEitherAsync(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return trackStage(super.runAfterEitherAsync(other, action, executor));
  }

  private <U> CompletableFuture<U> trackStage(CompletableFuture<U> stage) {
    callerWait.addStage(stage);
    return stage;
  }
}
