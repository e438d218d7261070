package dev.coppice.bench.data;

import java.util.random.RandomGenerator;

/** The shape of the clusters of one synthetic family. */
interface ClusterModel {
  double LOG_WEIGHT_STANDARD_DEVIATION = 0.75;

  /** The distribution of one cluster. Thread-safe. */
  interface Cluster {
    float[] sampleVector(RandomGenerator random);
  }

  Cluster createCluster(RandomGenerator random);

  /** Returns the relative size of a cluster. The default is log-normal. */
  default double sampleWeight(RandomGenerator random) {
    return StrictMath.exp(LOG_WEIGHT_STANDARD_DEVIATION * random.nextGaussian());
  }

  /** Returns the factor on the Zipf popularity of a cluster of relative size {@code weight}. */
  default double getPopularityFactor(double weight) {
    return 1;
  }

  /** Returns independent normal values with mean 0. */
  static float[] sampleGaussian(RandomGenerator random, int length, double standardDeviation) {
    float[] values = new float[length];
    for (int index = 0; index < length; index++) {
      values[index] = (float) (standardDeviation * random.nextGaussian());
    }
    return values;
  }

  /** Returns a value whose logarithm is uniform between those of the limits. */
  static double sampleLogUniform(RandomGenerator random, double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }

  /** Adds {@code factor * addend} to {@code target}. */
  static void addScaled(float[] target, float factor, float[] addend) {
    for (int index = 0; index < target.length; index++) {
      target[index] += factor * addend[index];
    }
  }
}
