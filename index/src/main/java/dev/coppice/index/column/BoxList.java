package dev.coppice.index.column;

import java.util.Arrays;

/** The bounding boxes of sets of quantized locations. A box without locations meets nothing. */
public final class BoxList {
  /** For each box: south, north, west, east. */
  private final int[] edges;

  BoxList(int count) {
    edges = new int[4 * count];
    Arrays.setAll(edges, index -> index % 2 == 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
  }

  void include(int box, int latitude, int longitude) {
    edges[4 * box] = Math.min(edges[4 * box], latitude);
    edges[4 * box + 1] = Math.max(edges[4 * box + 1], latitude);
    edges[4 * box + 2] = Math.min(edges[4 * box + 2], longitude);
    edges[4 * box + 3] = Math.max(edges[4 * box + 3], longitude);
  }

  boolean isTallerThanWide(int box) {
    return (long) edges[4 * box + 1] - edges[4 * box]
        > (long) edges[4 * box + 3] - edges[4 * box + 2];
  }

  public int size() {
    return edges.length / 4;
  }

  public boolean intersects(int box, QuantizedBox other) {
    boolean reachesWest = edges[4 * box + 3] >= other.west();
    boolean reachesEast = edges[4 * box + 2] <= other.east();
    return edges[4 * box + 1] >= other.south()
        && edges[4 * box] <= other.north()
        && (other.isWrapped() ? reachesWest || reachesEast : reachesWest && reachesEast);
  }

  public boolean isWithin(int box, QuantizedBox other) {
    boolean isPastWest = edges[4 * box + 2] >= other.west();
    boolean isBeforeEast = edges[4 * box + 3] <= other.east();
    return edges[4 * box] >= other.south()
        && edges[4 * box + 1] <= other.north()
        && (other.isWrapped() ? isPastWest || isBeforeEast : isPastWest && isBeforeEast);
  }
}
