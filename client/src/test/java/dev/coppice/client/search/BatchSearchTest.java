package dev.coppice.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchSearchTest {
  private static final List<Query> QUERIES =
      IntStream.range(0, 10_000).mapToObj(k -> Query.create(new float[1], k)).toList();
  private static final List<SearchResult> RESULTS =
      QUERIES.stream().map(BatchSearchTest::createResult).toList();
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final CoppiceException overload =
      new CoppiceException(ErrorCode.OVERLOADED, "too many searches");

  private long nowNanos;

  @Test
  void boundsSearchesInFlightAndKeepsOrder() {
    var completions = new ArrayDeque<Runnable>();
    var batch =
        createBatch(
            QUERIES,
            query -> {
              var result = new CompletableFuture<SearchResult>();
              completions.push(() -> result.complete(createResult(query)));
              return result;
            });
    var results = batch.start();
    while (!completions.isEmpty()) {
      assertThat(completions).hasSizeLessThanOrEqualTo(256);
      completions.pop().run();
    }
    assertThat(results).isCompletedWithValue(RESULTS);
  }

  @Test
  void boundsTheBytesOfResultsInFlight() {
    var neighbors =
        new NeighborList(List.of(), List.of("x".repeat(1 << 20)), List.of(), false, null);
    var largeResult = new SearchResult.Exact(neighbors, new SearchResult.Stats(1, 1, 1));
    var openSearches = new ArrayDeque<CompletableFuture<SearchResult>>();
    var batch =
        createBatch(
            QUERIES,
            _ -> {
              openSearches.add(new CompletableFuture<>());
              return openSearches.getLast();
            });
    var results = batch.start();
    int maxOpenCount = 0;
    while (!openSearches.isEmpty()) {
      maxOpenCount = Math.max(maxOpenCount, openSearches.size());
      openSearches.remove().complete(largeResult);
    }
    assertThat(maxOpenCount).isEqualTo(16);
    assertThat(results.resultNow()).hasSameSizeAs(QUERIES);
  }

  @Test
  void acceptsImmediateResultsAndNoQueries() {
    assertThat(createBatch(QUERIES, BatchSearchTest::searchImmediately).start())
        .isCompletedWithValue(RESULTS);
    assertThat(createBatch(List.of(), BatchSearchTest::searchImmediately).start())
        .isCompletedWithValue(List.of());
  }

  @Test
  void failureNamesTheQuery() {
    var failure = new CoppiceException(ErrorCode.UNAVAILABLE, "no majority");
    var batch =
        createBatch(
            QUERIES,
            query ->
                query.k() == 300
                    ? CompletableFuture.failedFuture(failure)
                    : searchImmediately(query));
    assertThat(batch.start().exceptionNow()).hasMessage("queries[300]: no majority");
  }

  /** One server answers in order, and takes a twelfth of the timeout for each search. */
  @Test
  void slowSearchesDoNotWaitForHalfOfTheirTimeout() {
    var completions = new ArrayDeque<Runnable>();
    var batch =
        createBatch(
            QUERIES,
            query -> {
              var result = new CompletableFuture<SearchResult>();
              long startNanos = nowNanos;
              completions.add(
                  () -> {
                    assertThat(nowNanos - startNanos).isLessThan(TIMEOUT.toNanos() / 2);
                    result.complete(createResult(query));
                  });
              return result;
            });
    var results = batch.start();
    while (!completions.isEmpty()) {
      nowNanos += TIMEOUT.toNanos() / 12;
      completions.remove().run();
    }
    assertThat(results).isCompletedWithValue(RESULTS);
  }

  @Test
  void repeatsSearchesThatTheBatchItselfHasOverloaded() {
    var completions = new ArrayDeque<Runnable>();
    var batch =
        createBatch(
            QUERIES,
            query -> {
              var result = new CompletableFuture<SearchResult>();
              boolean isRefused = query.k() > 1000 && completions.size() > 3;
              completions.add(
                  isRefused
                      ? () -> result.completeExceptionally(overload)
                      : () -> result.complete(createResult(query)));
              return result;
            });
    var results = batch.start();
    while (!completions.isEmpty()) {
      completions.remove().run();
    }
    assertThat(results).isCompletedWithValue(RESULTS);
  }

  @Test
  void failsIfASingleSearchIsRefused() {
    var open = new ArrayDeque<CompletableFuture<SearchResult>>();
    var batch =
        createBatch(
            QUERIES,
            _ -> {
              open.add(new CompletableFuture<>());
              return open.getLast();
            });
    var results = batch.start();
    for (int count = 0; count < 10 && !open.isEmpty(); count++) {
      open.remove().completeExceptionally(overload);
    }
    assertThat(results.exceptionNow()).hasMessageEndingWith(": too many searches");
  }

  @Test
  void boundsTheBytesOfFiltersInFlight() {
    Filter filter = Filter.hasId(LongStream.range(0, 100_000).toArray());
    var completions = new ArrayDeque<Runnable>();
    var batch =
        createBatch(
            QUERIES.stream().map(query -> query.withFilter(filter)).toList(),
            query -> {
              var _ = filter.bind(Fields.NONE);
              var result = new CompletableFuture<SearchResult>();
              completions.add(() -> result.complete(createResult(query)));
              return result;
            });
    var results = batch.start();
    while (!completions.isEmpty()) {
      assertThat(completions).hasSizeLessThanOrEqualTo(11);
      completions.remove().run();
    }
    assertThat(results).isCompletedWithValue(RESULTS);
  }

  private BatchSearch createBatch(
      List<Query> queries, Function<Query, CompletableFuture<SearchResult>> search) {
    return new BatchSearch(queries, search, TIMEOUT, () -> nowNanos);
  }

  private static CompletableFuture<SearchResult> searchImmediately(Query query) {
    return CompletableFuture.completedFuture(createResult(query));
  }

  private static SearchResult createResult(Query query) {
    return new SearchResult.Exact(List.of(), new SearchResult.Stats(1, 1, query.k()));
  }
}
