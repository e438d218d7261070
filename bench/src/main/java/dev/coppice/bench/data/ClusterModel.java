package dev.coppice.bench.data;

import java.util.random.RandomGenerator;

/** The shape of the clusters of one synthetic family. */
interface ClusterModel {
  /** The distribution of one cluster. Thread-safe. */
  interface Cluster {
    float[] sampleVector(RandomGenerator random);
  }

  Cluster createCluster(RandomGenerator random);

  /** Returns independent normal values with mean 0. */
  static float[] sampleGaussian(RandomGenerator random, int length, double standardDeviation) {
    float[] values = new float[length];
    for (int index = 0; index < length; index++) {
      values[index] = (float) (standardDeviation * random.nextGaussian());
    }
    return values;
  }

  /** Adds {@code factor * addend} to {@code target}. */
  static void addScaled(float[] target, float factor, float[] addend) {
    for (int index = 0; index < target.length; index++) {
      target[index] += factor * addend[index];
    }
  }
}
