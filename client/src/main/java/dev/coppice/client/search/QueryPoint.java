package dev.coppice.client.search;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Exact;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.SearchResult.Partial;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.payload.Payloads;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the point of a search by id in its first page. A search can omit it, because ties go to
 * lower ids, and because a write can replace it after its vector was read.
 */
public final class QueryPoint {
  private QueryPoint() {}

  /**
   * Returns the nearest {@code k - 1} others, and {@code id} at distance 0, if its {@code payload}
   * matches the filter.
   */
  public static SearchResult includeInResult(
      long id, byte[] payload, BoundQuery bound, SearchResult result) {
    Query query = bound.query();
    Condition filter = bound.options() == null ? null : bound.options().filter();
    int oldIndex = findIndex(result.neighbors(), id);
    if ((oldIndex >= 0 && result.neighbors().get(oldIndex).squaredDistance() == 0)
        || query.options().cursor() != null
        || (filter != null && !new ConditionEvaluator(filter).matches(id, payload))) {
      return result;
    }
    PayloadSelection selection = query.options().payloadSelection();
    var neighbors = new ArrayList<>(result.neighbors());
    var payloads = new ArrayList<>(result.payloads());
    int droppedIndex = oldIndex >= 0 ? oldIndex : query.k() - 1;
    boolean hasMore = result.hasMore() || (oldIndex < 0 && droppedIndex < neighbors.size());
    removeIfPresent(neighbors, droppedIndex);
    removeIfPresent(payloads, droppedIndex);
    var cursor =
        new SearchCursor(bound.cursor().collectionId(), bound.cursor().after(), id)
            .advance(neighbors);
    int index =
        (int)
            neighbors.stream()
                .filter(
                    other ->
                        other.squaredDistance() == 0 && Long.compareUnsigned(other.id(), id) < 0)
                .count();
    neighbors.add(index, new Neighbor(id, 0));
    if (selection != null) {
      payloads.add(index, Payloads.toJson(selection.apply(payload)));
    }
    boolean hasCursor = hasMore && result instanceof Exact;
    var list =
        new NeighborList(
            neighbors, List.copyOf(payloads), result.profile(), hasMore, hasCursor ? cursor : null);
    return switch (result) {
      case Exact exact -> new Exact(list, exact.stats());
      case Partial partial ->
          new Partial(list, partial.stats(), partial.missingCells(), partial.exactWithinDistance());
    };
  }

  private static int findIndex(List<Neighbor> neighbors, long id) {
    int index = neighbors.size() - 1;
    while (index >= 0 && neighbors.get(index).id() != id) {
      index--;
    }
    return index;
  }

  private static void removeIfPresent(List<?> list, int index) {
    if (index < list.size()) {
      list.remove(index);
    }
  }
}
