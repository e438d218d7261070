package dev.coppice.bench.data;

import static dev.coppice.bench.data.ClusterModel.addScaled;
import static dev.coppice.bench.data.ClusterModel.sampleGaussian;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Overlapping 10-dimensional Gaussian sheets around 32 scene centers, scaled by a decaying spectrum
 * and rotated, as embeddings of driving video are.
 */
final class DrivesModel implements ClusterModel {
  private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_PREFERRED;
  private static final int SCENE_COUNT = 32;
  private static final int SHEET_DIMENSION = 10;
  private static final double SPECTRUM_EXPONENT = -0.35;
  private static final double CENTER_STANDARD_DEVIATION = 0.5;
  private static final double BASIS_STANDARD_DEVIATION = 0.12;
  private static final double NOISE_STANDARD_DEVIATION = 0.03;

  private final int dimension;
  private final float[][] scenes = new float[SCENE_COUNT][];

  /** Orthogonal rows whose lengths are the spectrum. */
  private final float[][] transform;

  DrivesModel(int dimension, RandomGenerator random) {
    this.dimension = dimension;
    Arrays.setAll(scenes, _ -> sampleGaussian(random, dimension, 1));
    double[] spectrum =
        IntStream.rangeClosed(1, dimension)
            .mapToDouble(rank -> StrictMath.pow(rank, SPECTRUM_EXPONENT))
            .toArray();
    double rootMeanSquare =
        Math.sqrt(Arrays.stream(spectrum).map(value -> value * value).sum() / dimension);
    transform = createRotation(dimension, random);
    Arrays.setAll(transform, row -> scaleVector(transform[row], spectrum[row] / rootMeanSquare));
  }

  @Override
  public Cluster createCluster(RandomGenerator clusterRandom) {
    float[] center = sampleGaussian(clusterRandom, dimension, CENTER_STANDARD_DEVIATION);
    addScaled(center, 1, scenes[clusterRandom.nextInt(SCENE_COUNT)]);
    float[][] basis = new float[SHEET_DIMENSION][];
    Arrays.setAll(basis, _ -> sampleGaussian(clusterRandom, dimension, BASIS_STANDARD_DEVIATION));
    return random -> {
      float[] latent = sampleGaussian(random, dimension, NOISE_STANDARD_DEVIATION);
      addScaled(latent, 1, center);
      addCombination(latent, sampleGaussian(random, SHEET_DIMENSION, 1), basis);
      float[] vector = new float[dimension];
      addCombination(vector, latent, transform);
      return vector;
    };
  }

  /**
   * Has the result of one {@link ClusterModel#addScaled} per row, bit for bit. The compiler leaves
   * most of such a short loop scalar.
   */
  private static void addCombination(float[] target, float[] factors, float[][] rows) {
    int index = 0;
    for (; index < SPECIES.loopBound(target.length); index += SPECIES.length()) {
      FloatVector sum = FloatVector.fromArray(SPECIES, target, index);
      for (int row = 0; row < rows.length; row++) {
        sum = sum.add(FloatVector.fromArray(SPECIES, rows[row], index).mul(factors[row]));
      }
      sum.intoArray(target, index);
    }
    for (; index < target.length; index++) {
      for (int row = 0; row < rows.length; row++) {
        target[index] += factors[row] * rows[row][index];
      }
    }
  }

  /** Returns a random orthonormal matrix, by modified Gram-Schmidt. */
  private static float[][] createRotation(int dimension, RandomGenerator random) {
    float[][] rows = new float[dimension][];
    for (int row = 0; row < dimension; row++) {
      float[] vector = sampleGaussian(random, dimension, 1);
      for (int previous = 0; previous < row; previous++) {
        addScaled(vector, (float) -computeDotProduct(vector, rows[previous]), rows[previous]);
      }
      rows[row] = scaleVector(vector, 1 / Math.sqrt(computeDotProduct(vector, vector)));
    }
    return rows;
  }

  private static float[] scaleVector(float[] vector, double factor) {
    float[] result = new float[vector.length];
    addScaled(result, (float) factor, vector);
    return result;
  }

  private static double computeDotProduct(float[] first, float[] second) {
    double sum = 0;
    for (int index = 0; index < first.length; index++) {
      sum += (double) first[index] * second[index];
    }
    return sum;
  }
}
