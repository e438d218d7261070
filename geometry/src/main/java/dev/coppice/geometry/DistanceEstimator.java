package dev.coppice.geometry;

import java.util.Arrays;

/**
 * Estimates squared distances in float32, about 1.5 times as fast as {@link CenterTable}. An
 * estimate is within {@link #getRelativeError} of the result of {@link Distance} for all finite
 * vectors, because a sum that may have overflowed or underflowed is replaced by that result. Not
 * thread-safe.
 */
public final class DistanceEstimator {
  /** Whether estimates use {@link VectorRowKernel} and {@link VectorColumnKernel}. */
  public static final boolean IS_VECTORIZED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && VectorRowKernel.isSupported();

  /** Above this sum, the terms lost to underflow (each under 2^-149) are negligible. */
  private static final float MIN_TRUSTED_SUM = 0x1p-100f;

  /** Beyond this many untrusted sums, as among duplicates, the whole table is computed exactly. */
  private static final int MAX_RECOMPUTED_ROW_COUNT = 8;

  private final CenterTable table;
  private final float[] rows;
  private final float[][] columns;
  private final float[] sums;

  DistanceEstimator(CenterTable table, float[] rows, float[][] columns) {
    this.table = table;
    this.rows = rows;
    this.columns = columns;
    sums = new float[columns.length == 0 ? 0 : table.getCenterCount()];
  }

  /** Returns twice the error of {@code dimension} additions and the three roundings of a term. */
  public static double computeRelativeError(int dimension) {
    return (dimension + 4) * 0x1p-23;
  }

  /** Estimates the squared distance to the row at {@code offset} of {@code rows}. */
  public static double estimateSquaredDistance(float[] vector, float[] rows, int offset) {
    float sum =
        IS_VECTORIZED && vector.length == VectorRowKernel.BLOCK_LENGTH
            ? VectorRowKernel.sumSquaredDifferences(vector, 0, rows, offset)
            : sumSquaredDifferences(vector, rows, offset);
    return isTrusted(sum) ? sum : Distance.computeSquaredDistance(vector, rows, offset);
  }

  private static float sumSquaredDifferences(float[] vector, float[] rows, int offset) {
    float firstSum = 0;
    float secondSum = 0;
    float thirdSum = 0;
    float fourthSum = 0;
    int axis = 0;
    for (;
        IS_VECTORIZED && axis <= vector.length - VectorRowKernel.BLOCK_LENGTH;
        axis += VectorRowKernel.BLOCK_LENGTH) {
      firstSum += VectorRowKernel.sumSquaredDifferences(vector, axis, rows, offset);
    }
    for (; axis < vector.length - 3; axis += 4) {
      firstSum += computeSquare(vector[axis] - rows[offset + axis]);
      secondSum += computeSquare(vector[axis + 1] - rows[offset + axis + 1]);
      thirdSum += computeSquare(vector[axis + 2] - rows[offset + axis + 2]);
      fourthSum += computeSquare(vector[axis + 3] - rows[offset + axis + 3]);
    }
    for (; axis < vector.length; axis++) {
      firstSum += computeSquare(vector[axis] - rows[offset + axis]);
    }
    return firstSum + secondSum + thirdSum + fourthSum;
  }

  public int getCenterCount() {
    return table.getCenterCount();
  }

  /** Returns the error bound of this table's estimates, which is 0 for a short table. */
  public double getRelativeError() {
    return columns.length == 0 ? 0 : computeRelativeError(columns.length);
  }

