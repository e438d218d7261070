package dev.coppice.bench.oracle;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Optional;

/**
 * A search result that claims to be exact. Its ball contains the points that sort at or before its
 * last neighbor, or every point if it has fewer than {@code k} neighbors.
 *
 * @param startNanos a time at or before the query was sent, on the clock of the writes
 * @param endNanos a time at or after the result arrived
 * @param filter the ball has only the points that match it
 */
public record Answer(
    float[] query,
    int k,
    long startNanos,
    long endNanos,
    long[] ids,
    double[] squaredDistances,
    IdFilter filter) {
  public Answer(
      float[] query, int k, long startNanos, long endNanos, long[] ids, double[] squaredDistances) {
    this(query, k, startNanos, endNanos, ids, squaredDistances, IdFilter.ALL);
  }

  /** Returns a copy whose interval is longer by {@code marginNanos} at both ends. */
  public Answer widenInterval(long marginNanos) {
    return new Answer(
        query, k, startNanos - marginNanos, endNanos + marginNanos, ids, squaredDistances, filter);
  }

  double getSquaredRadius() {
    return ids.length < k ? Double.POSITIVE_INFINITY : squaredDistances[k - 1];
  }

  boolean isInBall(long id, double squaredDistance) {
    return filter.matches(id) && (ids.length < k || compareTo(k - 1, id, squaredDistance) >= 0);
  }

  /**
   * Returns the index of the neighbor with this id and distance, or -1. Requires sorted neighbors.
   */
  int findNeighbor(long id, double squaredDistance) {
    int low = 0;
    int high = ids.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareTo(middle, id, squaredDistance);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** Describes a defect that is visible without the data: the size, a repeated id or the order. */
  Optional<String> findStructuralDefect() {
    if (ids.length > k || ids.length != squaredDistances.length) {
      return Optional.of(
          "%d ids and %d distances were returned for k=%d"
              .formatted(ids.length, squaredDistances.length, k));
    }
    var seenIds = new LongOpenHashSet(ids.length);
    for (int index = 0; index < ids.length; index++) {
      if (!(squaredDistances[index] >= 0)) {
        return Optional.of(describeNeighbor(index) + " has no valid distance");
      }
      if (!filter.matches(ids[index])) {
        return Optional.of(describeNeighbor(index) + " fails the filter");
      }
      if (!seenIds.add(ids[index])) {
        return Optional.of(describeNeighbor(index) + " is a duplicate");
      }
      if (index > 0 && compareTo(index - 1, ids[index], squaredDistances[index]) > 0) {
        return Optional.of(describeNeighbor(index) + " is out of order");
      }
    }
    return Optional.empty();
  }

  String describeNeighbor(int index) {
    return describePoint(ids[index], squaredDistances[index]);
  }

  static String describePoint(long id, double squaredDistance) {
    return "id=%s at squared_distance=%s".formatted(Long.toUnsignedString(id), squaredDistance);
  }

  private int compareTo(int index, long id, double squaredDistance) {
    int order = Double.compare(squaredDistances[index], squaredDistance);
    return order != 0 ? order : Long.compareUnsigned(ids[index], id);
  }
}
