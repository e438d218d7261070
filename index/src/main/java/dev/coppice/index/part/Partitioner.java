package dev.coppice.index.part;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Groups rows into parts by recursive 2-means. A group is divided while it is too large or has a
 * gap between two clusters. Outliers are pooled and grouped again, because one distant row would
 * coarsen the codes of its whole part.
 *
 * <p>The grouping affects only speed, so overflow and NaN need only leave it terminating.
 */
final class Partitioner {
  private static final int MAX_PART_ROW_COUNT = 32_768;
  private static final int MAX_PART_COMPONENT_COUNT = 1 << 22;
  private static final int MIN_PART_ROW_COUNT = 96;
  private static final int SAMPLE_COUNT = 256;

  /** Below this depth only median splits follow, which bounds the build time for any input. */
  private static final int MAX_DEPTH = 24;

  /** The most rows in a gap, relative to the smaller side. A normal distribution has 0.32. */
  private static final float MAX_GAP_FRACTION = 0.1f;

  /** A row is an outlier if its squared norm exceeds the 90th percentile by this factor. */
  private static final float OUTLIER_FACTOR = 2.5f;

  private final VectorSource source;
  private final int dimension;
  private final int maxPartRowCount;
  private final SplittableRandom random = new SplittableRandom(0);
  private final List<int[]> parts = new ArrayList<>();
  private final IntArrayList outliers;
  private final float[] vector;

  private Partitioner(VectorSource source, int dimension, IntArrayList outliers) {
    this.outliers = outliers;
    this.source = source;
    this.dimension = dimension;
    maxPartRowCount = getMaxPartRowCount(dimension);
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
      VectorSource source, int[] rows, int dimension, int round, IntArrayList outliers) {
    var partitioner = new Partitioner(source, dimension, outliers);
    partitioner.divideRows(rows, round * MAX_DEPTH / 3);
    return partitioner.parts;
  }

  private void divideRows(int[] rows, int depth) {
    boolean isTooLarge = rows.length > maxPartRowCount;
    if (!isTooLarge && (rows.length < 4 * MIN_PART_ROW_COUNT || depth >= MAX_DEPTH)) {
      parts.add(rows);
      return;
    }
    Bisector bisector = Bisector.fit(sampleVectors(rows), dimension);
    float[] positions = new float[rows.length];
    float[] squaredNorms = new float[rows.length];
    int lowerCount = 0;
    int gapCount = 0;
    for (int index = 0; index < rows.length; index++) {
      source.copyVector(rows[index], vector, 0);
      bisector.subtractCenter(vector);
      float position = bisector.getPosition(vector, 0);
      positions[index] = position;
      squaredNorms[index] = isTooLarge ? 0 : Matrices.computeSquaredNorm(vector, 0, dimension);
      lowerCount += position < 0 ? 1 : 0;
      gapCount += Math.abs(position) < Bisector.GAP_WIDTH ? 1 : 0;
    }
    int smallerCount = Math.min(lowerCount, rows.length - lowerCount);
    boolean hasGap = gapCount < MAX_GAP_FRACTION * smallerCount && depth < MAX_DEPTH;
    if (hasGap || (isTooLarge && smallerCount > rows.length / 8)) {
      divideOrPoolRows(filterRows(rows, positions, 0, true), depth);
      divideOrPoolRows(filterRows(rows, positions, 0, false), depth);
    } else if (isTooLarge) {
      divideAtMedian(rows, positions, depth);
    } else {
      addWithoutOutliers(rows, squaredNorms);
    }
  }

  private float[] sampleVectors(int[] rows) {
    float[] sample = new float[SAMPLE_COUNT * dimension];
    for (int offset = 0; offset < sample.length; offset += dimension) {
      source.copyVector(rows[random.nextInt(rows.length)], sample, offset);
    }
    return sample;
  }

  private void divideOrPoolRows(int[] rows, int depth) {
    if (rows.length < MIN_PART_ROW_COUNT) {
      outliers.addElements(outliers.size(), rows);
    } else {
      divideRows(rows, depth + 1);
    }
  }

  private void divideAtMedian(int[] rows, float[] positions, int depth) {
    long[] keys = new long[rows.length];
    Arrays.setAll(keys, index -> SortKeys.createKey(positions[index], rows[index]));
    int half = rows.length / 2;
    SortKeys.partitionAt(keys, 0, keys.length, half);
    Arrays.setAll(rows, index -> SortKeys.getPayload(keys[index]));
    divideRows(Arrays.copyOfRange(rows, 0, half), depth + 1);
    divideRows(Arrays.copyOfRange(rows, half, rows.length), depth + 1);
  }

  private void addWithoutOutliers(int[] rows, float[] squaredNorms) {
    float[] sample = Matrices.sampleRows(squaredNorms, rows.length, 1, SAMPLE_COUNT, 0);
    Arrays.sort(sample);
    float limit = Math.nextUp(OUTLIER_FACTOR * sample[SAMPLE_COUNT * 9 / 10]);
    int[] inliers = filterRows(rows, squaredNorms, limit, true);
    if (inliers.length < rows.length / 2) {
      parts.add(rows);
    } else {
      parts.add(inliers);
      outliers.addElements(outliers.size(), filterRows(rows, squaredNorms, limit, false));
    }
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
