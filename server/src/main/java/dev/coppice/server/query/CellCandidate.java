package dev.coppice.server.query;

/**
 * A cell with a leaf that a query's ball meets and that no read had covered. Candidates are ordered
 * by their nearest such leaf, and then by the position at which the tree listed them.
 */
record CellCandidate(long label, double lowerBound, int position)
    implements Comparable<CellCandidate> {
  @Override
  public int compareTo(CellCandidate other) {
    int order = Double.compare(lowerBound, other.lowerBound);
    return order != 0 ? order : Integer.compare(position, other.position);
  }
}
