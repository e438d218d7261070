package dev.coppice.geometry;

import static jdk.incubator.vector.VectorOperators.LE;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The float32 squared distances to column-major centers, with the sums in registers. Only {@link
 * DistanceEstimator} refers to this class.
 */
final class VectorColumnKernel {
  private static final VectorSpecies<Float> SPECIES = VectorRowKernel.SPECIES;
  private static final int LANE_COUNT = SPECIES.length();

  /** The centers of one call of {@link #sumGroup}. */
  static final int GROUP_SIZE = 4 * LANE_COUNT;

  static final int TILE_VECTOR_COUNT = 4;
  static final int TILE_CENTER_COUNT = 2 * LANE_COUNT;

  private VectorColumnKernel() {}

  /**
   * Sets {@code sums}, of at least {@link #GROUP_SIZE} elements, to the sums over all axes but an
   * odd last one. It rounds as the loops of {@link DistanceEstimator} do.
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

  /**
   * Compares {@link #TILE_VECTOR_COUNT} vectors, from {@code first} on, with {@link
   * #TILE_CENTER_COUNT} centers, from {@code start} on. Bit {@code i} of {@code masks[v]} becomes 1
   * if the sum for vector {@code v} and center {@code start + i} is at most {@code cutoffs[v]}.
   */
  static void filterTile(
      float[][] vectors, int first, float[] cutoffs, float[][] columns, int start, long[] masks) {
    float[] vector0 = vectors[first];
    float[] vector1 = vectors[first + 1];
    float[] vector2 = vectors[first + 2];
    float[] vector3 = vectors[first + 3];
    FloatVector low0 = FloatVector.zero(SPECIES);
    FloatVector low1 = low0;
    FloatVector low2 = low0;
    FloatVector low3 = low0;
    FloatVector high0 = low0;
    FloatVector high1 = low0;
    FloatVector high2 = low0;
    FloatVector high3 = low0;
    for (int axis = 0; axis < columns.length; axis++) {
      FloatVector low = FloatVector.fromArray(SPECIES, columns[axis], start);
      FloatVector high = FloatVector.fromArray(SPECIES, columns[axis], start + LANE_COUNT);
      FloatVector component = FloatVector.broadcast(SPECIES, vector0[axis]);
      FloatVector difference = component.sub(low);
      low0 = difference.fma(difference, low0);
      difference = component.sub(high);
      high0 = difference.fma(difference, high0);
      component = FloatVector.broadcast(SPECIES, vector1[axis]);
      difference = component.sub(low);
      low1 = difference.fma(difference, low1);
      difference = component.sub(high);
      high1 = difference.fma(difference, high1);
      component = FloatVector.broadcast(SPECIES, vector2[axis]);
      difference = component.sub(low);
      low2 = difference.fma(difference, low2);
      difference = component.sub(high);
      high2 = difference.fma(difference, high2);
      component = FloatVector.broadcast(SPECIES, vector3[axis]);
      difference = component.sub(low);
      low3 = difference.fma(difference, low3);
      difference = component.sub(high);
      high3 = difference.fma(difference, high3);
    }
    masks[first] =
        low0.compare(LE, cutoffs[first]).toLong()
            | high0.compare(LE, cutoffs[first]).toLong() << LANE_COUNT;
    masks[first + 1] =
        low1.compare(LE, cutoffs[first + 1]).toLong()
            | high1.compare(LE, cutoffs[first + 1]).toLong() << LANE_COUNT;
    masks[first + 2] =
        low2.compare(LE, cutoffs[first + 2]).toLong()
            | high2.compare(LE, cutoffs[first + 2]).toLong() << LANE_COUNT;
    masks[first + 3] =
        low3.compare(LE, cutoffs[first + 3]).toLong()
            | high3.compare(LE, cutoffs[first + 3]).toLong() << LANE_COUNT;
  }
}
