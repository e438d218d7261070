package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Spreads a long iteration over turns of an event loop, so that messages and timers do not wait for
 * its end. A visit to each of 2,000 replicas takes over 10 ms, mostly in cache misses.
 *
 * <p>The first slice runs within the call, and so does {@code onDone} if no other is needed.
 */
public final class TimeSlices {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  private TimeSlices() {}

  /** Passes each of {@code items}, which must not change meanwhile, to {@code action}. */
  public static <T> void forEach(
      Scheduler scheduler, List<T> items, Consumer<? super T> action, Runnable onDone) {
    Iterator<T> iterator = items.iterator();
    repeatStep(
        scheduler,
        () -> {
          if (iterator.hasNext()) {
            action.accept(iterator.next());
          }
          return iterator.hasNext();
        },
        onDone);
  }

  /** Calls {@code step} until it returns false. */
  public static void repeatStep(Scheduler scheduler, BooleanSupplier step, Runnable onDone) {
    long endNanos = scheduler.nanoTime() + SLICE_NANOS;
    while (step.getAsBoolean()) {
      if (scheduler.nanoTime() >= endNanos) {
        scheduler.deferToNextTurn(() -> repeatStep(scheduler, step, onDone));
        return;
      }
    }
    onDone.run();
  }
}
