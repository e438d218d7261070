package dev.coppice.geometry;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * The float32 squared distance of two rows with the Vector API. A client may lack that module, so
 * only {@link DistanceEstimator} refers to this class. The lane count and the order of the
 * additions are fixed, so interpreted and compiled code agree, and a simulation is reproducible.
 */
final class VectorRowKernel {
  private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_256;
  private static final int LANE_COUNT = 8;
  private static final VectorShuffle<Float> SWAP_FOURS = createSwap(4);
  private static final VectorShuffle<Float> SWAP_PAIRS = createSwap(2);
  private static final VectorShuffle<Float> SWAP_LANES = createSwap(1);

  private VectorRowKernel() {}

  /** Returns whether the processor has such registers; emulating them would be slow. */
  static boolean isSupported() {
    return FloatVector.SPECIES_PREFERRED.length() >= LANE_COUNT;
  }

  static float sumSquaredDifferences(float[] vector, float[] rows, int offset) {
    int dimension = vector.length;
    FloatVector sums = FloatVector.zero(SPECIES);
    int axis = 0;
    for (; axis <= dimension - 2 * LANE_COUNT; axis += 2 * LANE_COUNT) {
      FloatVector low =
          FloatVector.fromArray(SPECIES, vector, axis)
              .sub(FloatVector.fromArray(SPECIES, rows, offset + axis));
      FloatVector high =
          FloatVector.fromArray(SPECIES, vector, axis + LANE_COUNT)
              .sub(FloatVector.fromArray(SPECIES, rows, offset + axis + LANE_COUNT));
      sums = sums.add(low.mul(low).add(high.mul(high)));
    }
    sums = sums.add(sums.rearrange(SWAP_FOURS));
    sums = sums.add(sums.rearrange(SWAP_PAIRS));
    float sum = sums.add(sums.rearrange(SWAP_LANES)).lane(0);
    for (; axis < dimension; axis++) {
      float difference = vector[axis] - rows[offset + axis];
      sum += difference * difference;
    }
    return sum;
  }

  private static VectorShuffle<Float> createSwap(int distance) {
    return VectorShuffle.fromOp(SPECIES, lane -> lane ^ distance);
  }
}
