package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Balls around rows of a sample, each with an empty shell between it and the other rows. Unlike a
 * hyperplane, a ball separates one cluster from many others, whatever their sizes.
 */
final class SeparatedBalls {
  private record Ball(float[] center, float squaredRadius, int sampledRowCount) {}

  private static final int MAX_BALL_COUNT = 24;
  private static final int MAX_FAILED_CENTER_COUNT = 5;

  /** With fewer sampled rows inside it, an empty shell is often a coincidence. */
  private static final int MIN_SAMPLED_ROW_COUNT = 4;

  /** The high bits of a squared distance are its bin in a histogram with four bins per octave. */
  private static final int BIN_SHIFT = 21;

  /** So many empty bins make a shell whose outer radius is at least 1.5 times its inner one. */
  private static final int SHELL_BIN_COUNT = 5;

  /** A ball extends this many bins into its shell at most, for the rows that were not sampled. */
  private static final int MAX_MARGIN_BIN_COUNT = 12;

  private final List<Ball> balls = new ArrayList<>();

  /** Finds balls that hold at least {@code minRowCount} rows of the row-major {@code sample}. */
  SeparatedBalls(float[] sample, int dimension, int minRowCount) {
    int failureCount = 0;
    for (int offset = 0;
        offset < sample.length
            && balls.size() < MAX_BALL_COUNT
            && failureCount < MAX_FAILED_CENTER_COUNT + balls.size();
        offset += dimension) {
      float[] center = Arrays.copyOfRange(sample, offset, offset + dimension);
      if (findBall(center) == balls.size()
          && !tryAddBall(sample, center, Math.max(MIN_SAMPLED_ROW_COUNT, minRowCount))) {
        failureCount++;
      }
    }
    // A ball that contains another comes after it.
    balls.sort(Comparator.comparingInt(Ball::sampledRowCount));
  }

  int getCount() {
    return balls.size();
  }

  /** Returns the index of the first ball that contains {@code vector}, or {@link #getCount}. */
  int findBall(float[] vector) {
    for (int index = 0; index < balls.size(); index++) {
      Ball ball = balls.get(index);
      if (FloatKernels.estimateSquaredDistance(vector, ball.center(), 0) < ball.squaredRadius()) {
        return index;
      }
    }
    return balls.size();
  }

  private boolean tryAddBall(float[] sample, float[] center, int minRowCount) {
    int[] histogram = new int[1 << (Integer.SIZE - 1 - BIN_SHIFT)];
    for (int offset = 0; offset < sample.length; offset += center.length) {
      float squaredDistance = FloatKernels.estimateSquaredDistance(center, sample, offset);
      histogram[Float.floatToIntBits(squaredDistance) >>> BIN_SHIFT]++;
    }
    int innerCount = 0;
    int lastInnerBin = 0;
    for (int bin = 0; bin < histogram.length; bin++) {
      if (histogram[bin] > 0) {
        int emptyBinCount = bin - lastInnerBin - 1;
        if (innerCount >= minRowCount && emptyBinCount >= SHELL_BIN_COUNT) {
          int endBin = lastInnerBin + Math.min(MAX_MARGIN_BIN_COUNT, emptyBinCount - 1);
          balls.add(new Ball(center, Float.intBitsToFloat(endBin << BIN_SHIFT), innerCount));
          return true;
        }
        innerCount += histogram[bin];
        lastInnerBin = bin;
      }
    }
    return false;
  }
}
