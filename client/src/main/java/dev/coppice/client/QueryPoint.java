package dev.coppice.client;

import dev.coppice.client.SearchResult.Exact;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.SearchResult.Partial;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the point of a search by id in its result. A search can omit it, because ties go to lower
 * ids, and because a write can replace it after its vector was read.
 */
final class QueryPoint {
  private QueryPoint() {}

  /** Returns the nearest {@code k - 1} others, and {@code id} at distance 0. */
  static SearchResult includeInResult(long id, int k, SearchResult result) {
    List<Neighbor> others =
        result.neighbors().stream().filter(neighbor -> neighbor.id() != id).toList();
    List<Neighbor> neighbors =
        Stream.concat(Stream.of(new Neighbor(id, 0)), others.stream().limit(k - 1L))
            .sorted(
                Comparator.comparingDouble(Neighbor::squaredDistance)
                    .thenComparing(Neighbor::id, Long::compareUnsigned))
            .toList();
    return switch (result) {
      case Exact exact ->
          Exact.create(neighbors, exact.stats(), exact.hasMore() || others.size() >= k);
      case Partial partial ->
          new Partial(
              neighbors, partial.stats(), partial.missingCells(), partial.exactWithinDistance());
    };
  }
}
