package dev.coppice.geometry.routing;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a ball that contains a vector, among many, by reading 8 bytes per ball. A sketch has 64
 * bits, each of which compares one component with a quantile of the centers. A vector differs from
 * the center of its own cluster in a few bits, and from an unrelated center in about 32.
 */
final class BallSketches {
  static final int NOT_FOUND = -1;

  /** One unrelated center in 4,000 passes this test, if the components are independent. */
  private static final int MAX_DIFFERING_BIT_COUNT = 17;

  /** Where sketches do not discriminate, a search gives up at about the cost of a full scan. */
  private static final int BALLS_PER_EVALUATION = 8;

  private static final int QUANTILE_SAMPLE_SIZE = 255;
  private static final int GROUP_SIZE = 512;

  /** A chain of more balls than this first tries this many recent results. */
  private static final int RECENT_COUNT = 1024;

  private final BallChain chain;
  private final int[] axes = new int[Long.SIZE];
  private final float[] thresholds = new float[Long.SIZE];
  private long[] sketches = {};
  private int sketchCount;
  private final int[] recentBalls = new int[RECENT_COUNT];
  private final long[] recentSketches = new long[RECENT_COUNT];
  private int nextRecentIndex;

  private int containingCount;
  private int bestBall;
  private double bestEstimate;

  BallSketches(BallChain chain) {
    this.chain = chain;
  }

  /**
   * Returns the nearest of the balls with a similar sketch that contain {@code vector}, or {@link
   * #NOT_FOUND}. Other balls may contain the vector in either case.
   */
  int findContainingBall(float[] vector) {
    addNewBalls();
    long sketch = computeSketch(vector);
    boolean usesRecent = sketchCount > 4 * RECENT_COUNT;
    if (usesRecent) {
      searchSketches(vector, sketch, recentSketches, RECENT_COUNT, recentBalls);
      if (containingCount == 1 && chain.isNearCenter(bestBall, bestEstimate)) {
        return bestBall;
      }
    }
    searchSketches(vector, sketch, sketches, sketchCount, null);
    // Where balls overlap, a recent one would hide nearer ones.
    if (usesRecent && containingCount == 1 && chain.isNearCenter(bestBall, bestEstimate)) {
      recentBalls[nextRecentIndex] = bestBall;
      recentSketches[nextRecentIndex] = sketches[bestBall];
      nextRecentIndex = (nextRecentIndex + 1) % RECENT_COUNT;
    }
    return bestBall;
  }

  /**
   * Sets the best ball and the number of containing balls.
   *
   * @param balls the ball of each of {@code values}; null if those are in the order of the chain
   */
  private void searchSketches(
      float[] vector, long sketch, long[] values, int count, int @Nullable [] balls) {
    bestBall = NOT_FOUND;
    bestEstimate = Double.POSITIVE_INFINITY;
    containingCount = 0;
    int evaluationBudget = sketchCount / BALLS_PER_EVALUATION;
    for (int start = 0; start < count && evaluationBudget > 0; start += GROUP_SIZE) {
      int end = Math.min(start + GROUP_SIZE, count);
      if (findMinimumBitCount(sketch, values, start, end) > MAX_DIFFERING_BIT_COUNT) {
        continue;
      }
      for (int index = start; index < end; index++) {
        if (Long.bitCount(values[index] ^ sketch) <= MAX_DIFFERING_BIT_COUNT) {
          evaluationBudget--;
          evaluateBall(balls == null ? index : balls[index], vector);
        }
      }
    }
  }

  private void evaluateBall(int ball, float[] vector) {
    double estimate = chain.estimateSquaredDistance(ball, vector);
    if (ball != bestBall && chain.isSurelyInside(ball, estimate)) {
      containingCount++;
      if (estimate < bestEstimate) {
        bestBall = ball;
        bestEstimate = estimate;
      }
    }
  }

  /** Has no branch, so that the compiler vectorizes it. */
  private static int findMinimumBitCount(long sketch, long[] values, int start, int end) {
    int minimum = Long.SIZE;
    for (int index = start; index < end; index++) {
      minimum = Math.min(minimum, Long.bitCount(values[index] ^ sketch));
    }
    return minimum;
  }

  /** Refits the thresholds each time the chain doubles, so the amortized cost is constant. */
  private void addNewBalls() {
    if (chain.getBallCount() > sketches.length) {
      sketches = new long[Math.max(chain.getBallCount(), 2 * sketches.length)];
      sketchCount = 0;
      fitThresholds();
    }
    for (; sketchCount < chain.getBallCount(); sketchCount++) {
      sketches[sketchCount] = computeSketch(chain.copyCenter(sketchCount));
    }
  }

  private void fitThresholds() {
    float[][] sample = new float[QUANTILE_SAMPLE_SIZE][];
    Arrays.setAll(
        sample,
        index -> chain.copyCenter((int) ((long) index * chain.getBallCount() / sample.length)));
    int dimension = chain.getDimension();
    int bitsPerAxis = Math.ceilDiv(Long.SIZE, dimension);
    float[] components = new float[sample.length];
    for (int bit = 0; bit < Long.SIZE; bit++) {
      axes[bit] = bit * dimension / Long.SIZE;
      for (int index = 0; index < sample.length; index++) {
        components[index] = sample[index][axes[bit]];
      }
      Arrays.sort(components);
      thresholds[bit] = components[sample.length * (bit % bitsPerAxis + 1) / (bitsPerAxis + 1)];
    }
  }

  private long computeSketch(float[] vector) {
    long sketch = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      // The sign bit of the difference replaces a branch that would be unpredictable.
      sketch = sketch << 1 | Float.floatToRawIntBits(thresholds[bit] - vector[axes[bit]]) >>> 31;
    }
    return sketch;
  }
}
