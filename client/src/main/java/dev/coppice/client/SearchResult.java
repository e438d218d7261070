package dev.coppice.client;

import java.util.List;

/** The neighbors of a query, sorted by distance and then by unsigned id. */
public sealed interface SearchResult {
  List<Neighbor> neighbors();

  Stats stats();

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
  record Exact(List<Neighbor> neighbors, Stats stats) implements SearchResult {}

  /**
   * The nearest neighbors outside {@code missingCells}. Only a query that allows it gets this.
   *
   * @param exactWithinDistance no point nearer than this is missing
   */
  record Partial(
      List<Neighbor> neighbors, Stats stats, List<Long> missingCells, double exactWithinDistance)
      implements SearchResult {}
}
