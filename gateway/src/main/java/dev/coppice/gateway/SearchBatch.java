package dev.coppice.gateway;

import dev.coppice.client.SearchResult;
import dev.coppice.client.search.SearchWindow;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.SearchOutcome;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Runs the searches of one batch. Thread-safe. The window of searches in flight grows with each
 * fast answer and halves after a slow one, so that expensive searches do not take all the credits
 * that the node's HTTP clients share. A search that waits for an unavailable cell holds no credit,
 * so each such outcome allows one more search beyond the window.
 */
final class SearchBatch {
  private static final int MIN_WINDOW_SIZE = 4;
  private static final Duration TARGET_LATENCY = Duration.ofMillis(25);

  /** A result that takes this long has waited for a credit. */
  private static final long CONGESTED_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final SearchOutcome NOT_STARTED =
      new SearchOutcome.Failure(
          ApiError.create(
              ErrorCode.DEADLINE_EXCEEDED,
              "the search did not start within %d ms of its batch"
                  .formatted(Limits.MAX_TIMEOUT_MILLIS)));

  private final Function<Search, CompletableFuture<SearchResult>> runSearch;
  private final List<Search> searches;
  private final BooleanSupplier isCancelled;
  private final SearchOutcome[] outcomes;
  private final LongSupplier clock;
  private final long startNanos;
  private final CompletableFuture<List<SearchOutcome>> completion = new CompletableFuture<>();
  private final SearchWindow window = new SearchWindow(MIN_WINDOW_SIZE, TARGET_LATENCY);
  private final int maxWindowSize;
  private int outageAllowance;
  private int startedCount;
  private int finishedCount;

  private SearchBatch(
      Function<Search, CompletableFuture<SearchResult>> runSearch,
      List<Search> searches,
      long maxFilterBytes,
      BooleanSupplier isCancelled,
      LongSupplier clock) {
    maxWindowSize =
        Math.clamp(
            SearchWindow.MAX_FILTER_BYTES / Math.max(1, maxFilterBytes), 1, Integer.MAX_VALUE);
    this.runSearch = runSearch;
    this.searches = searches;
    this.isCancelled = isCancelled;
    outcomes = new SearchOutcome[searches.size()];
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  /** Returns the outcomes in the order of {@code searches}. No search starts after cancellation. */
  static CompletableFuture<List<SearchOutcome>> runSearches(
      Function<Search, CompletableFuture<SearchResult>> runSearch,
      List<Search> searches,
      long maxFilterBytes,
      BooleanSupplier isCancelled,
      LongSupplier clock) {
    if (searches.isEmpty()) {
      return CompletableFuture.completedFuture(new ArrayList<>());
    }
    var batch = new SearchBatch(runSearch, searches, maxFilterBytes, isCancelled, clock);
    batch.startSearches();
    return batch.completion;
  }

  /** Fills the window. A loop, so that immediate results do not recurse. */
  private void startSearches() {
    for (int next; (next = takeNextIndex()) >= 0; ) {
      int index = next;
      long searchStartNanos = clock.getAsLong();
      CompletableFuture<SearchOutcome> outcome = startSearch(searches.get(index));
      if (outcome.isDone()) {
        recordOutcome(index, outcome.join(), searchStartNanos);
      } else {
        var _ =
            outcome.thenAccept(
                value -> {
                  recordOutcome(index, value, searchStartNanos);
                  startSearches();
                });
      }
    }
  }

  /** Returns the index of the search to start now, or -1. */
  private synchronized int takeNextIndex() {
    if (startedCount == searches.size()
        || startedCount - finishedCount
            >= Math.min(maxWindowSize, window.getSize()) + outageAllowance) {
      return -1;
    }
    window.recordStart();
    return startedCount++;
  }

  private CompletableFuture<SearchOutcome> startSearch(Search search) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - startNanos);
    if (isCancelled.getAsBoolean() || elapsedMillis > Limits.MAX_TIMEOUT_MILLIS) {
      return CompletableFuture.completedFuture(NOT_STARTED);
    }
    CompletableFuture<SearchResult> result =
        CompletableFuture.completedFuture(search).thenCompose(runSearch);
    return result
        .<SearchOutcome>thenApply(SearchOutcome.Success::new)
        .exceptionally(failure -> new SearchOutcome.Failure(ApiError.fromFailure(failure)));
  }

  private void recordOutcome(int index, SearchOutcome outcome, long searchStartNanos) {
    outcomes[index] = outcome;
    if (outcome instanceof SearchOutcome.Success(SearchResult result)) {
      window.recordResult(result);
    }
    if (countOutcome(index, isUnavailable(outcome), clock.getAsLong() - searchStartNanos)
        == searches.size()) {
      var result = new ArrayList<>(List.of(outcomes));
      // The caller frees each outcome by removing it from the result.
      Arrays.fill(outcomes, NOT_STARTED);
      completion.complete(result);
    }
  }

  private static boolean isUnavailable(SearchOutcome outcome) {
    return switch (outcome) {
      case SearchOutcome.Success(SearchResult result) -> result instanceof SearchResult.Partial;
      case SearchOutcome.Failure(ApiError error) ->
          error.code().equals(ErrorCode.UNAVAILABLE.name());
    };
  }

  /** Adjusts the window, and returns the number of finished searches. */
  private synchronized int countOutcome(int index, boolean isUnavailable, long latencyNanos) {
    if (isUnavailable) {
      outageAllowance++;
    } else if (latencyNanos > CONGESTED_LATENCY_NANOS) {
      outageAllowance /= 2;
    }
    if (!isUnavailable || latencyNanos < TARGET_LATENCY.toNanos()) {
      window.recordAnswer(index, latencyNanos);
    }
    return ++finishedCount;
  }
}
