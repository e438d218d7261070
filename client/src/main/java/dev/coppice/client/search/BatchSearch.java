package dev.coppice.client.search;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Runs any number of searches, with few enough in flight that they cannot overload a node. A search
 * that is refused for overload is repeated in a smaller window, unless it has run alone. Any other
 * failure ends the batch. Confined to the client's I/O thread.
 */
public final class BatchSearch {
  private final List<Query> queries;
  private final Function<Query, CompletableFuture<SearchResult>> search;
  private final SearchWindow window;
  private final LongSupplier clock;
  private final SearchResult[] results;
  private final CompletableFuture<List<SearchResult>> future = new CompletableFuture<>();
  private final IntArrayFIFOQueue pendingIndexes = new IntArrayFIFOQueue();
  private int openCount;
  private long openFilterBytes;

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
    IntStream.range(0, results.length).forEach(pendingIndexes::enqueue);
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
        && !pendingIndexes.isEmpty()
        && openCount < window.getSize()
        && openFilterBytes < SearchWindow.MAX_FILTER_BYTES) {
      int index = pendingIndexes.dequeueInt();
      try {
        startSearch(index);
      } catch (RuntimeException e) {
        failBatch(index, e);
      }
    }
    isStarting = false;
    if (!future.isDone() && openCount == 0) {
      future.complete(List.of(results));
    }
  }

  private void startSearch(int index) {
    Query query = queries.get(index);
    boolean isAlone = window.getSize() == 1;
    long searchNumber = window.recordStart();
    long startNanos = clock.getAsLong();
    CompletableFuture<SearchResult> outcome = search.apply(query);
    Filter filter = query.options().filter();
    long filterBytes = filter == null ? 0 : filter.estimateBoundBytes();
    openCount++;
    openFilterBytes += filterBytes;
    var _ =
        outcome.whenComplete(
            (result, failure) -> {
              openCount--;
              openFilterBytes -= filterBytes;
              if (failure == null) {
                window.recordResult(result);
                window.recordAnswer(searchNumber, clock.getAsLong() - startNanos);
                results[index] = result;
              } else if (!isAlone && isOverload(failure)) {
                window.recordOverload(searchNumber);
                pendingIndexes.enqueueFirst(index);
              } else {
                failBatch(index, CoppiceException.unwrapFailure(failure));
              }
              startSearches();
            });
  }

  private static boolean isOverload(Throwable failure) {
    return CoppiceException.unwrapFailure(failure) instanceof CoppiceException e
        && e.getCode() == ErrorCode.OVERLOADED;
  }

  private void failBatch(int index, Throwable failure) {
    future.completeExceptionally(
        failure instanceof CoppiceException e
            ? new CoppiceException(e.getCode(), "queries[%d]: %s".formatted(index, e.getMessage()))
            : failure);
  }
}
