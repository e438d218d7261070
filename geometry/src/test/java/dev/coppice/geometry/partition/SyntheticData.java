package dev.coppice.geometry.partition;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The two synthetic families of 64-dimensional clustered data. */
final class SyntheticData {
  static final int DIMENSION = 64;
  static final int SCENE_COUNT = 32;
  private static final int SHEET_DIMENSION = 10;

  enum Family {
    /** Isotropic Gaussian clusters with 0.1% outliers. */
    BLOBS,
    /** Overlapping 10-dimensional sheets under 32 scene types, with a decaying spectrum. */
    DRIVES
  }

  private final Family family;
  private final double[][] centers;
  private final double[] sigmas;
  private final double[][] bases;
  private final double[] cumulativeWeights;
  private final double[] spectrum = new double[DIMENSION];

  SyntheticData(Family family, int clusterCount, SplittableRandom random) {
    this.family = family;
    centers = new double[clusterCount][];
    sigmas = random.doubles(clusterCount, 0.1, 0.3).toArray();
    bases = new double[clusterCount][];
    cumulativeWeights = new double[clusterCount];
    double[][] scenes = new double[SCENE_COUNT][];
    Arrays.setAll(scenes, _ -> sampleGaussian(DIMENSION, 1, random));
    double weightSum = 0;
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      double[] center = sampleGaussian(DIMENSION, family == Family.BLOBS ? 1 : 0.5, random);
      if (family == Family.DRIVES) {
        double[] scene = scenes[random.nextInt(SCENE_COUNT)];
        Arrays.setAll(center, axis -> center[axis] + scene[axis]);
        bases[cluster] = sampleGaussian(SHEET_DIMENSION * DIMENSION, 0.12, random);
      }
      centers[cluster] = center;
      weightSum += Math.exp(0.75 * random.nextGaussian());
      cumulativeWeights[cluster] = weightSum;
    }
    Arrays.setAll(spectrum, axis -> Math.pow(axis + 1, -0.35));
    double norm = Math.sqrt(Arrays.stream(spectrum).map(each -> each * each).sum() / DIMENSION);
    Arrays.setAll(spectrum, axis -> spectrum[axis] / norm);
  }

  int sampleCluster(SplittableRandom random) {
    double target = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, target);
    return index >= 0 ? index : -index - 1;
  }

  float[] samplePoint(SplittableRandom random) {
    return samplePoint(sampleCluster(random), random);
  }

  float[] samplePoint(int cluster, SplittableRandom random) {
    double[] noise = sampleGaussian(DIMENSION, 1, random);
    float[] point = new float[DIMENSION];
    if (family == Family.BLOBS) {
      boolean isOutlier = random.nextDouble() < 0.001;
      for (int axis = 0; axis < DIMENSION; axis++) {
        double value = centers[cluster][axis] + sigmas[cluster] * noise[axis];
        point[axis] = (float) (isOutlier ? noise[axis] : value);
      }
      return point;
    }
    double[] latent = sampleGaussian(SHEET_DIMENSION, 1, random);
    for (int axis = 0; axis < DIMENSION; axis++) {
      double value = centers[cluster][axis] + 0.03 * noise[axis];
      for (int index = 0; index < SHEET_DIMENSION; index++) {
        value += latent[index] * bases[cluster][axis * SHEET_DIMENSION + index];
      }
      point[axis] = (float) (value * spectrum[axis]);
    }
    return point;
  }

  private static double[] sampleGaussian(int count, double sigma, SplittableRandom random) {
    double[] values = new double[count];
    Arrays.setAll(values, _ -> sigma * random.nextGaussian());
    return values;
  }
}
