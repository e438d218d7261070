package dev.coppice.client;

import dev.coppice.client.SearchResult.Exact;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.SearchResult.Partial;
import java.util.ArrayList;
import java.util.List;

/** Keeps the point of a search by id in its result, although ties otherwise go to lower ids. */
final class QueryPoint {
  private QueryPoint() {}

  /** Replaces the last neighbor by {@code id} if all {@code k} have its vector and lower ids. */
  static SearchResult includeInResult(long id, int k, SearchResult result) {
    if (result.neighbors().size() < k
        || result.neighbors().getLast().squaredDistance() > 0
        || Long.compareUnsigned(result.neighbors().getLast().id(), id) >= 0) {
      return result;
    }
    var neighbors = new ArrayList<>(result.neighbors());
    neighbors.set(k - 1, new Neighbor(id, 0));
    return switch (result) {
      case Exact exact -> new Exact(List.copyOf(neighbors), exact.stats());
      case Partial partial ->
          new Partial(
              List.copyOf(neighbors),
              partial.stats(),
              partial.missingCells(),
              partial.exactWithinDistance());
    };
  }
}
