package dev.coppice.geometry;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The float32 squared distances to column-major centers, with the sums in registers. It rounds as
 * the loops of {@link DistanceEstimator} do, which is the only class that refers to this one.
 */
final class VectorColumnKernel {
  private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();

  /** The centers of one call of {@link #sumGroup}. */
  static final int GROUP_SIZE = 4 * LANE_COUNT;

  private VectorColumnKernel() {}

  /**
   * Sets {@code sums}, of at least {@link #GROUP_SIZE} elements, to the sums over all axes but an
   * odd last one.
   */
  static void sumAxisPairs(float[] vector, float[][] columns, float[] sums) {
    for (int start = 0; start < sums.length; start += GROUP_SIZE) {
      sumGroup(vector, columns, Math.min(start, sums.length - GROUP_SIZE), sums);
    }
  }

  private static void sumGroup(float[] vector, float[][] columns, int start, float[] sums) {
    FloatVector sum0 = FloatVector.zero(SPECIES);
    FloatVector sum1 = sum0;
    FloatVector sum2 = sum0;
    FloatVector sum3 = sum0;
    // A helper method that is not inlined would allocate its vectors.
    for (int axis = 0; axis + 1 < columns.length; axis += 2) {
      FloatVector first = FloatVector.broadcast(SPECIES, vector[axis]);
      FloatVector second = FloatVector.broadcast(SPECIES, vector[axis + 1]);
      float[] firstColumn = columns[axis];
      float[] secondColumn = columns[axis + 1];
      FloatVector left = first.sub(FloatVector.fromArray(SPECIES, firstColumn, start));
      FloatVector right = second.sub(FloatVector.fromArray(SPECIES, secondColumn, start));
      sum0 = sum0.add(left.mul(left).add(right.mul(right)));
      left = first.sub(FloatVector.fromArray(SPECIES, firstColumn, start + LANE_COUNT));
      right = second.sub(FloatVector.fromArray(SPECIES, secondColumn, start + LANE_COUNT));
      sum1 = sum1.add(left.mul(left).add(right.mul(right)));
      left = first.sub(FloatVector.fromArray(SPECIES, firstColumn, start + 2 * LANE_COUNT));
      right = second.sub(FloatVector.fromArray(SPECIES, secondColumn, start + 2 * LANE_COUNT));
      sum2 = sum2.add(left.mul(left).add(right.mul(right)));
      left = first.sub(FloatVector.fromArray(SPECIES, firstColumn, start + 3 * LANE_COUNT));
      right = second.sub(FloatVector.fromArray(SPECIES, secondColumn, start + 3 * LANE_COUNT));
      sum3 = sum3.add(left.mul(left).add(right.mul(right)));
    }
    sum0.intoArray(sums, start);
    sum1.intoArray(sums, start + LANE_COUNT);
    sum2.intoArray(sums, start + 2 * LANE_COUNT);
    sum3.intoArray(sums, start + 3 * LANE_COUNT);
  }
}
