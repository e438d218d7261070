package dev.coppice.bench.data;

import static dev.coppice.bench.data.ClusterModel.addScaled;
import static dev.coppice.bench.data.ClusterModel.sampleGaussian;
import static dev.coppice.bench.data.ClusterModel.sampleLogUniform;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Many clusters with power-law sizes and unequal spreads and intrinsic dimensions. Some overlap,
 * and a few rows are exact duplicates or far outliers.
 */
final class TownsModel implements ClusterModel {
  /** Sizes follow a Pareto distribution with this shape, truncated at {@link #MAX_SIZE_RATIO}. */
  private static final double PARETO_SHAPE = 0.6;

  /** The largest size divided by the smallest. The mean is 43 times the smallest. */
  private static final double MAX_SIZE_RATIO = 5000;

  private static final int REGION_COUNT = 48;

  /** Clusters share these directions, so that a cluster takes little memory. */
  private static final int DIRECTION_COUNT = 4096;

  private static final int MIN_INTRINSIC_DIMENSION = 4;
  private static final int MAX_INTRINSIC_DIMENSION = 32;
  private static final double MIN_OFFSET = 0.4;
  private static final double MAX_OFFSET = 1.2;
  private static final double MIN_SPREAD = 0.06;
  private static final double MAX_SPREAD = 0.35;
  private static final double MIN_RELATIVE_NOISE = 0.05;
  private static final double MAX_RELATIVE_NOISE = 0.4;

  /** This share of the clusters lies within one spread of a site that others share. */
  private static final double OVERLAP_PROBABILITY = 0.15;

  private static final int OVERLAPPING_CLUSTERS_PER_SITE = 3;
  private static final double DUPLICATE_PROBABILITY = 0.005;
  private static final int DUPLICATED_VECTORS_PER_CLUSTER = 4;
  private static final double OUTLIER_PROBABILITY = 0.0001;
  private static final double MIN_OUTLIER_SPREAD = 2;
  private static final double MAX_OUTLIER_SPREAD = 100;

  private final int dimension;
  private final int siteCount;
  private final RandomStream sites;
  private final float[][] regions = new float[REGION_COUNT][];
  private final float[][] directions = new float[DIRECTION_COUNT][];

  TownsModel(int dimension, int clusterCount, RandomGenerator random) {
    this.dimension = dimension;
    siteCount = 1 + (int) (OVERLAP_PROBABILITY * clusterCount / OVERLAPPING_CLUSTERS_PER_SITE);
    sites = new RandomStream(random.nextLong());
    Arrays.setAll(regions, _ -> sampleGaussian(random, dimension, 1));
    Arrays.setAll(directions, _ -> sampleGaussian(random, dimension, 1));
  }

  @Override
  public double sampleWeight(RandomGenerator random) {
    double tailMass = StrictMath.pow(MAX_SIZE_RATIO, -PARETO_SHAPE);
    return StrictMath.pow(random.nextDouble(tailMass, 1), -1 / PARETO_SHAPE);
  }

  /** Without this factor, most skewed queries would go to clusters of under 200 points. */
  @Override
  public double getPopularityFactor(double weight) {
    return Math.sqrt(weight);
  }

  @Override
  public Cluster createCluster(RandomGenerator clusterRandom) {
    double spread = sampleLogUniform(clusterRandom, MIN_SPREAD, MAX_SPREAD);
    double noise = spread * sampleLogUniform(clusterRandom, MIN_RELATIVE_NOISE, MAX_RELATIVE_NOISE);
    float[] center;
    if (clusterRandom.nextDouble() < OVERLAP_PROBABILITY) {
      center = sampleCenter(sites.createGenerator(clusterRandom.nextInt(siteCount)));
      addScaled(center, 1, sampleGaussian(clusterRandom, dimension, spread));
    } else {
      center = sampleCenter(clusterRandom);
    }
    int intrinsicDimension =
        (int) sampleLogUniform(clusterRandom, MIN_INTRINSIC_DIMENSION, MAX_INTRINSIC_DIMENSION + 1);
    float[][] basis = new float[intrinsicDimension][];
    Arrays.setAll(basis, _ -> directions[clusterRandom.nextInt(DIRECTION_COUNT)]);
    double spreadPerDirection = spread / Math.sqrt(intrinsicDimension);
    var duplicates = new RandomStream(clusterRandom.nextLong());
    return rowRandom -> {
      double quantile = rowRandom.nextDouble();
      if (quantile < OUTLIER_PROBABILITY) {
        return sampleGaussian(
            rowRandom,
            dimension,
            sampleLogUniform(rowRandom, MIN_OUTLIER_SPREAD, MAX_OUTLIER_SPREAD));
      }
      RandomGenerator random =
          quantile < OUTLIER_PROBABILITY + DUPLICATE_PROBABILITY
              ? duplicates.createGenerator(rowRandom.nextInt(DUPLICATED_VECTORS_PER_CLUSTER))
              : rowRandom;
      float[] vector = sampleGaussian(random, dimension, noise);
      addScaled(vector, 1, center);
      for (float[] direction : basis) {
        addScaled(vector, (float) (spreadPerDirection * random.nextGaussian()), direction);
      }
      return vector;
    };
  }

  private float[] sampleCenter(RandomGenerator random) {
    float[] center =
        sampleGaussian(random, dimension, sampleLogUniform(random, MIN_OFFSET, MAX_OFFSET));
    addScaled(center, 1, regions[random.nextInt(REGION_COUNT)]);
    return center;
  }
}
