package dev.coppice.index;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Keeps the k smallest entries by (squared distance, unsigned id), with one entry per id: the
 * nearest. Allocates only in its constructor and in the methods that return arrays. Not
 * thread-safe.
 */
public final class NeighborCollector {
  // A binary max-heap in the first `size` elements of both arrays.
  private final long[] ids;
  private final double[] squaredDistances;
  private final LongOpenHashSet idSet;
  private int size;
  private double squaredRadiusLimit = Double.POSITIVE_INFINITY;

  /** Creates an empty collector with an infinite radius. */
  public NeighborCollector(int k) {
    if (k < 1) {
      throw new IllegalArgumentException("k=%d must be positive".formatted(k));
    }
    ids = new long[k];
    squaredDistances = new double[k];
    idSet = new LongOpenHashSet(k, 0.5f);
  }

  /** Adds an entry if it is within the radius and among the k smallest. */
  public void offer(long id, double squaredDistance) {
    if (squaredDistance > squaredRadiusLimit
        || (size == ids.length && !isLess(squaredDistance, id, squaredDistances[0], ids[0]))) {
      return;
    }
    if (idSet.contains(id)) {
      int index = 0;
      while (ids[index] != id) {
        index++;
      }
      if (squaredDistance < squaredDistances[index]) {
        siftDown(ids, squaredDistances, size, index, id, squaredDistance);
      }
      return;
    }
    if (size == ids.length) {
      idSet.remove(ids[0]);
      siftDown(ids, squaredDistances, size, 0, id, squaredDistance);
    } else {
      siftUp(size++, id, squaredDistance);
    }
    idSet.add(id);
  }

  /** Restricts the result to a closed ball and drops entries outside it. Never widens the ball. */
  public void limitRadius(double squaredRadius) {
    if (!(squaredRadius >= 0)) {
      throw new IllegalArgumentException(
          "squaredRadius=%s must not be negative or NaN".formatted(squaredRadius));
    }
    squaredRadiusLimit = Math.min(squaredRadiusLimit, squaredRadius);
    while (size > 0 && squaredDistances[0] > squaredRadiusLimit) {
      idSet.remove(ids[0]);
      size--;
      siftDown(ids, squaredDistances, size, 0, ids[size], squaredDistances[size]);
    }
  }

  /** Returns the k-th squared distance, or the limit while there are fewer than k entries. */
  public double getSquaredRadius() {
    return size == ids.length ? squaredDistances[0] : squaredRadiusLimit;
  }

  /** Returns k. */
  public int getCapacity() {
    return ids.length;
  }

  /** Returns the number of entries, at most k. */
  public int size() {
    return size;
  }

  /** Returns whether an entry has this id. */
  public boolean contains(long id) {
    return idSet.contains(id);
  }

  /** Returns the ids, nearest first. */
  public long[] getIds() {
    long[] sortedIds = Arrays.copyOf(ids, size);
    sortHeap(sortedIds, Arrays.copyOf(squaredDistances, size));
    return sortedIds;
  }

  /** Returns the squared distances in the order of {@link #getIds}. */
  public double[] getSquaredDistances() {
    double[] sorted = Arrays.copyOf(squaredDistances, size);
    Arrays.sort(sorted);
    return sorted;
  }

  private static void sortHeap(long[] ids, double[] distances) {
    for (int last = ids.length - 1; last > 0; last--) {
      long id = ids[last];
      double distance = distances[last];
      ids[last] = ids[0];
      distances[last] = distances[0];
      siftDown(ids, distances, last, 0, id, distance);
    }
  }

  private void siftUp(int start, long id, double squaredDistance) {
    int index = start;
    while (index > 0) {
      int parent = (index - 1) / 2;
      if (!isLess(squaredDistances[parent], ids[parent], squaredDistance, id)) {
        break;
      }
      ids[index] = ids[parent];
      squaredDistances[index] = squaredDistances[parent];
      index = parent;
    }
    ids[index] = id;
    squaredDistances[index] = squaredDistance;
  }

  private static void siftDown(
      long[] ids, double[] distances, int size, int start, long id, double distance) {
    int index = start;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size
          && isLess(distances[child], ids[child], distances[child + 1], ids[child + 1])) {
        child++;
      }
      if (!isLess(distance, id, distances[child], ids[child])) {
        break;
      }
      ids[index] = ids[child];
      distances[index] = distances[child];
      index = child;
    }
    ids[index] = id;
    distances[index] = distance;
  }

  private static boolean isLess(double distance, long id, double otherDistance, long otherId) {
    return distance < otherDistance
        || (distance == otherDistance && Long.compareUnsigned(id, otherId) < 0);
  }
}
