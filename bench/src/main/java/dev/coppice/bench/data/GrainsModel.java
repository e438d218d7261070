package dev.coppice.bench.data;

import static dev.coppice.bench.data.ClusterModel.addScaled;
import static dev.coppice.bench.data.ClusterModel.sampleGaussian;
import static dev.coppice.bench.data.ClusterModel.sampleLogUniform;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Many small anisotropic clusters of very uneven size, with heavy tails, far from the origin. Their
 * centers fill a subspace, so that neighboring clusters have no empty shell between them.
 */
final class GrainsModel implements ClusterModel {
  private static final double LOG_SIZE_STANDARD_DEVIATION = 1.3;
  private static final double OFFSET_STANDARD_DEVIATION = 40;
  private static final int CENTER_DIMENSION = 24;

  /** Clusters share these directions, so that a cluster takes little memory. */
  private static final int DIRECTION_COUNT = 4096;

  private static final int AXIS_COUNT = 24;
  private static final double MIN_SPREAD = 0.12;
  private static final double MAX_SPREAD = 0.4;

  /** Each axis of a cluster is shorter than the one before it by a factor in this range. */
  private static final double MIN_AXIS_RATIO = 0.7;

  private static final double MAX_AXIS_RATIO = 0.93;
  private static final double RELATIVE_NOISE = 0.08;

  /** Rows follow a multivariate Student distribution with so many degrees of freedom. */
  private static final int DEGREES_OF_FREEDOM = 6;

  private final int dimension;
  private final float[] offset;
  private final float[][] directions = new float[DIRECTION_COUNT][];

  GrainsModel(int dimension, RandomGenerator random) {
    this.dimension = dimension;
    offset = sampleGaussian(random, dimension, OFFSET_STANDARD_DEVIATION);
    Arrays.setAll(directions, _ -> sampleGaussian(random, dimension, 1));
  }

  @Override
  public double sampleWeight(RandomGenerator random) {
    return StrictMath.exp(LOG_SIZE_STANDARD_DEVIATION * random.nextGaussian());
  }

  @Override
  public double getPopularityFactor(double weight) {
    return Math.sqrt(weight);
  }

  @Override
  public Cluster createCluster(RandomGenerator clusterRandom) {
    float[] center = offset.clone();
    for (int axis = 0; axis < CENTER_DIMENSION; axis++) {
      addScaled(
          center,
          (float) (clusterRandom.nextGaussian() / Math.sqrt(CENTER_DIMENSION)),
          directions[axis]);
    }
    double spread = sampleLogUniform(clusterRandom, MIN_SPREAD, MAX_SPREAD);
    double axisRatio = clusterRandom.nextDouble(MIN_AXIS_RATIO, MAX_AXIS_RATIO);
    double firstAxisLength = spread * Math.sqrt(1 - axisRatio * axisRatio);
    float[][] axes = new float[AXIS_COUNT][];
    Arrays.setAll(axes, _ -> directions[clusterRandom.nextInt(DIRECTION_COUNT)]);
    return random -> {
      double chiSquare = 0;
      for (float value : sampleGaussian(random, DEGREES_OF_FREEDOM, 1)) {
        chiSquare += value * value;
      }
      double scale = Math.sqrt(DEGREES_OF_FREEDOM / chiSquare);
      float[] vector = sampleGaussian(random, dimension, scale * spread * RELATIVE_NOISE);
      double axisLength = scale * firstAxisLength;
      for (float[] axis : axes) {
        addScaled(vector, (float) (axisLength * random.nextGaussian()), axis);
        axisLength *= axisRatio;
      }
      addScaled(vector, 1, center);
      return vector;
    };
  }
}
