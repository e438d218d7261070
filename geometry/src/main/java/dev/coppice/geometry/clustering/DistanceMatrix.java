package dev.coppice.geometry.clustering;

import dev.coppice.geometry.DistanceEstimator;
import java.util.ArrayList;
import java.util.List;

/**
 * The estimated squared distances between all pairs of some vectors, for a caller that reads the
 * rows in order. It computes them a tile at a time, which keeps the vectors in the cache.
 */
public final class DistanceMatrix {
  private static final int TILE_WIDTH = 512;
  private static final int TILE_HEIGHT = 32;

  private final List<float[]> vectors;
  private final boolean isTriangular;
  private final List<DistanceEstimator> tables = new ArrayList<>();
  private final double[][] rows;
  private int currentBand = -1;

  /**
   * Creates the matrix of one or more vectors.
   *
   * @param isTriangular whether a row needs only the columns before its own
   */
  public DistanceMatrix(List<float[]> vectors, boolean isTriangular) {
    this.vectors = vectors;
    this.isTriangular = isTriangular;
    rows = new double[Math.min(TILE_HEIGHT, vectors.size())][vectors.size()];
    for (int start = 0; start < vectors.size(); start += TILE_WIDTH) {
      tables.add(
          Vectors.createEstimator(
              vectors.subList(start, Math.min(start + TILE_WIDTH, vectors.size()))));
    }
  }

  /** Returns one row, which is valid until the next call. */
  public double[] getRow(int index) {
    if (index / TILE_HEIGHT != currentBand) {
      currentBand = index / TILE_HEIGHT;
      int firstRow = currentBand * TILE_HEIGHT;
      int endRow = Math.min(firstRow + TILE_HEIGHT, vectors.size());
      double[] tileRow = new double[TILE_WIDTH];
      for (int start = 0; start < (isTriangular ? endRow : vectors.size()); start += TILE_WIDTH) {
        DistanceEstimator table = tables.get(start / TILE_WIDTH);
        for (int row = firstRow; row < endRow; row++) {
          table.estimateSquaredDistances(vectors.get(row), tileRow);
          System.arraycopy(tileRow, 0, rows[row - firstRow], start, table.getCenterCount());
        }
      }
    }
    return rows[index % TILE_HEIGHT];
  }
}
