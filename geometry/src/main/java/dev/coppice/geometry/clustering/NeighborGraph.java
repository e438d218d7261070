package dev.coppice.geometry.clustering;

import dev.coppice.geometry.DistanceEstimator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The approximate nearest neighbors of each point of a sample, found with O(n log n) distances: the
 * best of the points that share a bucket with it in a few random projection trees, and of its
 * neighbors' neighbors.
 */
public final class NeighborGraph {
  public static final int NEIGHBOR_COUNT = 6;

  /** A level separates two points of one cluster with a probability of up to 15%. */
  private static final int LEVELS_PER_TREE = 2;

  private static final int MIN_TREE_COUNT = 3;
  private static final int MAX_BUCKET_SIZE = 320;

  /**
   * A task divides a range of this size depth first, which keeps its points in the CPU's caches.
   */
  private static final int MAX_TASK_POINT_COUNT = 1 << 15;

  private static final int MEDIAN_SAMPLE_SIZE = 31;
  private static final int NO_NEIGHBOR = -1;

  /** A node of a tree: the points {@code order[start]} to {@code order[end - 1]}. */
  private record Range(int start, int end, long seed) {}

  private final List<float[]> points;
  private final boolean isParallel;

  /** Both arrays have {@link #NEIGHBOR_COUNT} entries for each point, nearest first. */
  private final int[] neighbors;

  private final double[] squaredDistances;

  /**
   * Builds the graph.
   *
   * @param isParallel whether to use the common fork-join pool, which does not change the result
   */
  public NeighborGraph(List<float[]> points, boolean isParallel) {
    this.points = points;
    this.isParallel = isParallel;
    neighbors = new int[points.size() * NEIGHBOR_COUNT];
    squaredDistances = new double[neighbors.length];
    Arrays.fill(neighbors, NO_NEIGHBOR);
    Arrays.fill(squaredDistances, Double.POSITIVE_INFINITY);
    int levelCount =
        Integer.SIZE - Integer.numberOfLeadingZeros((points.size() - 1) / MAX_BUCKET_SIZE);
    int treeCount = levelCount == 0 ? 1 : Math.max(MIN_TREE_COUNT, levelCount / LEVELS_PER_TREE);
    int[] order = new int[points.size()];
    for (int tree = 0; tree < treeCount; tree++) {
      Arrays.setAll(order, index -> index);
      List<Range> level = List.of(new Range(0, order.length, tree));
      while (!level.isEmpty()) {
        level =
            (isParallel ? level.parallelStream() : level.stream())
                .flatMap(range -> runTask(order, range))
                .toList();
      }
    }
    addNeighborsOfNeighbors(order);
  }

  /** Returns the neighbor of the given rank, from 0, or the point itself if none was found. */
  int getNeighbor(int point, int rank) {
    int neighbor = neighbors[point * NEIGHBOR_COUNT + rank];
    return neighbor == NO_NEIGHBOR ? point : neighbor;
  }

  boolean hasNeighbor(int point, int other) {
    for (int rank = 0; rank < NEIGHBOR_COUNT; rank++) {
      if (neighbors[point * NEIGHBOR_COUNT + rank] == other) {
        return true;
      }
    }
    return false;
  }

  /** Returns the distance to the neighbor of the given rank, or infinity if none was found. */
  double getDistance(int point, int rank) {
    return Math.sqrt(squaredDistances[point * NEIGHBOR_COUNT + rank]);
  }

  /** Returns the ranges that remain to be divided. */
  private Stream<Range> runTask(int[] order, Range range) {
    if (range.end() - range.start() > MAX_TASK_POINT_COUNT) {
      return divideOrSearch(order, range);
    }
    var pending = new ArrayDeque<>(List.of(range));
    while (!pending.isEmpty()) {
      divideOrSearch(order, pending.pop()).forEach(pending::push);
    }
    return Stream.empty();
  }

  /** Halves the range across the line through two of its points, or searches it if it is small. */
  private Stream<Range> divideOrSearch(int[] order, Range range) {
    int size = range.end() - range.start();
    if (size <= MAX_BUCKET_SIZE) {
      searchBucket(Arrays.copyOfRange(order, range.start(), range.end()));
      return Stream.empty();
    }
    SplittableRandom random = new SplittableRandom(range.seed());
    float[] first = points.get(order[range.start() + random.nextInt(size)]);
    float[] second = points.get(order[range.start() + random.nextInt(size)]);
    double[] projections = new double[size];
    for (int index = 0; index < size; index++) {
      float[] point = points.get(order[range.start() + index]);
      projections[index] = estimateDistance(point, first) - estimateDistance(point, second);
    }
    double median =
        random
            .ints(MEDIAN_SAMPLE_SIZE, 0, size)
            .mapToDouble(index -> projections[index])
            .sorted()
            .toArray()[MEDIAN_SAMPLE_SIZE / 2];
    int middle = range.start();
    for (int index = 0; index < size; index++) {
      if (projections[index] < median || (projections[index] == median && random.nextBoolean())) {
        IntArrays.swap(order, middle++, range.start() + index);
      }
    }
    return Stream.of(
            new Range(range.start(), middle, random.nextLong()),
            new Range(middle, range.end(), random.nextLong()))
        .filter(half -> half.start() < half.end());
  }

  private void searchBucket(int[] bucket) {
    DistanceEstimator table =
        Vectors.createEstimator(Arrays.stream(bucket).mapToObj(points::get).toList());
    double[] distances = new double[bucket.length];
    for (int point : bucket) {
      table.estimateSquaredDistances(points.get(point), distances);
      int last = point * NEIGHBOR_COUNT + NEIGHBOR_COUNT - 1;
      for (int index = 0; index < bucket.length; index++) {
        if (distances[index] < squaredDistances[last]) {
          offerNeighbor(point, bucket[index], distances[index]);
        }
      }
    }
  }

  /** In the order of a tree, consecutive points share their neighbors, which are then cached. */
  private void addNeighborsOfNeighbors(int[] order) {
    int[] known = neighbors.clone();
    IntStream indexes = Arrays.stream(order);
    (isParallel ? indexes.parallel() : indexes)
        .forEach(
            point -> {
              for (int rank = 0; rank < NEIGHBOR_COUNT; rank++) {
                int neighbor = known[point * NEIGHBOR_COUNT + rank];
                for (int next = 0; next < NEIGHBOR_COUNT && neighbor != NO_NEIGHBOR; next++) {
                  int other = known[neighbor * NEIGHBOR_COUNT + next];
                  if (other != NO_NEIGHBOR) {
                    offerNeighbor(
                        point, other, estimateDistance(points.get(point), points.get(other)));
                  }
                }
              }
            });
  }

  private void offerNeighbor(int point, int other, double squaredDistance) {
    int first = point * NEIGHBOR_COUNT;
    int slot = first + NEIGHBOR_COUNT - 1;
    if (other == point || squaredDistance >= squaredDistances[slot]) {
      return;
    }
    for (int index = first; index <= slot; index++) {
      if (neighbors[index] == other) {
        return;
      }
    }
    for (; slot > first && squaredDistance < squaredDistances[slot - 1]; slot--) {
      squaredDistances[slot] = squaredDistances[slot - 1];
      neighbors[slot] = neighbors[slot - 1];
    }
    squaredDistances[slot] = squaredDistance;
    neighbors[slot] = other;
  }

  private static double estimateDistance(float[] first, float[] second) {
    return DistanceEstimator.estimateSquaredDistance(first, second, 0);
  }
}
