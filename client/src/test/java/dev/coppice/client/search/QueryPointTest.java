package dev.coppice.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write has replaced the point between the read of its vector and the search. */
final class QueryPointTest {
  private static final Neighbor POINT = new Neighbor(7, 0);
  private static final Neighbor IDENTICAL = new Neighbor(3, 0);
  private static final Neighbor NEAR = new Neighbor(1, 1);
  private static final Neighbor FAR = new Neighbor(2, 9);

  @Test
  void pointThatHasLeftTheResultReplacesTheLastNeighbor() {
    assertThat(includePoint(IDENTICAL, NEAR, FAR)).containsExactly(IDENTICAL, POINT, NEAR);
    assertThat(includePoint(NEAR)).containsExactly(POINT, NEAR);
  }

  @Test
  void pointThatHasMovedWithinTheResultIsListedOnce() {
    assertThat(includePoint(NEAR, new Neighbor(POINT.id(), 4), FAR))
        .containsExactly(POINT, NEAR, FAR);
  }

  @Test
  void resultHasMoreIfThePointHasReplacedANeighbor() {
    assertThat(includeInCompleteResult(IDENTICAL, NEAR, FAR).hasMore()).isTrue();
    assertThat(includeInCompleteResult(POINT, NEAR, FAR).hasMore()).isFalse();
  }

  private static List<Neighbor> includePoint(Neighbor... neighbors) {
    return includeInCompleteResult(neighbors).neighbors();
  }

  private static SearchResult includeInCompleteResult(Neighbor... neighbors) {
    var result =
        SearchResult.Exact.create(List.of(neighbors), new SearchResult.Stats(1, 1, 1), false);
    var query =
        BoundQuery.create(
            Query.create(new float[1], 3),
            new CollectionRoute(
                CollectionRecord.createDefault(new ClusterSettings(1, 1, 1000, true)), 0));
    return QueryPoint.includeInResult(POINT.id(), Payloads.NONE, query, result);
  }
}
