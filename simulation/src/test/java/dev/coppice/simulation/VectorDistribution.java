package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The components of the vectors of a run. */
enum VectorDistribution {
  UNIFORM,
  /** Four tight clusters, which the routing tree encloses in balls. */
  CLUSTERED,
  /** Tight clusters that replace each other, so that the tree gains and drops balls. */
  DRIFTING,
  /** Small integers, which cause ties and points on split planes. */
  GRID,
  /** One vector and its neighbors at a distance of one float step. */
  NEARLY_IDENTICAL,
  /** Any finite magnitude, so that squares overflow and underflow in float32. */
  EXTREME;

  private static final long CLUSTER_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

  static VectorDistribution draw(RandomGenerator random) {
    return switch (random.nextInt(16)) {
      case 0 -> NEARLY_IDENTICAL;
      case 1 -> EXTREME;
      case 2, 3, 4 -> GRID;
      case 5, 6, 7 -> CLUSTERED;
      case 8, 9 -> DRIFTING;
      default -> UNIFORM;
    };
  }

  float[] createVector(int dimension, long nowNanos, RandomGenerator random) {
    float[] vector = new float[dimension];
    int clusterIndex = random.nextInt(4);
    // A few vectors fall into clusters that have died, whose balls are being dropped.
    long clusterId =
        nowNanos / CLUSTER_INTERVAL_NANOS - random.nextInt(random.nextInt(30) == 0 ? 12 : 3);
    var centerRandom = new SplittableRandom(clusterId / 6);
    // The six clusters around one center are so close that their balls overlap.
    float offset = 1.1f * (clusterId % 6);
    for (int axis = 0; axis < dimension; axis++) {
      vector[axis] =
          switch (this) {
            case UNIFORM -> random.nextFloat(-1, 1);
            case CLUSTERED -> 10 * ((clusterIndex + axis) % 4) + random.nextFloat(-0.5f, 0.5f);
            case DRIFTING ->
                centerRandom.nextFloat(-1000, 1000) + offset + random.nextFloat(-0.5f, 0.5f);
            case GRID -> random.nextInt(12);
            case NEARLY_IDENTICAL -> random.nextInt(8 * dimension) == 0 ? Math.nextUp(1f) : 1;
            case EXTREME -> Math.scalb(random.nextFloat(-1, 1), random.nextInt(-149, 128));
          };
    }
    return vector;
  }
}
