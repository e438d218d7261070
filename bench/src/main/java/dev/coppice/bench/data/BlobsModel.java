package dev.coppice.bench.data;

import static dev.coppice.bench.data.ClusterModel.addScaled;
import static dev.coppice.bench.data.ClusterModel.sampleGaussian;

import java.util.random.RandomGenerator;

/** Isotropic Gaussian clusters of unequal spread, with outliers distributed like the centers. */
record BlobsModel(int dimension) implements ClusterModel {
  private static final double OUTLIER_PROBABILITY = 0.001;
  private static final double MIN_STANDARD_DEVIATION = 0.1;
  private static final double MAX_STANDARD_DEVIATION = 0.3;

  @Override
  public Cluster createCluster(RandomGenerator clusterRandom) {
    float[] center = sampleGaussian(clusterRandom, dimension, 1);
    double standardDeviation =
        clusterRandom.nextDouble(MIN_STANDARD_DEVIATION, MAX_STANDARD_DEVIATION);
    return random -> {
      if (random.nextDouble() < OUTLIER_PROBABILITY) {
        return sampleGaussian(random, dimension, 1);
      }
      float[] vector = sampleGaussian(random, dimension, standardDeviation);
      addScaled(vector, 1, center);
      return vector;
    };
  }
}
