package dev.coppice.server.query;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one cell that a query's ball meets and that no read has covered. Candidates are
 * ordered by their nearest leaf, and then by the position at which the tree listed them.
 */
final class CellCandidate implements Comparable<CellCandidate> {
  private record Leaf(long id, double lowerBound, @Nullable Leaf next) {}

  final long label;
  private final int position;
  private double lowerBound = Double.POSITIVE_INFINITY;
  private @Nullable Leaf firstLeaf;

  CellCandidate(long label, int position) {
    this.label = label;
    this.position = position;
  }

  double getLowerBound() {
    return lowerBound;
  }

  void addLeaf(long leafId, double leafLowerBound) {
    firstLeaf = new Leaf(leafId, leafLowerBound, firstLeaf);
    lowerBound = Math.min(lowerBound, leafLowerBound);
  }

  /**
   * Removes the leaves that {@code read} covers, and returns whether one within the ball is left.
   */
  boolean retainUncoveredLeaves(@Nullable CellRead read, double radius) {
    if (read != null && read.scanNumber > 0) {
      Leaf leaf = firstLeaf;
      firstLeaf = null;
      lowerBound = Double.POSITIVE_INFINITY;
      for (; leaf != null; leaf = leaf.next()) {
        if (leaf.lowerBound() <= radius && Arrays.binarySearch(read.leafIds, leaf.id()) < 0) {
          addLeaf(leaf.id(), leaf.lowerBound());
        }
      }
    }
    return firstLeaf != null && lowerBound <= radius;
  }

  void forEachLeafId(LongConsumer action) {
    for (Leaf leaf = firstLeaf; leaf != null; leaf = leaf.next()) {
      action.accept(leaf.id());
    }
  }

  @Override
  public int compareTo(CellCandidate other) {
    int order = Double.compare(lowerBound, other.lowerBound);
    return order != 0 ? order : Integer.compare(position, other.position);
  }
}