  /** Sets {@code result[i]} to the estimate for center {@code i}. */
  public void estimateSquaredDistances(float[] vector, double[] result) {
    if (columns.length == 0) {
      table.computeSquaredDistances(vector, result);
      return;
    }
    if (IS_VECTORIZED && sums.length >= VectorColumnKernel.GROUP_SIZE) {
      VectorColumnKernel.sumAxisPairs(vector, columns, sums);
    } else {
      Arrays.fill(sums, 0);
      for (int axis = 0; axis + 1 < columns.length; axis += 2) {
        addTwoAxes(vector[axis], columns[axis], vector[axis + 1], columns[axis + 1], sums);
      }
    }
    if (columns.length % 2 == 1) {
      addAxis(vector[columns.length - 1], columns[columns.length - 1]);
    }
    int untrustedCount = 0;
    for (int center = 0; center < sums.length; center++) {
      if (isTrusted(sums[center])) {
        result[center] = sums[center];
      } else if (++untrustedCount <= MAX_RECOMPUTED_ROW_COUNT) {
        result[center] = Distance.computeSquaredDistance(vector, rows, center * columns.length);
      } else {
        table.computeSquaredDistances(vector, result);
        return;
      }
    }
  }

  /** Receives the indexes of a vector and of a center. */
  public interface PairVisitor {
    void visit(int vectorIndex, int center);
  }

  /**
   * Visits at least the pairs whose squared distance is at most {@code maxSquaredDistances} of the
   * vector. Several vectors share each load of a center.
   */
  public void filterCenters(float[][] vectors, double[] maxSquaredDistances, PairVisitor visitor) {
    int tiledCount = 0;
    if (IS_VECTORIZED
        && columns.length > 0
        && sums.length % VectorColumnKernel.TILE_CENTER_COUNT == 0) {
      tiledCount = vectors.length - vectors.length % VectorColumnKernel.TILE_VECTOR_COUNT;
      filterTiles(vectors, tiledCount, maxSquaredDistances, visitor);
    }
    double[] estimates = new double[tiledCount < vectors.length ? getCenterCount() : 0];
    for (int index = tiledCount; index < vectors.length; index++) {
      estimateSquaredDistances(vectors[index], estimates);
      double cutoff = maxSquaredDistances[index] * (1 + getRelativeError());
      for (int center = 0; center < estimates.length; center++) {
        if (estimates[center] <= cutoff) {
          visitor.visit(index, center);
        }
      }
    }
  }

  private void filterTiles(
      float[][] vectors, int vectorCount, double[] maxSquaredDistances, PairVisitor visitor) {
    float[] cutoffs = new float[vectorCount];
    for (int index = 0; index < vectorCount; index++) {
      // A sum overflows only if it exceeds every finite cutoff.
      double cutoff = maxSquaredDistances[index] * (1 + getRelativeError()) + MIN_TRUSTED_SUM;
      cutoffs[index] = Math.nextUp((float) cutoff);
    }
    long[] masks = new long[vectorCount];
    for (int start = 0; start < sums.length; start += VectorColumnKernel.TILE_CENTER_COUNT) {
      for (int first = 0; first < vectorCount; first += VectorColumnKernel.TILE_VECTOR_COUNT) {
        VectorColumnKernel.filterTile(vectors, first, cutoffs, columns, start, masks);
      }
      for (int index = 0; index < vectorCount; index++) {
        for (long mask = masks[index]; mask != 0; mask &= mask - 1) {
          visitor.visit(index, start + Long.numberOfTrailingZeros(mask));
        }
      }
    }
  }

  /** A larger loop body is unrolled less, and then fills fewer vector lanes. */
  private static void addTwoAxes(
      float first, float[] firstColumn, float second, float[] secondColumn, float[] sums) {
    for (int center = 0; center < sums.length; center++) {
      sums[center] +=
          computeSquare(first - firstColumn[center]) + computeSquare(second - secondColumn[center]);
    }
  }

  private void addAxis(float component, float[] column) {
    for (int center = 0; center < sums.length; center++) {
      sums[center] += computeSquare(component - column[center]);
    }
  }

  private static boolean isTrusted(float sum) {
    return sum > MIN_TRUSTED_SUM && sum <= Float.MAX_VALUE;
  }

  private static float computeSquare(float value) {
    return value * value;
  }
}
