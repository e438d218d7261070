package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.FloatKernels.COLUMN_ALIGNMENT;
import static jdk.incubator.vector.VectorOperators.LT;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The products of many rows with many columns, which dominate a build. They add in a fixed order.
 */
public final class MatrixKernels {
  /** The number of rows of {@link #combineTile}. */
  public static final int TILE_ROW_COUNT = 4;

  private static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_PREFERRED.length() > COLUMN_ALIGNMENT
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();

  private MatrixKernels() {}

  /**
   * Multiplies {@link #TILE_ROW_COUNT} rows by a matrix, and writes the row-major product to the
   * start of {@code products}. The rows share each load of the matrix.
   *
   * @param rows row-major from {@code offset} on, with {@code dimension} columns
   * @param matrix row-major, with {@code dimension} rows
   * @param columnCount a multiple of {@link FloatKernels#COLUMN_ALIGNMENT}
   */
  public static void combineTile(
      float[] rows, int offset, int dimension, float[] matrix, int columnCount, float[] products) {
    if (!FloatKernels.HAS_FUSED_MULTIPLY_ADD) {
      for (int row = 0; row < TILE_ROW_COUNT; row++) {
        FloatKernels.combineRows(
            matrix,
            dimension,
            columnCount,
            rows,
            offset + row * dimension,
            products,
            row * columnCount);
      }
      return;
    }
    for (int left = 0; left < columnCount; left += 2 * LANES) {
      // An odd last vector is paired with itself.
      int right = Math.min(left + LANES, columnCount - LANES);
      FloatVector left0 = FloatVector.zero(FLOATS);
      FloatVector right0 = left0;
      FloatVector left1 = left0;
      FloatVector right1 = left0;
      FloatVector left2 = left0;
      FloatVector right2 = left0;
      FloatVector left3 = left0;
      FloatVector right3 = left0;
      for (int index = 0; index < dimension; index++) {
        var leftValues = FloatVector.fromArray(FLOATS, matrix, index * columnCount + left);
        var rightValues = FloatVector.fromArray(FLOATS, matrix, index * columnCount + right);
        var weight = FloatVector.broadcast(FLOATS, rows[offset + index]);
        left0 = leftValues.fma(weight, left0);
        right0 = rightValues.fma(weight, right0);
        weight = FloatVector.broadcast(FLOATS, rows[offset + dimension + index]);
        left1 = leftValues.fma(weight, left1);
        right1 = rightValues.fma(weight, right1);
        weight = FloatVector.broadcast(FLOATS, rows[offset + 2 * dimension + index]);
        left2 = leftValues.fma(weight, left2);
        right2 = rightValues.fma(weight, right2);
        weight = FloatVector.broadcast(FLOATS, rows[offset + 3 * dimension + index]);
        left3 = leftValues.fma(weight, left3);
        right3 = rightValues.fma(weight, right3);
      }
      left0.intoArray(products, left);
      right0.intoArray(products, right);
      left1.intoArray(products, columnCount + left);
      right1.intoArray(products, columnCount + right);
      left2.intoArray(products, 2 * columnCount + left);
      right2.intoArray(products, 2 * columnCount + right);
      left3.intoArray(products, 3 * columnCount + left);
      right3.intoArray(products, 3 * columnCount + right);
    }
  }

  /**
   * Returns a bit for each of the 64 rows from {@code firstOther} whose squared distance from
   * {@code row} is below the limit of either row.
   *
   * @param products from {@code offset} on, the products of {@code row} with those rows
   */
  public static long findNearPairs(
      float[] products, int offset, float[] squaredNorms, float[] limits, int row, int firstOther) {
    long mask = 0;
    for (int lane = 0; lane < Long.SIZE; lane += LANES) {
      FloatVector distances =
          FloatVector.fromArray(FLOATS, products, offset + lane)
              .mul(-2)
              .add(
                  FloatVector.fromArray(FLOATS, squaredNorms, firstOther + lane)
                      .add(squaredNorms[row]));
      mask |= distances.compare(LT, limits[row]).toLong() << lane;
      mask |=
          distances.compare(LT, FloatVector.fromArray(FLOATS, limits, firstOther + lane)).toLong()
              << lane;
    }
    return mask;
  }
}
