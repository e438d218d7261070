package dev.coppice.client.write;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.NameBinding;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the tokens of a name's collection once. An asynchronous write on which no thread blocks
 * has only the tokens from before its call returned, and most rows are stale without one.
 * Thread-safe.
 */
public final class TokenPrefetch {
  /** An ID shard that lags further behind the others must not delay the writes to them. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private @Nullable CompletableFuture<Boolean> fetch;
  private int collectionId = NameBinding.NO_COLLECTION;

  /**
   * Returns the fetch for the collection of {@code record}, which {@code start} begins if there is
   * none. It completes normally, at the latest once no token has arrived for 2 s.
   *
   * @param start takes a listener to run for each token
   */
  public synchronized CompletableFuture<?> getFetch(
      @Nullable CollectionRecord record,
      Function<Runnable, CompletableFuture<CollectionRecord>> start) {
    if (fetch == null || (fetch.isDone() && record != null && record.getId() != collectionId)) {
      collectionId = record == null ? NameBinding.NO_COLLECTION : record.getId();
      var progressNanos = new AtomicLong(System.nanoTime());
      fetch =
          start
              .apply(() -> progressNanos.set(System.nanoTime()))
              .handle((fetched, _) -> fetched != null && recordCollection(fetched));
      completeWhenIdle(fetch, progressNanos);
    }
    return fetch;
  }

  private static void completeWhenIdle(CompletableFuture<Boolean> fetch, AtomicLong progressNanos) {
    long delayNanos = progressNanos.get() + IDLE_TIMEOUT_NANOS - System.nanoTime();
    if (delayNanos <= 0) {
      fetch.complete(false);
    } else if (!fetch.isDone()) {
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> completeWhenIdle(fetch, progressNanos));
    }
  }

  private synchronized boolean recordCollection(CollectionRecord record) {
    collectionId = record.getId();
    return true;
  }
}
