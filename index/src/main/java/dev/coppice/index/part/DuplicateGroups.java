package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The large groups of rows with identical vectors, and the other rows. Every row of a group ties
 * with the others, so no bound can exclude it; in the order of the ids a scan reads only k.
 */
record DuplicateGroups(List<int[]> groups, int[] otherRows) {
  private static final int MIN_GROUP_SIZE = 96;
  private static final int ROWS_PER_BUCKET = 8;

  /** Finds the groups among the first {@code rowCount} rows of {@code source}. */
  static DuplicateGroups find(VectorSource source, int rowCount, int dimension) {
    int[] bucketSizes = new int[1 + rowCount / ROWS_PER_BUCKET];
    int[] buckets = hashRows(source, rowCount, dimension, bucketSizes);
    var otherRows = new IntArrayList(rowCount);
    Map<FloatArrayList, IntArrayList> rowsByVector = new LinkedHashMap<>();
    for (int row = 0; row < rowCount; row++) {
      if (bucketSizes[buckets[row]] < MIN_GROUP_SIZE) {
        otherRows.add(row);
      } else {
        float[] vector = new float[dimension];
        source.copyVector(row, vector, 0);
        rowsByVector.computeIfAbsent(FloatArrayList.wrap(vector), _ -> new IntArrayList()).add(row);
      }
    }
    List<int[]> groups = new ArrayList<>();
    int maxSize = Partitioner.getMaxPartRowCount(dimension);
    for (IntArrayList group : rowsByVector.values()) {
      if (group.size() < MIN_GROUP_SIZE) {
        otherRows.addAll(group);
        continue;
      }
      int[] rows = group.toIntArray();
      for (int from = 0; from < rows.length; from += maxSize) {
        groups.add(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + maxSize)));
      }
    }
    return new DuplicateGroups(groups, otherRows.toIntArray());
  }

  /** Returns the bucket of each row, by a random projection, and counts the rows. */
  private static int[] hashRows(
      VectorSource source, int rowCount, int dimension, int[] bucketSizes) {
    var random = new SplittableRandom(0);
    float[] weights = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      weights[index] = random.nextFloat(-1, 1);
    }
    float[] vector = new float[dimension];
    int[] buckets = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      source.copyVector(row, vector, 0);
      int bits = Float.floatToIntBits(FloatKernels.computeDot(vector, 0, weights, 0, dimension));
      buckets[row] = Integer.remainderUnsigned(HashCommon.murmurHash3(bits), bucketSizes.length);
      bucketSizes[buckets[row]]++;
    }
    return buckets;
  }
}
