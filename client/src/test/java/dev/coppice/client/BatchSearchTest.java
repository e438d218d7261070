package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchSearchTest {
  private static final List<Query> QUERIES =
      IntStream.range(0, 10_000).mapToObj(k -> Query.create(new float[1], k)).toList();
  private static final List<SearchResult> RESULTS =
      QUERIES.stream().map(BatchSearchTest::createResult).toList();

  @Test
  void boundsSearchesInFlightAndKeepsOrder() {
    var completions = new ArrayDeque<Runnable>();
    var batch =
        new BatchSearch(
            QUERIES,
            query -> {
              var result = new CompletableFuture<SearchResult>();
              completions.push(() -> result.complete(createResult(query)));
              return result;
            });
    var results = batch.start();
    while (!completions.isEmpty()) {
      assertThat(completions).hasSizeLessThanOrEqualTo(BatchSearch.MAX_IN_FLIGHT_COUNT);
      completions.pop().run();
    }
    assertThat(results).isCompletedWithValue(RESULTS);
  }

  @Test
  void acceptsImmediateResultsAndNoQueries() {
    assertThat(new BatchSearch(QUERIES, BatchSearchTest::searchImmediately).start())
        .isCompletedWithValue(RESULTS);
    assertThat(new BatchSearch(List.of(), BatchSearchTest::searchImmediately).start())
        .isCompletedWithValue(List.of());
  }

  @Test
  void failureNamesTheQuery() {
    var failure = new CoppiceException(ErrorCode.UNAVAILABLE, "no majority");
    var batch =
        new BatchSearch(
            QUERIES,
            query ->
                query.k() == 300
                    ? CompletableFuture.failedFuture(failure)
                    : searchImmediately(query));
    assertThat(batch.start().exceptionNow()).hasMessage("queries[300]: no majority");
  }

  private static CompletableFuture<SearchResult> searchImmediately(Query query) {
    return CompletableFuture.completedFuture(createResult(query));
  }

  private static SearchResult createResult(Query query) {
    return new SearchResult.Exact(List.of(), new SearchResult.Stats(1, 1, query.k()));
  }
}
