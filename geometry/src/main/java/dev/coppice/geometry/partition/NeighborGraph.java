package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.DistanceEstimator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The approximate nearest neighbors of each point of a sample, found with O(n^1.5) distances. Each
 * point is stored in the buckets of its few nearest pivots and searches the bucket of the nearest.
 */
final class NeighborGraph {
  static final int NEIGHBOR_COUNT = 6;
  private static final int BUCKETS_PER_POINT = 3;

  /** A bucket holds this many points per pivot at most, which bounds the time for duplicates. */
  private static final int MAX_BUCKET_SIZE_PER_PIVOT = 4;

  private static final int MIN_BUCKET_CAPACITY = 600;

  /** A pivot this much farther than the nearest belongs to another cluster, and is not used. */
  private static final double MAX_SQUARED_PIVOT_RATIO = 2;

  private static final int POINTS_PER_TASK = 1024;

  private final int[][] neighbors;
  private final double[][] squaredDistances;

  /**
   * The points must be in random order, because the first ones become the pivots.
   *
   * @param isParallel whether to use the common fork-join pool, which does not change the result
   */
  NeighborGraph(List<float[]> points, boolean isParallel) {
    neighbors = new int[points.size()][NEIGHBOR_COUNT];
    squaredDistances = new double[points.size()][NEIGHBOR_COUNT];
    int pivotCount = Math.max(1, (int) Math.sqrt(2.0 * points.size()) - 32);
    CenterTable pivots = Vectors.createTable(points.subList(0, pivotCount));
    int[][] bucketsByPoint = new int[points.size()][];
    streamIndexes(Math.ceilDiv(points.size(), POINTS_PER_TASK), isParallel)
        .forEach(task -> findBuckets(points, task * POINTS_PER_TASK, pivots, bucketsByPoint));
    int bucketCapacity = Math.max(MIN_BUCKET_CAPACITY, MAX_BUCKET_SIZE_PER_PIVOT * pivotCount);
    IntList[] storedPoints = Vectors.createIndexLists(pivotCount);
    IntList[] searchingPoints = Vectors.createIndexLists(pivotCount);
    for (int point = 0; point < points.size(); point++) {
      searchingPoints[bucketsByPoint[point][0]].add(point);
      for (int bucket : bucketsByPoint[point]) {
        if (storedPoints[bucket].size() < bucketCapacity) {
          storedPoints[bucket].add(point);
        }
      }
    }
    streamIndexes(pivotCount, isParallel)
        .filter(bucket -> !searchingPoints[bucket].isEmpty())
        .forEach(
            bucket ->
                searchBucket(points, storedPoints[bucket].toIntArray(), searchingPoints[bucket]));
  }

  /** Returns the neighbor of the given rank, from 0; meaningless if its distance is infinite. */
  int getNeighbor(int point, int rank) {
    return neighbors[point][rank];
  }

  /** Returns the distance to the neighbor of the given rank, or infinity if none was found. */
  double getDistance(int point, int rank) {
    return Math.sqrt(squaredDistances[point][rank]);
  }

  private static IntStream streamIndexes(int count, boolean isParallel) {
    return isParallel ? IntStream.range(0, count).parallel() : IntStream.range(0, count);
  }

  /** Sets the buckets, nearest first, of the points of the task that starts at firstPoint. */
  private static void findBuckets(
      List<float[]> points, int firstPoint, CenterTable pivots, int[][] bucketsByPoint) {
    DistanceEstimator estimator = pivots.createEstimator();
    double[] pivotDistances = new double[pivots.getCenterCount()];
    int[] buckets = new int[Math.min(BUCKETS_PER_POINT, pivotDistances.length)];
    double[] bucketDistances = new double[buckets.length];
    int endPoint = Math.min(firstPoint + POINTS_PER_TASK, points.size());
    for (int point = firstPoint; point < endPoint; point++) {
      estimator.estimateSquaredDistances(points.get(point), pivotDistances);
      selectSmallest(pivotDistances, buckets, bucketDistances);
      int count = buckets.length;
      while (point >= pivotDistances.length
          && bucketDistances[count - 1] > MAX_SQUARED_PIVOT_RATIO * bucketDistances[0]) {
        count--;
      }
      bucketsByPoint[point] = Arrays.copyOf(buckets, count);
    }
  }

  private void searchBucket(List<float[]> points, int[] stored, IntList searching) {
    DistanceEstimator table =
        Vectors.createEstimator(Arrays.stream(stored).mapToObj(points::get).toList());
    double[] distances = new double[stored.length];
    for (int point : searching) {
      table.estimateSquaredDistances(points.get(point), distances);
      int ownIndex = Arrays.binarySearch(stored, point);
      if (ownIndex >= 0) {
        distances[ownIndex] = Double.POSITIVE_INFINITY;
      }
      selectSmallest(distances, neighbors[point], squaredDistances[point]);
      for (int rank = 0; rank < NEIGHBOR_COUNT; rank++) {
        neighbors[point][rank] = stored[neighbors[point][rank]];
      }
    }
  }

  /** Fills {@code smallest} with the smallest values, ascending, and {@code indexes} to match. */
  private static void selectSmallest(double[] values, int[] indexes, double[] smallest) {
    Arrays.fill(smallest, Double.POSITIVE_INFINITY);
    int last = smallest.length - 1;
    for (int index = 0; index < values.length; index++) {
      if (values[index] < smallest[last]) {
        int rank = last;
        for (; rank > 0 && values[index] < smallest[rank - 1]; rank--) {
          smallest[rank] = smallest[rank - 1];
          indexes[rank] = indexes[rank - 1];
        }
        smallest[rank] = values[index];
        indexes[rank] = index;
      }
    }
  }
}
