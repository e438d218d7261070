package dev.coppice.client.search;

import dev.coppice.client.Query;
import dev.coppice.client.QueryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.collection.Cosine;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.SearchOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that has been checked against its collection, in the Euclidean terms of the nodes.
 *
 * @param maxCosineDistance the caller's limit, or infinity; NaN in a Euclidean collection
 */
public record BoundQuery(
    Query query, SearchCursor cursor, @Nullable SearchOptions options, double maxCosineDistance) {
  public static BoundQuery create(Query query, CollectionRoute route) {
    Limits.checkSearch(query.vector(), query.k(), route.getSpec().dimension());
    Limits.checkMaxDistance(query.maxDistance());
    if (!route.isCosine()) {
      return bindOptions(query, route, Double.NaN);
    }
    var unitQuery =
        new Query(
            Cosine.normalizeQuery(query.vector()),
            query.k(),
            query.allowPartial(),
            query.timeout(),
            Cosine.convertMaxDistance(query.maxDistance()),
            query.options());
    return bindOptions(unitQuery, route, query.maxDistance());
  }

  /** Returns how many of the ascending distances count. A rounded radius can admit a few more. */
  int countWithinDistance(double[] squaredDistances) {
    int count = squaredDistances.length;
    while (count > 0
        && Cosine.convertSquaredDistance(squaredDistances[count - 1]) > maxCosineDistance) {
      count--;
    }
    return count;
  }

  /** Returns the result in the collection's metric. Its cursor stays Euclidean. */
  public SearchResult convertResult(SearchResult result) {
    if (Double.isNaN(maxCosineDistance)) {
      return result;
    }
    var old = (NeighborList) result.neighbors();
    var neighbors = new ArrayList<Neighbor>(old.size());
    for (Neighbor neighbor : old) {
      // In binary floating point, the root of a square is exact.
      double distance = Cosine.convertSquaredDistance(neighbor.squaredDistance());
      neighbors.add(new Neighbor(neighbor.id(), distance * distance));
    }
    var list = new NeighborList(neighbors, old.payloads, old.profile, old.hasMore, old.nextCursor);
    if (!(result instanceof SearchResult.Partial partial)) {
      return new SearchResult.Exact(list, result.stats());
    }
    double bound = partial.exactWithinDistance();
    return new SearchResult.Partial(
        list,
        partial.stats(),
        partial.missingCells(),
        Cosine.convertSquaredDistance(Math.max(0, Math.nextDown(bound * bound))));
  }

  private static BoundQuery bindOptions(
      Query query, CollectionRoute route, double maxCosineDistance) {
    QueryOptions options = query.options();
    SearchCursor cursor = SearchCursor.parse(options.cursor(), route.getSpec().id());
    if (options.equals(QueryOptions.NONE)) {
      return new BoundQuery(query, cursor, null, maxCosineDistance);
    }
    Limits.checkMaxCellCount(options.maxCellCount(), query.allowPartial());
    Condition filter =
        options.filter() == null ? null : Limits.bindFilter(options.filter(), route.getFields());
    if (cursor.skippedId() != null) {
      var skip = new Condition.Not(new Condition.HasId(new long[] {cursor.skippedId()}));
      filter = filter == null ? skip : new Condition.All(List.of(filter, skip));
    }
    return new BoundQuery(
        query,
        cursor,
        new SearchOptions(
            filter,
            cursor.after(),
            options.payloadSelection(),
            options.isProfiled(),
            options.maxCellCount(),
            /* maxPayloadBytes= */ 0),
        maxCosineDistance);
  }
}
