package dev.coppice.client.search;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.rpc.SearchWindow;
import dev.coppice.protocol.message.CoppiceException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs any number of searches, with few enough in flight that they cannot overload a node. It ends
 * at the first failure. Confined to the client's I/O thread.
 */
public final class BatchSearch {
  private final List<Query> queries;
  private final Function<Query, CompletableFuture<SearchResult>> search;
  private final SearchWindow window;
  private final LongSupplier clock;
  private final SearchResult[] results;
  private final CompletableFuture<List<SearchResult>> future = new CompletableFuture<>();
  private int startedCount;
  private int completedCount;

  /** Prevents recursion when a search completes before it returns. */
  private boolean isStarting;

  public BatchSearch(
      List<Query> queries,
      Function<Query, CompletableFuture<SearchResult>> search,
      Duration clientTimeout,
      LongSupplier clock) {
    this.queries = List.copyOf(queries);
    this.search = search;
    this.clock = clock;
    window =
        SearchWindow.createForTimeout(
            this.queries.stream()
                .map(query -> Objects.requireNonNullElse(query.timeout(), clientTimeout))
                .min(Comparator.naturalOrder())
                .orElse(clientTimeout));
    results = new SearchResult[this.queries.size()];
  }

  public CompletableFuture<List<SearchResult>> start() {
    startSearches();
    return future;
  }

  private void startSearches() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!future.isDone()
        && startedCount < results.length
        && startedCount - completedCount < window.getSize()) {
      int index = startedCount++;
      long searchNumber = window.recordStart();
      long startNanos = clock.getAsLong();
      try {
        var _ =
            search
                .apply(queries.get(index))
                .whenComplete(
                    (result, failure) -> {
                      window.recordAnswer(searchNumber, clock.getAsLong() - startNanos);
                      recordOutcome(index, result, failure);
                    });
      } catch (RuntimeException e) {
        failBatch(index, e);
      }
    }
    isStarting = false;
    if (completedCount == results.length) {
      future.complete(List.of(results));
    }
  }

  private void recordOutcome(int index, SearchResult result, @Nullable Throwable failure) {
    if (failure != null) {
      failBatch(index, CoppiceException.unwrapFailure(failure));
      return;
    }
    results[index] = result;
    completedCount++;
    startSearches();
  }

  private void failBatch(int index, Throwable failure) {
    future.completeExceptionally(
        failure instanceof CoppiceException e
            ? new CoppiceException(e.getCode(), "queries[%d]: %s".formatted(index, e.getMessage()))
            : failure);
  }
}
