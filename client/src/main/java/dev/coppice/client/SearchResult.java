package dev.coppice.client;

import java.util.List;

/** The neighbors of a query, sorted by distance and then by unsigned id. */
public sealed interface SearchResult {
  List<Neighbor> neighbors();

  Stats stats();

  /**
   * Returns false only if no further point qualifies. With a maximum distance, an exact result
   * returns true only if {@code k} has cut it off. A partial result always returns true.
   */
  boolean hasMore();

  /** One point. {@code id} is unsigned. */
  record Neighbor(long id, double squaredDistance) {
    /** Returns the Euclidean distance. */
    public double distance() {
      return Math.sqrt(squaredDistance);
    }
  }

  /** The work that the query caused. */
  record Stats(int cellsVisited, int nodesVisited, long vectorsScanned) {}

  /** The exact nearest neighbors. */
  record Exact(List<Neighbor> neighbors, Stats stats) implements SearchResult {
    public static Exact create(List<Neighbor> neighbors, Stats stats, boolean hasMore) {
      return new Exact(hasMore ? List.copyOf(neighbors) : new CompleteNeighbors(neighbors), stats);
    }

    @Override
    public boolean hasMore() {
      return !(neighbors instanceof CompleteNeighbors);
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
