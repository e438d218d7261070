package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.ScoreKernels;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Groups rows into parts recursively. A group is divided where balls, a neighbor graph or a 2-means
 * hyperplane separate its clusters, and while it is too large. Outliers are pooled and grouped
 * again, because one distant row would coarsen the codes of its whole part.
 *
 * <p>The grouping affects only speed, so overflow and NaN need only leave it terminating.
 */
final class Partitioner {
  private static final int MAX_PART_ROW_COUNT = 32_768;
  private static final int MAX_PART_COMPONENT_COUNT = 1 << 22;
  private static final int MIN_PART_ROW_COUNT = 96;
  private static final int SAMPLE_COUNT = 256;
  private static final int BALL_SAMPLE_COUNT = 1024;

  /** A cluster below {@link #MIN_PART_ROW_COUNT} is cheaper as a part than in the pool. */
  private static final int MIN_CLUSTER_ROW_COUNT = 12;

  /**
   * A cluster of up to this many rows may share a part with others; see {@link CoplanarClusters}.
   */
  private static final int MAX_SMALL_CLUSTER_ROW_COUNT = 256;

  /** The time for the neighbor graph grows with the square of its sample. */
  private static final int ROWS_PER_GRAPH_SAMPLE = 20;

  private static final int MAX_GRAPH_SAMPLE_COUNT = 6400;

  /**
   * Where a graph finds no clusters, a second one samples a row for this many that a part can hold.
   * It resolves the clusters of which the first had too few rows.
   */
  private static final int ROWS_PER_DENSE_SAMPLE = 32;

  private static final int MIN_RESAMPLED_CLUSTER_COUNT = 8;

  /** Each round on the pool of outliers starts this much deeper. */
  private static final int DEPTH_PER_ROUND = 3;

  /** Below this depth only median splits follow, which bounds the build time for any input. */
  private static final int MAX_DEPTH = 24;

  /** The most rows in a gap, relative to the smaller side. A normal distribution has 0.32. */
  private static final float MAX_GAP_FRACTION = 0.1f;

  /** A row is an outlier if its squared norm exceeds the 90th percentile by this factor. */
  private static final float OUTLIER_FACTOR = 2.5f;

  /** It is one too if it exceeds the median by this factor, since a pool has many outliers. */
  private static final float MEDIAN_OUTLIER_FACTOR = 16;

  private final VectorSource source;
  private final int dimension;
  private final int maxPartRowCount;
  private final int denseSampleCount;
  private final SplittableRandom random = new SplittableRandom(0);
  private final List<int[]> parts = new ArrayList<>();
  private final IntArrayList outliers;
  private final Runnable checkCancellation;
  private final float[] vector;

  private Partitioner(
      VectorSource source, int dimension, IntArrayList outliers, Runnable checkCancellation) {
    this.checkCancellation = checkCancellation;
    this.outliers = outliers;
    this.source = source;
    this.dimension = dimension;
    maxPartRowCount = getMaxPartRowCount(dimension);
    denseSampleCount = Math.max(SAMPLE_COUNT, maxPartRowCount / ROWS_PER_DENSE_SAMPLE);
    vector = new float[dimension];
  }

  static int getMaxPartRowCount(int dimension) {
    return Math.min(MAX_PART_ROW_COUNT, MAX_PART_COMPONENT_COUNT / dimension);
  }

  /**
   * Returns the rows of each part, and adds the other rows to {@code outliers}. May reorder {@code
   * rows}.
   *
   * @param round how often these rows have been outliers before; later rounds split less
   */
  static List<int[]> partitionRows(
      VectorSource source,
      int[] rows,
      int dimension,
      int round,
      IntArrayList outliers,
      Runnable checkCancellation) {
    var partitioner = new Partitioner(source, dimension, outliers, checkCancellation);
    partitioner.divideRows(rows, round * DEPTH_PER_ROUND, rows.length);
    return partitioner.parts;
  }

  /**
   * Divides rows further. A neighbor graph of nearly the same rows as an earlier one would find
   * little, so only a group of at most {@code maxGraphRowCount} rows gets one.
   */
  private void divideRows(int[] rows, int depth, int maxGraphRowCount) {
    checkCancellation.run();
    boolean isTooLarge = rows.length > maxPartRowCount;
    if (!isTooLarge && (rows.length <= ScoreKernels.BLOCK_SIZE || depth >= MAX_DEPTH)) {
      parts.add(rows);
      return;
    }
    if (depth < MAX_DEPTH && tryDivideByBalls(rows, depth, maxGraphRowCount)) {
      return;
    }
    boolean triesGraph = depth < MAX_DEPTH && rows.length <= maxGraphRowCount;
    if (triesGraph && tryDivideByClusters(rows, depth, SAMPLE_COUNT)) {
      return;
    }
    if (isTooLarge || rows.length >= 4 * MIN_PART_ROW_COUNT) {
      divideByHyperplane(rows, depth, triesGraph ? rows.length / 8 : maxGraphRowCount);
    } else {
      addWithoutOutliers(rows);
    }
  }

