package dev.coppice.index;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/** Seeded distributions of vectors, both realistic and numerically hostile. */
public enum VectorFamily {
  /** Isotropic clusters and 0.1% outliers. */
  BLOBS,
  /** Overlapping 10-dimensional sheets with a little noise. */
  SHEETS,
  /** Normal, with most of the variance in the first components, so that codes have stages. */
  DECAYING,
  /** Variances that decay with the index, and heavy tails. */
  HEAVY_TAILS,
  /** Small integers, so that most distances tie. */
  LATTICE,
  IDENTICAL,
  /** A few distinct vectors, each repeated exactly or within one unit in the last place. */
  NEAR_DUPLICATES,
  ONE_HOT,
  COLLINEAR,
  LARGE_OFFSET,
  HUGE,
  DENORMAL,
  /** Each vector has its own magnitude, from denormal to the largest float. */
  MIXED_MAGNITUDES,
  /** One constant huge component beside tiny ones. */
  MIXED_COMPONENTS;

  private static final int SHEET_DIMENSION = 10;

  /** Returns an endless source of vectors around {@code clusterCount} random centers. */
  public Supplier<float[]> createSampler(int dimension, int clusterCount, long seed) {
    var random = new SplittableRandom(seed);
    float[][] centers = new float[clusterCount][];
    Arrays.setAll(centers, _ -> createVector(dimension, _ -> random.nextGaussian()));
    float[][] axes = new float[clusterCount * SHEET_DIMENSION][];
    Arrays.setAll(axes, _ -> createVector(dimension, _ -> 0.12 * random.nextGaussian()));
    float[] spectrum = createVector(dimension, index -> 2.5 * Math.pow(index + 1, -0.35));
    return () -> {
      int cluster = random.nextInt(clusterCount);
      float[] center = centers[cluster];
      double normal = random.nextGaussian();
      double uniform = random.nextDouble();
      float[] coordinates = createVector(SHEET_DIMENSION, _ -> random.nextGaussian());
      return createVector(
          dimension,
          index -> {
            double noise = random.nextGaussian();
            return switch (this) {
              case BLOBS -> uniform < 0.001 ? noise : center[index] + 0.2 * noise;
              case SHEETS -> {
                double value = 0.5 * center[index] + 0.03 * noise;
                for (int axis = 0; axis < SHEET_DIMENSION; axis++) {
                  value += coordinates[axis] * axes[cluster * SHEET_DIMENSION + axis][index];
                }
                yield value * spectrum[index];
              }
              case DECAYING -> center[index] + (index < 40 ? Math.pow(0.95, index) : 0.01) * noise;
              case HEAVY_TAILS ->
                  center[index] + Math.exp(normal) * Math.pow(noise, 3) / (index + 1);
              case LATTICE -> Math.rint(0.6 * noise);
              case IDENTICAL -> centers[0][index];
              case NEAR_DUPLICATES -> noise > 2 ? Math.nextUp(center[index]) : center[index];
              case ONE_HOT -> index == (int) (uniform * dimension) ? 1 : 0;
              case COLLINEAR -> normal * centers[0][index];
              case LARGE_OFFSET -> 1e6 + center[index] + noise;
              case HUGE -> (center[index] + noise) * 1.5e38;
              case DENORMAL -> (center[index] + noise) * 1e-43;
              case MIXED_MAGNITUDES -> noise * Math.pow(10, -45 + 84 * uniform);
              case MIXED_COMPONENTS -> index == 0 ? 1e38 : noise * 1e-38;
            };
          });
    };
  }

  private static float[] createVector(int dimension, IntToDoubleFunction component) {
    float[] vector = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      vector[index] =
          (float) Math.clamp(component.applyAsDouble(index), -Float.MAX_VALUE, Float.MAX_VALUE);
    }
    return vector;
  }
}
