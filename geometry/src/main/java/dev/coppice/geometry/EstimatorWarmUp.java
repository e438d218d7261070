package dev.coppice.geometry;

import java.util.List;

/**
 * Small calls of the kernels of {@link DistanceEstimator}, which allocate until C2 has compiled
 * them. A node would otherwise first call them in the split of a cell, when C2 is busy too.
 */
public final class EstimatorWarmUp {
  private static final int DIMENSION = 6;

  private EstimatorWarmUp() {}

  /** Returns one call per kernel, or none if the estimates do not use the Vector API. */
  public static List<Runnable> listCalls() {
    if (!DistanceEstimator.IS_VECTORIZED) {
      return List.of();
    }
    float[] row = new float[VectorRowKernel.BLOCK_LENGTH];
    float[][] columns = new float[DIMENSION][VectorColumnKernel.GROUP_SIZE];
    float[] sums = new float[VectorColumnKernel.GROUP_SIZE];
    float[][] vectors = new float[VectorColumnKernel.TILE_VECTOR_COUNT][DIMENSION];
    long[] masks = new long[vectors.length];
    return List.of(
        () -> VectorRowKernel.sumSquaredDifferences(row, 0, row, 0),
        () -> VectorColumnKernel.sumAxisPairs(row, columns, sums),
        () -> VectorColumnKernel.filterTile(vectors, 0, sums, columns, 0, masks));
  }
}