  private boolean tryDivideByBalls(int[] rows, int depth, int maxGraphRowCount) {
    if (rows.length <= MIN_PART_ROW_COUNT) {
      return false;
    }
    int sampleCount =
        Math.min(
            Math.min(rows.length, BALL_SAMPLE_COUNT), Math.max(SAMPLE_COUNT, maxPartRowCount / 8));
    var balls =
        new SeparatedBalls(
            sampleVectors(rows, sampleCount),
            dimension,
            Math.ceilDiv(MIN_PART_ROW_COUNT * sampleCount, rows.length));
    if (balls.getCount() == 0) {
      return false;
    }
    for (IntArrayList group : groupRows(rows, balls.getCount() + 1, balls::findBall)) {
      divideOrPoolRows(group.toIntArray(), depth, maxGraphRowCount);
    }
    return true;
  }

  private boolean tryDivideByClusters(int[] rows, int depth, int minSampleCount) {
    int sampleCount =
        Math.min(
            Math.max(rows.length / ROWS_PER_GRAPH_SAMPLE, minSampleCount),
            Math.min(rows.length, MAX_GRAPH_SAMPLE_COUNT));
    var clusters =
        new SampledClusters(
            sampleVectors(rows, sampleCount),
            dimension,
            MIN_CLUSTER_ROW_COUNT * sampleCount / rows.length,
            MAX_SMALL_CLUSTER_ROW_COUNT * sampleCount / rows.length);
    if (clusters.getCount() < 2) {
      return !clusters.isOneResolvedCluster()
          && !clusters.hasDroppedClusters()
          && sampleCount < Math.min(rows.length, denseSampleCount)
          && tryDivideByClusters(rows, depth, denseSampleCount);
    }
    List<IntArrayList> groups = groupRows(rows, clusters.getCount() + 1, clusters::findCluster);
    if (groups.stream().anyMatch(group -> rows.length - group.size() < MIN_CLUSTER_ROW_COUNT)) {
      return false;
    }
    for (int cluster = 0; cluster < groups.size(); cluster++) {
      int[] group = groups.get(cluster).toIntArray();
      if (group.length > rows.length / 5 * 4
          && clusters.getCount() >= MIN_RESAMPLED_CLUSTER_COUNT
          && !clusters.hasDroppedClusters()
          && sampleCount < Math.min(group.length, MAX_GRAPH_SAMPLE_COUNT)) {
        // Where a sample has found many clusters, the rest probably holds smaller ones.
        if (tryDivideByClusters(group, depth + 1, 4 * sampleCount)) {
          continue;
        }
      }
      if (cluster < clusters.getCount()
          && group.length >= MIN_CLUSTER_ROW_COUNT
          && group.length < MIN_PART_ROW_COUNT) {
        addWithoutOutliers(group);
      } else {
        divideOrPoolRows(
            group, depth, clusters.hasDroppedClusters() ? rows.length / 8 : rows.length / 5 * 4);
      }
    }
    return true;
  }

  private List<IntArrayList> groupRows(
      int[] rows, int groupCount, ToIntFunction<float[]> findGroup) {
    List<IntArrayList> groups = Stream.generate(IntArrayList::new).limit(groupCount).toList();
    for (int row : rows) {
      source.copyVector(row, vector, 0);
      groups.get(findGroup.applyAsInt(vector)).add(row);
    }
    return groups;
  }

  private void divideByHyperplane(int[] rows, int depth, int maxGraphRowCount) {
    boolean isTooLarge = rows.length > maxPartRowCount;
    Bisector bisector = Bisector.fit(sampleVectors(rows, SAMPLE_COUNT), dimension);
    float[] positions = new float[rows.length];
    int lowerCount = 0;
    int gapCount = 0;
    for (int index = 0; index < rows.length; index++) {
      source.copyVector(rows[index], vector, 0);
      bisector.subtractCenter(vector);
      float position = bisector.getPosition(vector, 0);
      positions[index] = position;
      lowerCount += position < 0 ? 1 : 0;
      gapCount += Math.abs(position) < Bisector.GAP_WIDTH ? 1 : 0;
    }
    int smallerCount = Math.min(lowerCount, rows.length - lowerCount);
    boolean hasGap = gapCount < MAX_GAP_FRACTION * smallerCount && depth < MAX_DEPTH;
    if (hasGap || (isTooLarge && smallerCount > rows.length / 8)) {
      divideOrPoolRows(filterRows(rows, positions, 0, true), depth, maxGraphRowCount);
      divideOrPoolRows(filterRows(rows, positions, 0, false), depth, maxGraphRowCount);
    } else if (isTooLarge) {
      divideAtMedian(rows, positions, depth, maxGraphRowCount);
    } else {
      addWithoutOutliers(rows);
    }
  }

