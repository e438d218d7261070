package dev.coppice.index.kernel;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Float32 linear algebra. Except for {@link #estimateNormalized}, which only queries use, every
 * method adds in a fixed order: the same rows give the same segment whether or not the code is
 * compiled yet.
 */
public final class FloatKernels {
  /** The unit roundoff of float32. */
  public static final double UNIT_ROUNDOFF = 0x1p-24;

  /** A matrix for {@link #combineRows} is fastest if its column count is a multiple of this. */
  public static final int COLUMN_ALIGNMENT = 16;

  /** Without this instruction, Java emulates {@code fma} a thousand times more slowly. */
  static final boolean HAS_FUSED_MULTIPLY_ADD =
      Boolean.parseBoolean(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("UseFMA")
              .getValue());

  private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_PREFERRED;
  private static final int LANES = SPECIES.length();
  private static final VectorShuffle<Float> SWAP_1 = createSwap(1);
  private static final VectorShuffle<Float> SWAP_2 = createSwap(2);
  private static final VectorShuffle<Float> SWAP_4 = createSwap(4);
  private static final VectorShuffle<Float> SWAP_8 = createSwap(8);
  private static final VectorShuffle<Float> SWAP_16 = createSwap(16);
  private static final VectorShuffle<Float> SWAP_32 = createSwap(32);

  private FloatKernels() {}

  private static VectorShuffle<Float> createSwap(int distance) {
    return VectorShuffle.fromOp(SPECIES, lane -> (lane ^ distance) % LANES);
  }

  /** Returns a bound on the relative error of a float32 sum of {@code length} squares. */
  public static double getRelativeError(int length) {
    return 2 * (length + 4) * UNIT_ROUNDOFF;
  }

  /** Returns the dot product of two ranges of {@code length} elements. */
  public static float computeDot(
      float[] first, int firstOffset, float[] second, int secondOffset, int length) {
    int index = 0;
    float sum = 0;
    if (length >= LANES) {
      FloatVector sums = FloatVector.zero(SPECIES);
      for (; index <= length - LANES; index += LANES) {
        sums =
            FloatVector.fromArray(SPECIES, first, firstOffset + index)
                .mul(FloatVector.fromArray(SPECIES, second, secondOffset + index))
                .add(sums);
      }
      sums = LANES > 32 ? sums.add(sums.rearrange(SWAP_32)) : sums;
      sums = LANES > 16 ? sums.add(sums.rearrange(SWAP_16)) : sums;
      sums = LANES > 8 ? sums.add(sums.rearrange(SWAP_8)) : sums;
      sums = LANES > 4 ? sums.add(sums.rearrange(SWAP_4)) : sums;
      sums = LANES > 2 ? sums.add(sums.rearrange(SWAP_2)) : sums;
      sum = sums.add(sums.rearrange(SWAP_1)).lane(0);
    }
    for (; index < length; index++) {
      sum += first[firstOffset + index] * second[secondOffset + index];
    }
    return sum;
  }

  /**
   * Writes the linear combination of the first {@code rowCount} rows of a row-major matrix to
   * {@code columnCount} elements of {@code target}.
   */
  public static void combineRows(
      float[] matrix,
      int rowCount,
      int columnCount,
      float[] weights,
      int weightOffset,
      float[] target,
      int targetOffset) {
    int column = 0;
    for (; columnCount - column >= 4 * LANES; column += 4 * LANES) {
      FloatVector sum0 = FloatVector.zero(SPECIES);
      FloatVector sum1 = sum0;
      FloatVector sum2 = sum0;
      FloatVector sum3 = sum0;
      for (int row = 0; row < rowCount; row++) {
        FloatVector weight = FloatVector.broadcast(SPECIES, weights[weightOffset + row]);
        int offset = row * columnCount + column;
        sum0 = FloatVector.fromArray(SPECIES, matrix, offset).mul(weight).add(sum0);
        sum1 = FloatVector.fromArray(SPECIES, matrix, offset + LANES).mul(weight).add(sum1);
        sum2 = FloatVector.fromArray(SPECIES, matrix, offset + 2 * LANES).mul(weight).add(sum2);
        sum3 = FloatVector.fromArray(SPECIES, matrix, offset + 3 * LANES).mul(weight).add(sum3);
      }
      sum0.intoArray(target, targetOffset + column);
      sum1.intoArray(target, targetOffset + column + LANES);
      sum2.intoArray(target, targetOffset + column + 2 * LANES);
      sum3.intoArray(target, targetOffset + column + 3 * LANES);
    }
    for (; columnCount - column >= LANES; column += LANES) {
      // Four rows at a time, because one chain of additions would wait for their latency.
      FloatVector sum0 = FloatVector.zero(SPECIES);
      FloatVector sum1 = sum0;
      int row = 0;
      for (; rowCount - row >= 4; row += 4) {
        int offset = row * columnCount + column;
        FloatVector first =
            FloatVector.fromArray(SPECIES, matrix, offset).mul(weights[weightOffset + row]);
        FloatVector second =
            FloatVector.fromArray(SPECIES, matrix, offset + columnCount)
                .mul(weights[weightOffset + row + 1]);
        FloatVector third =
            FloatVector.fromArray(SPECIES, matrix, offset + 2 * columnCount)
                .mul(weights[weightOffset + row + 2]);
        FloatVector fourth =
            FloatVector.fromArray(SPECIES, matrix, offset + 3 * columnCount)
                .mul(weights[weightOffset + row + 3]);
        sum0 = first.add(second).add(sum0);
        sum1 = third.add(fourth).add(sum1);
      }
      for (; row < rowCount; row++) {
        sum0 =
            FloatVector.fromArray(SPECIES, matrix, row * columnCount + column)
                .mul(weights[weightOffset + row])
                .add(sum0);
      }
      sum0.add(sum1).intoArray(target, targetOffset + column);
    }
    for (; column < columnCount; column++) {
      float sum = 0;
      for (int row = 0; row < rowCount; row++) {
        sum += matrix[row * columnCount + column] * weights[weightOffset + row];
      }
      target[targetOffset + column] = sum;
    }
  }

  /** Returns the float32 squared distance from {@code query} to the row at {@code offset}. */
  public static float estimateSquaredDistance(float[] query, float[] rows, int offset) {
    FloatVector sums = FloatVector.zero(SPECIES);
    int index = 0;
    for (; index <= query.length - LANES; index += LANES) {
      FloatVector difference =
          FloatVector.fromArray(SPECIES, rows, offset + index)
              .sub(FloatVector.fromArray(SPECIES, query, index));
      sums = difference.mul(difference).add(sums);
    }
    sums = LANES > 32 ? sums.add(sums.rearrange(SWAP_32)) : sums;
    sums = LANES > 16 ? sums.add(sums.rearrange(SWAP_16)) : sums;
    sums = LANES > 8 ? sums.add(sums.rearrange(SWAP_8)) : sums;
    sums = LANES > 4 ? sums.add(sums.rearrange(SWAP_4)) : sums;
    sums = LANES > 2 ? sums.add(sums.rearrange(SWAP_2)) : sums;
    float sum = sums.add(sums.rearrange(SWAP_1)).lane(0);
    for (; index < query.length; index++) {
      float difference = rows[offset + index] - query[index];
      sum += difference * difference;
    }
    return sum;
  }

  /** Writes {@code (vector - center) * scale} in float32, and returns its float32 squared norm. */
  public static float estimateNormalized(
      float[] vector, float[] center, float scale, float[] target) {
    int vectorEnd = SPECIES.loopBound(vector.length);
    FloatVector sums = FloatVector.zero(SPECIES);
    int index = 0;
    for (; (index ^ vectorEnd) != 0; index += LANES) {
      FloatVector values =
          FloatVector.fromArray(SPECIES, vector, index)
              .sub(FloatVector.fromArray(SPECIES, center, index))
              .mul(scale);
      values.intoArray(target, index);
      sums = values.mul(values).add(sums);
    }
    float sum = FloatVector.zero(SPECIES).add(sums).reduceLanes(VectorOperators.ADD);
    for (; index < vector.length; index++) {
      target[index] = (vector[index] - center[index]) * scale;
      sum += target[index] * target[index];
    }
    return sum;
  }

  /** Returns an upper bound on the squared distance of which {@code estimate} is the estimate. */
  public static double getUpperBound(float estimate, int dimension) {
    return (estimate + dimension * (double) Float.MIN_VALUE) * (1 + getRelativeError(dimension));
  }

  /** Returns at least the estimate of any squared distance up to {@code squaredDistance}. */
  public static float getMaxEstimate(double squaredDistance, int dimension) {
    double relativeError = getRelativeError(dimension);
    return (float) (squaredDistance * (1 + relativeError) + dimension * (double) Float.MIN_VALUE);
  }

  /** Returns a lower bound on the squared distance of which {@code estimate} is the estimate. */
  public static double getLowerBound(float estimate, int dimension) {
    double finite = estimate < Float.MAX_VALUE ? estimate : Float.MAX_VALUE;
    return finite * (1 - getRelativeError(dimension)) - dimension * (double) Float.MIN_VALUE;
  }
}
