package dev.coppice.index;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Keeps the k smallest entries by (squared distance, unsigned id), with one entry per id: the
 * nearest. Entries are kept sorted, so offering them in ascending order is fastest. Allocates only
 * in its constructor and in the methods that return arrays. Not thread-safe.
 */
public final class NeighborCollector {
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

  /** Returns whether an entry is within the radius and precedes the k-th one, if there is one. */
  boolean isCandidate(long id, double squaredDistance) {
    return squaredDistance <= squaredRadiusLimit
        && (size < ids.length || precedes(id, squaredDistance, size - 1));
  }

  /** Adds an entry if it is within the radius and among the k smallest. */
  public void offer(long id, double squaredDistance) {
    boolean isLast = size == 0 || !precedes(id, squaredDistance, size - 1);
    if (squaredDistance > squaredRadiusLimit || (isLast && size == ids.length)) {
      return;
    }
    // The entries from the new one's index move up, over the one at `vacated`.
    int vacated;
    if (idSet.contains(id)) {
      vacated = 0;
      while (ids[vacated] != id) {
        vacated++;
      }
      if (squaredDistance >= squaredDistances[vacated]) {
        return;
      }
    } else {
      if (size == ids.length) {
        idSet.remove(ids[--size]);
      }
      idSet.add(id);
      vacated = size++;
    }
    int index = isLast ? vacated : findIndex(id, squaredDistance, vacated);
    if (index < vacated) {
      System.arraycopy(ids, index, ids, index + 1, vacated - index);
      System.arraycopy(squaredDistances, index, squaredDistances, index + 1, vacated - index);
    }
    ids[index] = id;
    squaredDistances[index] = squaredDistance;
  }

  /**
   * Returns the first index below {@code end} whose entry the given one precedes, or {@code end}.
   */
  private int findIndex(long id, double squaredDistance, int end) {
    int low = 0;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (precedes(id, squaredDistance, middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private boolean precedes(long id, double squaredDistance, int index) {
    return squaredDistance < squaredDistances[index]
        || (squaredDistance == squaredDistances[index] && Long.compareUnsigned(id, ids[index]) < 0);
  }

  /** Restricts the result to a closed ball and drops entries outside it. Never widens the ball. */
  public void limitRadius(double squaredRadius) {
    if (!(squaredRadius >= 0)) {
      throw new IllegalArgumentException(
          "squaredRadius=%s must not be negative or NaN".formatted(squaredRadius));
    }
    squaredRadiusLimit = Math.min(squaredRadiusLimit, squaredRadius);
    while (size > 0 && squaredDistances[size - 1] > squaredRadiusLimit) {
      idSet.remove(ids[--size]);
    }
  }

  /** Returns the k-th squared distance, or the limit while there are fewer than k entries. */
  public double getSquaredRadius() {
    return size == ids.length ? squaredDistances[size - 1] : squaredRadiusLimit;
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
    return Arrays.copyOf(ids, size);
  }

  /** Returns the squared distances in the order of {@link #getIds}. */
  public double[] getSquaredDistances() {
    return Arrays.copyOf(squaredDistances, size);
  }
}
