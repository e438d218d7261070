package dev.coppice.geometry;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * The float32 squared distance of two rows with the Vector API. A client may lack that module, so
 * only {@link DistanceEstimator} calls this class. The order of the additions is fixed, unlike that
 * of {@code reduceLanes}, so interpreted and compiled code agree, and a simulation is reproducible.
 */
public final class VectorRowKernel {
  /** A constant length lets the compiler unroll the loop, whose entry costs more than its body. */
  static final int BLOCK_LENGTH = 64;

  public static final VectorSpecies<Float> SPECIES =
      FloatVector.SPECIES_PREFERRED.length() >= 16
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_256;
  private static final int LANE_COUNT = SPECIES.length();
  private static final VectorShuffle<Float> SWAP_EIGHTS = createSwap(8 % LANE_COUNT);
  private static final VectorShuffle<Float> SWAP_FOURS = createSwap(4);
  private static final VectorShuffle<Float> SWAP_PAIRS = createSwap(2);
  private static final VectorShuffle<Float> SWAP_LANES = createSwap(1);

  private VectorRowKernel() {}

  /** Returns whether the processor has such registers; emulating them would be slow. */
  static boolean isSupported() {
    return FloatVector.SPECIES_PREFERRED.length() >= LANE_COUNT;
  }

  /** Returns the sum over {@link #BLOCK_LENGTH} components, from {@code firstAxis} on. */
  static float sumSquaredDifferences(float[] vector, int firstAxis, float[] rows, int offset) {
    FloatVector sums = FloatVector.zero(SPECIES);
    for (int axis = 0; axis < BLOCK_LENGTH; axis += LANE_COUNT) {
      FloatVector difference =
          FloatVector.fromArray(SPECIES, vector, firstAxis + axis)
              .sub(FloatVector.fromArray(SPECIES, rows, offset + firstAxis + axis));
      sums = sums.add(difference.mul(difference));
    }
    if (LANE_COUNT == 16) {
      sums = sums.add(sums.rearrange(SWAP_EIGHTS));
    }
    sums = sums.add(sums.rearrange(SWAP_FOURS));
    sums = sums.add(sums.rearrange(SWAP_PAIRS));
    return sums.add(sums.rearrange(SWAP_LANES)).lane(0);
  }

  private static VectorShuffle<Float> createSwap(int distance) {
    return VectorShuffle.fromOp(SPECIES, lane -> lane ^ distance);
  }
}
