package dev.coppice.geometry.clustering;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.DistanceEstimator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Operations on lists of vectors. Sums are in float64, so no finite input overflows. */
public final class Vectors {
  private Vectors() {}

  /** Returns up to {@code maxCount} of the rows, chosen uniformly, in random order. */
  public static List<float[]> sampleRows(
      int dimension, float[] rows, int maxCount, RandomGenerator random) {
    int[] order = new int[rows.length / dimension];
    Arrays.setAll(order, index -> index);
    float[][] sample = new float[Math.min(maxCount, order.length)][];
    for (int index = 0; index < sample.length; index++) {
      int other = random.nextInt(index, order.length);
      int row = order[other];
      order[other] = order[index];
      sample[index] = Arrays.copyOfRange(rows, row * dimension, (row + 1) * dimension);
    }
    return List.of(sample);
  }

  /** Returns the mean of one or more vectors. */
  public static float[] computeMean(List<float[]> vectors) {
    double[] sums = new double[vectors.getFirst().length];
    for (float[] vector : vectors) {
      for (int axis = 0; axis < sums.length; axis++) {
        sums[axis] += vector[axis];
      }
    }
    float[] mean = new float[sums.length];
    for (int axis = 0; axis < sums.length; axis++) {
      mean[axis] = roundToFinite(sums[axis] / vectors.size());
    }
    return mean;
  }

  public static float roundToFinite(double value) {
    return (float) Math.clamp(value, -Float.MAX_VALUE, Float.MAX_VALUE);
  }

  /** Returns one or more vectors in row-major order. */
  public static float[] concatenate(List<float[]> vectors) {
    int dimension = vectors.getFirst().length;
    float[] rows = new float[vectors.size() * dimension];
    for (int row = 0; row < vectors.size(); row++) {
      System.arraycopy(vectors.get(row), 0, rows, row * dimension, dimension);
    }
    return rows;
  }

  public static CenterTable createTable(List<float[]> vectors) {
    return new CenterTable(vectors.getFirst().length, concatenate(vectors));
  }

  public static DistanceEstimator createEstimator(List<float[]> vectors) {
    return createTable(vectors).createEstimator();
  }

  /** Returns {@code count} empty lists. */
  public static IntList[] createIndexLists(int count) {
    IntList[] lists = new IntList[count];
    Arrays.setAll(lists, _ -> new IntArrayList());
    return lists;
  }
}
