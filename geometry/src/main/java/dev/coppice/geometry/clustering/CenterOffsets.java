package dev.coppice.geometry.clustering;

import dev.coppice.geometry.Distance;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Chooses the center for a vector that would otherwise be its own, as the mean of its copies is. A
 * center outlives the deletion of its points, so it must not be a copy of one.
 */
public final class CenterOffsets {
  /** The longest offset, as a share of the distance to the nearest other vector. */
  private static final double MAX_OFFSET_SHARE = 0.2;

  private static final double MIN_OFFSET_SHARE = 0.05;
  private static final int MAX_COMPARED_COUNT = 4096;

  private CenterOffsets() {}

  /**
   * Returns the length of the longest offset of {@code vector} among the sampled {@code points}. If
   * all of those equal it, the origin stands for another vector.
   */
  static <T> double computeMaxOffset(
      float[] vector, List<T> points, Function<T, float[]> getVector) {
    double nearest = Double.POSITIVE_INFINITY;
    int stride = Math.ceilDiv(points.size(), MAX_COMPARED_COUNT);
    for (int index = 0; index < points.size(); index += stride) {
      double squaredDistance =
          Distance.computeSquaredDistance(vector, getVector.apply(points.get(index)));
      nearest = squaredDistance > 0 ? Math.min(nearest, squaredDistance) : nearest;
    }
    if (Double.isInfinite(nearest)) {
      nearest = Distance.computeSquaredDistance(vector, new float[vector.length]);
    }
    return MAX_OFFSET_SHARE * Math.sqrt(nearest);
  }

  /** Returns a center for {@code vector} that is much nearer to it than to other {@code points}. */
  public static float[] createCenter(float[] vector, List<float[]> points) {
    return addOffset(vector, computeMaxOffset(vector, points, point -> point));
  }

  /**
   * The offset's direction and length are pseudorandom. Their seed is the vector, which the result
   * does not reveal, so that equal vectors get equal centers.
   */
  static float[] addOffset(float[] vector, double maxOffset) {
    long seed = 0;
    for (float component : vector) {
      seed = HashCommon.murmurHash3(seed + Float.floatToIntBits(component + 0f));
    }
    var random = new SplittableRandom(seed);
    double[] direction = new double[vector.length];
    Arrays.setAll(direction, _ -> random.nextGaussian());
    double length = maxOffset * random.nextDouble(MIN_OFFSET_SHARE / MAX_OFFSET_SHARE, 1);
    double scale = length / Math.sqrt(Arrays.stream(direction).map(each -> each * each).sum());
    float[] center = new float[vector.length];
    for (int axis = 0; axis < center.length; axis++) {
      center[axis] = Vectors.roundToFinite(vector[axis] + scale * direction[axis]);
    }
    return center;
  }

  /** Returns whether {@code center} equals all of {@code members}. */
  public static boolean isCopy(float[] center, List<float[]> members) {
    return members.stream()
        .allMatch(member -> Distance.computeSquaredDistance(center, member) == 0);
  }
}
