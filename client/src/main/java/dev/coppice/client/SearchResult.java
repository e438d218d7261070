package dev.coppice.client;

import dev.coppice.client.search.NeighborList;
import dev.coppice.protocol.message.CellProfile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The neighbors of a query, sorted by distance and then by unsigned id. */
public sealed interface SearchResult {
  List<Neighbor> neighbors();

  Stats stats();

  /**
   * Returns false only if no further point qualifies. With a maximum distance, an exact result
   * returns true only if {@code k} has cut it off. A partial result always returns true.
   */
  boolean hasMore();

  /** Returns the JSON object of each neighbor, after {@link Query#withPayload}; otherwise none. */
  default List<String> payloads() {
    return neighbors() instanceof NeighborList list ? list.payloads : List.of();
  }

  /** Returns the argument of {@link Query#withCursor}. Null at the end and in a partial result. */
  default @Nullable String nextCursor() {
    return neighbors() instanceof NeighborList list && list.nextCursor != null
        ? list.nextCursor.toText()
        : null;
  }

  /** Returns the cost of each scan, after {@link Query#withProfile}; otherwise none. */
  default List<CellProfile> profile() {
    return neighbors() instanceof NeighborList list ? list.profile : List.of();
  }

  /** One point. {@code id} is unsigned. */
  record Neighbor(long id, double squaredDistance) {
    /** Returns the distance in the collection's metric: Euclidean, or 1 minus the similarity. */
    public double distance() {
      return Math.sqrt(squaredDistance);
    }
  }

  /** The work that the query caused. */
  record Stats(int cellsVisited, int nodesVisited, long vectorsScanned) {}

  /** The exact nearest neighbors. */
  record Exact(List<Neighbor> neighbors, Stats stats) implements SearchResult {
    public static Exact create(List<Neighbor> neighbors, Stats stats, boolean hasMore) {
      return new Exact(new NeighborList(neighbors, List.of(), List.of(), hasMore, null), stats);
    }

    @Override
    public boolean hasMore() {
      return !(neighbors instanceof NeighborList list) || list.hasMore;
    }
  }

  /**
   * The nearest neighbors outside {@code missingCells}. Only a query that allows it gets this.
   *
   * @param exactWithinDistance no point nearer than this is missing
   */
  record Partial(
      List<Neighbor> neighbors, Stats stats, List<Long> missingCells, double exactWithinDistance)
      implements SearchResult {
    @Override
    public boolean hasMore() {
      return true;
    }
  }
}
