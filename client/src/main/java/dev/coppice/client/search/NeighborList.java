package dev.coppice.client.search;

import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.protocol.message.CellProfile;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The neighbors of a search, with the rest of its result. The list carries that, because another
 * component of {@link SearchResult.Exact} would break the callers' record patterns.
 */
public final class NeighborList extends AbstractList<Neighbor> implements RandomAccess {
  public final List<String> payloads;
  public final List<CellProfile> profile;
  public final boolean hasMore;
  public final @Nullable SearchCursor nextCursor;
  private final List<Neighbor> neighbors;

  public NeighborList(
      List<Neighbor> neighbors,
      List<String> payloads,
      List<CellProfile> profile,
      boolean hasMore,
      @Nullable SearchCursor nextCursor) {
    this.neighbors = List.copyOf(neighbors);
    this.payloads = payloads;
    this.profile = profile;
    this.hasMore = hasMore;
    this.nextCursor = nextCursor;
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
