package dev.coppice.server.http;

import dev.coppice.client.SearchResult;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Runs the searches of one batch with a bounded number in flight. Thread-safe. */
final class SearchBatch {
  static final int MAX_IN_FLIGHT_COUNT = 256;

  private static final SearchOutcome NOT_STARTED =
      new SearchOutcome.Failure(
          ApiError.create(
              ErrorCode.DEADLINE_EXCEEDED,
              "the search did not start within %d ms of its batch"
                  .formatted(Limits.MAX_TIMEOUT_MILLIS)));

  private final Cluster cluster;
  private final List<Search> searches;
  private final BooleanSupplier isCancelled;
  private final SearchOutcome[] outcomes;
  private final long startNanos = System.nanoTime();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicInteger remainingCount;
  private final CompletableFuture<List<SearchOutcome>> completion = new CompletableFuture<>();

  private SearchBatch(Cluster cluster, List<Search> searches, BooleanSupplier isCancelled) {
    this.cluster = cluster;
    this.searches = searches;
    this.isCancelled = isCancelled;
    outcomes = new SearchOutcome[searches.size()];
    remainingCount = new AtomicInteger(searches.size());
  }

  /** Returns the outcomes in the order of {@code searches}. No search starts after cancellation. */
  static CompletableFuture<List<SearchOutcome>> runSearches(
      Cluster cluster, List<Search> searches, BooleanSupplier isCancelled) {
    if (searches.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    var batch = new SearchBatch(cluster, searches, isCancelled);
    for (int slot = 0; slot < Math.min(MAX_IN_FLIGHT_COUNT, searches.size()); slot++) {
      batch.startNextSearch();
    }
    return batch.completion;
  }

  /** Starts searches until one is in flight. A loop, so that immediate results do not recurse. */
  private void startNextSearch() {
    for (int next; (next = nextIndex.getAndIncrement()) < searches.size(); ) {
      int index = next;
      CompletableFuture<SearchOutcome> outcome = startSearch(searches.get(index));
      if (!outcome.isDone()) {
        var _ =
            outcome.thenAccept(
                value -> {
                  recordOutcome(index, value);
                  startNextSearch();
                });
        return;
      }
      recordOutcome(index, outcome.join());
    }
  }

  private CompletableFuture<SearchOutcome> startSearch(Search search) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (isCancelled.getAsBoolean() || elapsedMillis > Limits.MAX_TIMEOUT_MILLIS) {
      return CompletableFuture.completedFuture(NOT_STARTED);
    }
    CompletableFuture<SearchResult> result =
        CompletableFuture.completedFuture(search).thenCompose(cluster::search);
    return result
        .<SearchOutcome>thenApply(SearchOutcome.Success::new)
        .exceptionally(failure -> new SearchOutcome.Failure(ApiError.fromFailure(failure)));
  }

  private void recordOutcome(int index, SearchOutcome outcome) {
    outcomes[index] = outcome;
    if (remainingCount.decrementAndGet() == 0) {
      completion.complete(List.of(outcomes));
    }
  }
}
