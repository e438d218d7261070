package dev.coppice.index.part;

import dev.coppice.geometry.clustering.DisjointSets;
import dev.coppice.index.kernel.MatrixKernels;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/** The nearest-neighbor graph of some rows, from the distances of all pairs. */
final class NearestEdges {
  private static final int NEIGHBOR_COUNT = 4;

  /** An edge is dropped if it is this much longer, squared, than the third edge of either end. */
  private static final float MAX_EDGE_RATIO = 1.7f;

  private static final int REFERENCE_RANK = 2;

  /** The columns of so many rows stay in the L1 cache. */
  private static final int COLUMN_COUNT = Long.SIZE;

  private final int rowCount;

  /** By row: its shortest edges so far, ascending. */
  private final float[] squaredLengths;

  private final int[] neighbors;

  /** By row: the longest of those edges. */
  private final float[] limits;

  private final float[] squaredNorms;

  /** Links the row-major {@code rows}, which should be centered. */
  NearestEdges(float[] rows, int dimension) {
    rowCount = rows.length / dimension;
    int paddedCount = Math.ceilDiv(rowCount, COLUMN_COUNT) * COLUMN_COUNT;
    squaredLengths = new float[rowCount * NEIGHBOR_COUNT];
    neighbors = new int[squaredLengths.length];
    limits = new float[paddedCount];
    squaredNorms = new float[paddedCount];
    Arrays.fill(squaredLengths, Float.POSITIVE_INFINITY);
    Arrays.fill(limits, Float.POSITIVE_INFINITY);
    for (int row = 0; row < rowCount; row++) {
      squaredNorms[row] = Matrices.computeSquaredNorm(rows, row * dimension, dimension);
    }
    float[] paddedRows = Arrays.copyOf(rows, paddedCount * dimension);
    float[] products = new float[MatrixKernels.TILE_ROW_COUNT * COLUMN_COUNT];
    for (int start = 0; start < rowCount; start += COLUMN_COUNT) {
      float[] tile =
          Arrays.copyOfRange(paddedRows, start * dimension, (start + COLUMN_COUNT) * dimension);
      float[] columns = Matrices.transpose(tile, COLUMN_COUNT, dimension);
      for (int row = start; row < rowCount; row++) {
        int position = row % MatrixKernels.TILE_ROW_COUNT;
        if (position == 0) {
          MatrixKernels.combineTile(
              paddedRows, row * dimension, dimension, columns, COLUMN_COUNT, products);
        }
        offerEdges(row, start, products, position * COLUMN_COUNT);
      }
    }
  }

  /** Offers the edges from {@code row} to the earlier rows among the columns from {@code start}. */
  private void offerEdges(int row, int start, float[] products, int offset) {
    long mask = MatrixKernels.findNearPairs(products, offset, squaredNorms, limits, row, start);
    mask &= row - start < COLUMN_COUNT ? (1L << (row - start)) - 1 : -1;
    for (; mask != 0; mask &= mask - 1) {
      int column = Long.numberOfTrailingZeros(mask);
      float squaredLength =
          squaredNorms[row] + squaredNorms[start + column] - 2 * products[offset + column];
      offerEdge(row, start + column, squaredLength);
      offerEdge(start + column, row, squaredLength);
    }
  }

  private void offerEdge(int row, int neighbor, float squaredLength) {
    if (squaredLength < limits[row]) {
      int last = (row + 1) * NEIGHBOR_COUNT - 1;
      int index = last;
      for (; index > row * NEIGHBOR_COUNT && squaredLengths[index - 1] > squaredLength; index--) {
        squaredLengths[index] = squaredLengths[index - 1];
        neighbors[index] = neighbors[index - 1];
      }
      squaredLengths[index] = squaredLength;
      neighbors[index] = neighbor;
      limits[row] = squaredLengths[last];
    }
  }

  /** Returns the squared length of the third edge of a row, which measures the density there. */
  float getReferenceLength(int row) {
    return squaredLengths[row * NEIGHBOR_COUNT + REFERENCE_RANK];
  }

  /** Returns the connected components, without the edges that are long for either end. */
  List<IntList> findComponents() {
    var sets = new DisjointSets(rowCount);
    for (int edge = 0; edge < neighbors.length; edge++) {
      int row = edge / NEIGHBOR_COUNT;
      float reference = Math.min(getReferenceLength(row), getReferenceLength(neighbors[edge]));
      if (squaredLengths[edge] <= MAX_EDGE_RATIO * reference) {
        sets.unite(row, neighbors[edge]);
      }
    }
    return sets.listSets();
  }
}
