package dev.coppice.geometry;

import java.util.Arrays;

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
  private static final int BALLS_PER_EVALUATION = 32;

  private static final int QUANTILE_SAMPLE_SIZE = 255;
  private static final int GROUP_SIZE = 512;

  private final BallChain chain;
  private final int[] axes = new int[Long.SIZE];
  private final float[] thresholds = new float[Long.SIZE];
  private long[] sketches = {};
  private int sketchCount;

  BallSketches(BallChain chain) {
    this.chain = chain;
  }

  /**
   * Returns the first ball that contains {@code vector} among those with a similar sketch, or
   * {@link #NOT_FOUND}. Other balls may contain the vector in either case.
   */
  int findContainingBall(float[] vector) {
    addNewBalls();
    long sketch = computeSketch(vector);
    int evaluationBudget = sketchCount / BALLS_PER_EVALUATION;
    for (int start = 0; start < sketchCount; start += GROUP_SIZE) {
      int end = Math.min(start + GROUP_SIZE, sketchCount);
      if (findMinimumBitCount(sketch, start, end) > MAX_DIFFERING_BIT_COUNT) {
        continue;
      }
      for (int ball = start; ball < end; ball++) {
        if (Long.bitCount(sketches[ball] ^ sketch) <= MAX_DIFFERING_BIT_COUNT) {
          if (chain.contains(ball, vector)) {
            return ball;
          }
          if (--evaluationBudget <= 0) {
            return NOT_FOUND;
          }
        }
      }
    }
    return NOT_FOUND;
  }

  /** Has no branch, so that the compiler vectorizes it. */
  private int findMinimumBitCount(long sketch, int start, int end) {
    int minimum = Long.SIZE;
    for (int ball = start; ball < end; ball++) {
      minimum = Math.min(minimum, Long.bitCount(sketches[ball] ^ sketch));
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
