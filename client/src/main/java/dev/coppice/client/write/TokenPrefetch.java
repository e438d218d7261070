package dev.coppice.client.write;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.NameBinding;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the tokens of a name's collection once. An asynchronous write on which no thread blocks
 * has only the tokens from before its call returned, and most rows are stale without one.
 * Thread-safe.
 */
public final class TokenPrefetch {
  /** An ID shard that takes longer must not delay the writes to the others. */
  public static final int TIMEOUT_MILLIS = 2000;

  private @Nullable CompletableFuture<Boolean> fetch;
  private int collectionId = NameBinding.NO_COLLECTION;

  /**
   * Returns the fetch for the collection of {@code record}, which {@code start} begins if there is
   * none. It completes normally within the timeout.
   */
  public synchronized CompletableFuture<?> getFetch(
      @Nullable CollectionRecord record, Supplier<CompletableFuture<CollectionRecord>> start) {
    if (fetch == null || (fetch.isDone() && record != null && record.getId() != collectionId)) {
      collectionId = record == null ? NameBinding.NO_COLLECTION : record.getId();
      fetch =
          start
              .get()
              .handle((fetched, _) -> fetched != null && recordCollection(fetched))
              .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return fetch;
  }

  private synchronized boolean recordCollection(CollectionRecord record) {
    collectionId = record.getId();
    return true;
  }
}
