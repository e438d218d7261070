package dev.coppice.index.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the k smallest entries by (squared distance, unsigned id), with one entry per id: the
 * nearest. An offer takes constant time while offers ascend, and otherwise logarithmic time, or
 * linear time if it repeats an id. Allocates only in its constructor and in the methods that return
 * arrays. Not thread-safe.
 */
public final class NeighborCollector {
  private static final long NO_ORIGIN = -1;

  private final long[] ids;
  private final double[] squaredDistances;
  private final Long2LongOpenHashMap originsById;
  private int size;

  /** Whether the entries are a max-heap. Otherwise they are in ascending order. */
  private boolean isHeap;

  private double squaredRadiusLimit = Double.POSITIVE_INFINITY;

  /** Creates an empty collector with an infinite radius. */
  public NeighborCollector(int k) {
    if (k < 1) {
      throw new IllegalArgumentException("k=%d must be positive".formatted(k));
    }
    ids = new long[k];
    squaredDistances = new double[k];
    originsById = new Long2LongOpenHashMap(k + 1, 0.5f);
    originsById.defaultReturnValue(NO_ORIGIN);
  }

  /** Removes all entries and makes the radius infinite. */
  void clear() {
    originsById.clear();
    size = 0;
    isHeap = false;
    squaredRadiusLimit = Double.POSITIVE_INFINITY;
  }

  /** Returns whether an entry is within the radius and precedes the k-th one, if there is one. */
  public boolean isCandidate(long id, double squaredDistance) {
    return squaredDistance <= squaredRadiusLimit
        && (size < ids.length || precedes(id, squaredDistance, getMaxIndex()));
  }

  /** Adds an entry if it is within the radius and among the k smallest. */
  public void offer(long id, double squaredDistance) {
    offer(id, squaredDistance, 0);
  }

  /** Does the same, and keeps with the entry an {@code origin} that is not negative. */
  public void offer(long id, double squaredDistance, long origin) {
    if (!isCandidate(id, squaredDistance)) {
      return;
    }
    if (originsById.putIfAbsent(id, origin) != NO_ORIGIN) {
      lowerDistance(id, squaredDistance, origin);
    } else if (size == ids.length) {
      convertToHeap();
      originsById.remove(ids[0]);
      siftDown(0, size, id, squaredDistance);
    } else if (!isHeap && (size == 0 || !precedes(id, squaredDistance, size - 1))) {
      setEntry(size++, id, squaredDistance);
    } else {
      convertToHeap();
      siftUp(size++, id, squaredDistance);
    }
  }

  private void lowerDistance(long id, double squaredDistance, long origin) {
    convertToHeap();
    int index = 0;
    while (ids[index] != id) {
      index++;
    }
    if (squaredDistance < squaredDistances[index]) {
      originsById.put(id, origin);
      siftDown(index, size, id, squaredDistance);
    }
  }

  private int getMaxIndex() {
    return isHeap ? 0 : size - 1;
  }

  /** Reverses sorted entries, since descending order is a max-heap. */
  private void convertToHeap() {
    for (int low = 0, high = size - 1; !isHeap && low < high; low++, high--) {
      long id = ids[low];
      double squaredDistance = squaredDistances[low];
      setEntry(low, ids[high], squaredDistances[high]);
      setEntry(high, id, squaredDistance);
    }
    isHeap = true;
  }

  private void sortEntries() {
    for (int end = size - 1; isHeap && end > 0; end--) {
      long id = ids[end];
      double squaredDistance = squaredDistances[end];
      setEntry(end, ids[0], squaredDistances[0]);
      siftDown(0, end, id, squaredDistance);
    }
    isHeap = false;
  }

  private void siftUp(int start, long id, double squaredDistance) {
    int index = start;
    while (index > 0 && !precedes(id, squaredDistance, (index - 1) / 2)) {
      int parent = (index - 1) / 2;
      setEntry(index, ids[parent], squaredDistances[parent]);
      index = parent;
    }
    setEntry(index, id, squaredDistance);
  }

  private void siftDown(int start, int end, long id, double squaredDistance) {
    int index = start;
    for (int child = 2 * index + 1; child < end; child = 2 * index + 1) {
      if (child + 1 < end && precedes(ids[child], squaredDistances[child], child + 1)) {
        child++;
      }
      if (!precedes(id, squaredDistance, child)) {
        break;
      }
      setEntry(index, ids[child], squaredDistances[child]);
      index = child;
    }
    setEntry(index, id, squaredDistance);
  }

  private void setEntry(int index, long id, double squaredDistance) {
    ids[index] = id;
    squaredDistances[index] = squaredDistance;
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
    sortEntries();
    while (size > 0 && squaredDistances[size - 1] > squaredRadiusLimit) {
      originsById.remove(ids[--size]);
    }
  }

  /** Returns the k-th squared distance, or the limit while there are fewer than k entries. */
  public double getSquaredRadius() {
    return size == ids.length ? squaredDistances[getMaxIndex()] : squaredRadiusLimit;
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
    return originsById.containsKey(id);
  }

  /** Returns the origin of the entry with this id. */
  public long getOrigin(long id) {
    return originsById.get(id);
  }

  /** Returns a copy of the entries. */
  Neighbors toNeighbors() {
    return new Neighbors(getIds(), getSquaredDistances(), getSquaredRadius(), List.of());
  }

  /** Returns the ids, nearest first. */
  public long[] getIds() {
    sortEntries();
    return Arrays.copyOf(ids, size);
  }

  /** Returns the squared distances in the order of {@link #getIds}. */
  public double[] getSquaredDistances() {
    sortEntries();
    return Arrays.copyOf(squaredDistances, size);
  }
}