  /** Returns one row from each of {@code count} equal ranges of {@code rows}, in random order. */
  private float[] sampleVectors(int[] rows, int count) {
    float[] sample = new float[count * dimension];
    for (int index = 0; index < count; index++) {
      int offset = random.nextInt(index + 1) * dimension;
      System.arraycopy(sample, offset, sample, index * dimension, dimension);
      int position = (int) (((long) index * rows.length + random.nextInt(rows.length)) / count);
      source.copyVector(rows[position], sample, offset);
    }
    return sample;
  }

  private void divideOrPoolRows(int[] rows, int depth, int maxGraphRowCount) {
    if (rows.length < MIN_PART_ROW_COUNT) {
      outliers.addElements(outliers.size(), rows);
    } else {
      divideRows(rows, depth + 1, maxGraphRowCount);
    }
  }

  private void divideAtMedian(int[] rows, float[] positions, int depth, int maxGraphRowCount) {
    long[] keys = new long[rows.length];
    Arrays.setAll(keys, index -> SortKeys.createKey(positions[index], rows[index]));
    int half = rows.length / 2;
    SortKeys.partitionAt(keys, 0, keys.length, half);
    Arrays.setAll(rows, index -> SortKeys.getPayload(keys[index]));
    divideRows(Arrays.copyOfRange(rows, 0, half), depth + 1, maxGraphRowCount);
    divideRows(Arrays.copyOfRange(rows, half, rows.length), depth + 1, maxGraphRowCount);
  }

  private void addWithoutOutliers(int[] rows) {
    float[] center = computeTrimmedMean(sampleVectors(rows, SAMPLE_COUNT));
    float[] squaredNorms = new float[rows.length];
    for (int index = 0; index < rows.length; index++) {
      source.copyVector(rows[index], vector, 0);
      squaredNorms[index] = FloatKernels.estimateSquaredDistance(center, vector, 0);
    }
    float[] sample = Matrices.sampleRows(squaredNorms, rows.length, 1, SAMPLE_COUNT, 0);
    Arrays.sort(sample);
    float limit =
        Math.nextUp(
            Math.min(
                OUTLIER_FACTOR * sample[SAMPLE_COUNT * 9 / 10],
                MEDIAN_OUTLIER_FACTOR * sample[SAMPLE_COUNT / 2]));
    int[] inliers = filterRows(rows, squaredNorms, limit, true);
    if (inliers.length < rows.length / 2) {
      parts.add(rows);
    } else {
      parts.add(inliers);
      outliers.addElements(outliers.size(), filterRows(rows, squaredNorms, limit, false));
    }
  }

  /** Returns the mean of the half of {@code sample} that is nearest to its mean. */
  private float[] computeTrimmedMean(float[] sample) {
    float[] mean = new float[dimension];
    float[] weights = new float[SAMPLE_COUNT];
    Arrays.fill(weights, 1f / SAMPLE_COUNT);
    FloatKernels.combineRows(sample, SAMPLE_COUNT, dimension, weights, 0, mean, 0);
    long[] keys = new long[SAMPLE_COUNT];
    Arrays.setAll(
        keys,
        row ->
            SortKeys.createKey(
                FloatKernels.estimateSquaredDistance(mean, sample, row * dimension), row));
    SortKeys.partitionAt(keys, 0, SAMPLE_COUNT, SAMPLE_COUNT / 2);
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      weights[SortKeys.getPayload(keys[index])] = index < SAMPLE_COUNT / 2 ? 2f / SAMPLE_COUNT : 0;
    }
    FloatKernels.combineRows(sample, SAMPLE_COUNT, dimension, weights, 0, mean, 0);
    return mean;
  }

  private static int[] filterRows(int[] rows, float[] values, float limit, boolean isBelow) {
    int[] selected = new int[rows.length];
    int count = 0;
    for (int index = 0; index < rows.length; index++) {
      selected[count] = rows[index];
      count += (values[index] < limit) == isBelow ? 1 : 0;
    }
    return Arrays.copyOf(selected, count);
  }
}
