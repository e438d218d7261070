package dev.coppice.geometry.routing;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The current query of a {@link RoutingTree} and the entries that it has yet to expand. */
final class Traversal {
  private final float[] query;
  private final ArrayList<TreeEntry> entries = new ArrayList<>();
  private final DoubleArrayList lowerBounds = new DoubleArrayList();
  private final BallCandidates candidates;
  private final OwnerSearch ownerSearch = new OwnerSearch();
  private long queryNumber = 1;
  private @Nullable TreeEntry likelyLeaf;

  Traversal(int dimension) {
    query = new float[dimension];
    candidates = new BallCandidates(dimension);
  }

  /** Starts a traversal. A repeated query keeps its number, so cached distances stay valid. */
  void start(float[] rows, int offset) {
    if (!Arrays.equals(query, 0, query.length, rows, offset, offset + query.length)) {
      System.arraycopy(rows, offset, query, 0, query.length);
      queryNumber++;
    }
    likelyLeaf = null;
    entries.clear();
    lowerBounds.clear();
  }

  /**
   * Returns the leaf in which the caller expects the query. It only saves the search for anchors.
   */
  @Nullable TreeEntry getLikelyLeaf() {
    return likelyLeaf;
  }

  void setLikelyLeaf(@Nullable TreeEntry leaf) {
    likelyLeaf = leaf;
  }

  float[] getQuery() {
    return query;
  }

  BallCandidates getCandidates() {
    return candidates;
  }

  /** Returns a positive number that changes whenever the query does. */
  long getQueryNumber() {
    return queryNumber;
  }

  OwnerSearch getOwnerSearch() {
    return ownerSearch;
  }

  /** Returns a value up to {@code radius}; a higher lower bound makes {@code entry} irrelevant. */
  double getBoundLimit(TreeEntry entry, double radius) {
    return entry.owner != null && ownerSearch.isActive()
        ? ownerSearch.getBoundLimit(entry.owner)
        : radius;
  }

  void push(TreeEntry entry, double lowerBound) {
    if (entry.owner != null && ownerSearch.isActive()) {
      ownerSearch.offerLeaf(entry, entry.owner, lowerBound);
    } else {
      entries.add(entry);
      lowerBounds.add(lowerBound);
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the lower bound of the entry that {@link #pop} returns next. */
  double peekLowerBound() {
    return lowerBounds.topDouble();
  }

  TreeEntry pop() {
    lowerBounds.popDouble();
    return entries.removeLast();
  }
}
