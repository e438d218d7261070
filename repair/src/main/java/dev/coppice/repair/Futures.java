package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Control flow for futures that complete on the owner thread. */
final class Futures {
  private Futures() {}

  static CompletableFuture<Void> createCompleted() {
    return CompletableFuture.allOf();
  }

  static CompletableFuture<Void> delay(Scheduler scheduler, long delayNanos) {
    var future = new CompletableFuture<Boolean>();
    scheduler.schedule(delayNanos, () -> future.complete(true));
    return CompletableFuture.allOf(future);
  }

  /** Runs {@code step} until it yields false. Unlike recursion, this takes constant memory. */
  static CompletableFuture<Void> repeat(
      Scheduler scheduler, Supplier<CompletableFuture<Boolean>> step) {
    var future = new CompletableFuture<Boolean>();
    runStep(scheduler, step, future);
    return CompletableFuture.allOf(future);
  }

  /** Runs {@code task} for each item, at most {@code maxCount} at a time, until one fails. */
  static <T> CompletableFuture<Void> forEach(
      Scheduler scheduler,
      Collection<T> items,
      int maxCount,
      Function<T, CompletableFuture<?>> task) {
    var remaining = new ArrayDeque<>(items);
    Supplier<CompletableFuture<Boolean>> step =
        () ->
            remaining.isEmpty()
                ? completedFuture(false)
                : task.apply(remaining.remove()).thenApply(_ -> true);
    var workers = new CompletableFuture<?>[Math.min(maxCount, remaining.size())];
    Arrays.setAll(workers, _ -> repeat(scheduler, step).whenComplete((_, _) -> remaining.clear()));
    return CompletableFuture.allOf(workers);
  }

  private static void runStep(
      Scheduler scheduler,
      Supplier<CompletableFuture<Boolean>> step,
      CompletableFuture<Boolean> future) {
    var _ =
        createCompleted()
            .thenCompose(_ -> step.get())
            .whenComplete(
                (hasNext, failure) -> {
                  if (failure != null) {
                    future.completeExceptionally(failure);
                  } else if (hasNext) {
                    scheduler.defer(() -> runStep(scheduler, step, future));
                  } else {
                    future.complete(true);
                  }
                });
  }
}
