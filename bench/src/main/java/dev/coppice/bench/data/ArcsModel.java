package dev.coppice.bench.data;

import static dev.coppice.bench.data.ClusterModel.addScaled;
import static dev.coppice.bench.data.ClusterModel.sampleGaussian;
import static dev.coppice.bench.data.ClusterModel.sampleLogUniform;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Curved surfaces of two to six dimensions with log-normal noise. A surface is about as wide as its
 * distance from the next, and no linear subspace of few dimensions contains it.
 */
final class ArcsModel implements ClusterModel {
  private static final double LOG_SIZE_STANDARD_DEVIATION = 1.1;
  private static final int MIN_INTRINSIC_DIMENSION = 2;
  private static final int MAX_INTRINSIC_DIMENSION = 6;

  /** Clusters share these directions, so that a cluster takes little memory. */
  private static final int DIRECTION_COUNT = 4096;

  /** A surface is the sum of so many sine waves, each along its own direction. */
  private static final int WAVE_COUNT = 20;

  private static final double MIN_SPREAD = 0.25;
  private static final double MAX_SPREAD = 0.8;
  private static final double RELATIVE_NOISE = 0.04;
  private static final double LOG_NOISE_STANDARD_DEVIATION = 0.5;

  private record Wave(float[] direction, float[] frequencies, double phase) {}

  private final int dimension;
  private final float[][] directions = new float[DIRECTION_COUNT][];

  ArcsModel(int dimension, RandomGenerator random) {
    this.dimension = dimension;
    Arrays.setAll(directions, _ -> sampleGaussian(random, dimension, 1));
  }

  @Override
  public double sampleWeight(RandomGenerator random) {
    return StrictMath.exp(LOG_SIZE_STANDARD_DEVIATION * random.nextGaussian());
  }

  @Override
  public Cluster createCluster(RandomGenerator clusterRandom) {
    float[] center = sampleGaussian(clusterRandom, dimension, 1);
    double spread = sampleLogUniform(clusterRandom, MIN_SPREAD, MAX_SPREAD);
    double amplitude = spread * Math.sqrt(2.0 / WAVE_COUNT);
    int intrinsicDimension =
        clusterRandom.nextInt(MIN_INTRINSIC_DIMENSION, MAX_INTRINSIC_DIMENSION + 1);
    var waves = new Wave[WAVE_COUNT];
    Arrays.setAll(
        waves,
        _ ->
            new Wave(
                directions[clusterRandom.nextInt(DIRECTION_COUNT)],
                sampleGaussian(
                    clusterRandom, intrinsicDimension, 1 / Math.sqrt(intrinsicDimension)),
                clusterRandom.nextDouble(2 * Math.PI)));
    return random -> {
      float[] position = sampleGaussian(random, intrinsicDimension, 1);
      double noiseFactor = StrictMath.exp(LOG_NOISE_STANDARD_DEVIATION * random.nextGaussian());
      float[] vector = sampleGaussian(random, dimension, RELATIVE_NOISE * spread * noiseFactor);
      for (Wave wave : waves) {
        double angle = wave.phase();
        for (int axis = 0; axis < intrinsicDimension; axis++) {
          angle += wave.frequencies()[axis] * position[axis];
        }
        addScaled(vector, (float) (amplitude * StrictMath.sin(angle)), wave.direction());
      }
      addScaled(vector, 1, center);
      return vector;
    };
  }
}
