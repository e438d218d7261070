package dev.coppice.geometry;

/** A position in the order of a query's neighbors: by squared distance, then by unsigned id. */
public record NeighborPosition(double squaredDistance, long id) {
  /** Precedes every neighbor. */
  public static final NeighborPosition START = new NeighborPosition(-1, 0);

  public boolean precedes(long otherId, double otherSquaredDistance) {
    return squaredDistance < otherSquaredDistance
        || (squaredDistance == otherSquaredDistance && Long.compareUnsigned(id, otherId) < 0);
  }
}
