package dev.coppice.client;

import dev.coppice.client.SearchResult.Neighbor;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The neighbors of a search for which no further point qualifies. The list's type carries that,
 * because another component of {@link SearchResult.Exact} would break the callers' record patterns.
 */
final class CompleteNeighbors extends AbstractList<Neighbor> implements RandomAccess {
  private final List<Neighbor> neighbors;

  CompleteNeighbors(List<Neighbor> neighbors) {
    this.neighbors = List.copyOf(neighbors);
  }

  @Override
  public Neighbor get(int index) {
    return neighbors.get(index);
  }

  @Override
  public int size() {
    return neighbors.size();
  }
}
