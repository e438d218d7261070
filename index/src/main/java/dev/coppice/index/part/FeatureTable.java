package dev.coppice.index.part;

import java.util.Arrays;

/** The row-major features of a part under construction, with the range of each feature. */
record FeatureTable(
    float[] values,
    int rowCount,
    int featureCount,
    float[] minima,
    float[] maxima,
    float[] meanSquares) {
  /** So many rows stay in the L1 cache while their features are read one at a time. */
  private static final int TILE_ROW_COUNT = 32;

  static FeatureTable create(float[] values, int rowCount, int featureCount) {
    float[] minima = Arrays.copyOf(values, featureCount);
    float[] maxima = minima.clone();
    float[] features = new float[featureCount];
    for (int row = 1; row < rowCount; row++) {
      System.arraycopy(values, row * featureCount, features, 0, featureCount);
      extendRange(features, minima, maxima);
    }
    float[] meanSquares = Matrices.computeMeanSquares(values, rowCount, featureCount);
    return new FeatureTable(values, rowCount, featureCount, minima, maxima, meanSquares);
  }

  /** Widens each range to include the element of {@code values} at its index. */
  static void extendRange(float[] values, float[] minima, float[] maxima) {
    for (int index = 0; index < minima.length; index++) {
      minima[index] = Math.min(minima[index], values[index]);
      maxima[index] = Math.max(maxima[index], values[index]);
    }
  }

  /** Writes each feature to the array at its index, with the rows in the given order. */
  void copyColumns(int[] order, float[][] columns) {
    for (int from = 0; from < rowCount; from += TILE_ROW_COUNT) {
      int to = Math.min(rowCount, from + TILE_ROW_COUNT);
      for (int feature = 0; feature < featureCount; feature++) {
        copyColumn(feature, order, from, to, columns[feature]);
      }
    }
  }

  private void copyColumn(int feature, int[] order, int from, int to, float[] column) {
    for (int position = from; position < to; position++) {
      column[position] = getValue(order[position], feature);
    }
  }

  float getValue(int row, int feature) {
    return values[row * featureCount + feature];
  }
}
