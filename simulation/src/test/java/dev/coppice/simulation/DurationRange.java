package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A log-uniform distribution of durations, in which each order of magnitude is equally likely. */
final class DurationRange {
  private static final int QUANTILE_COUNT = 256;

  private final long[] quantileNanos = new long[QUANTILE_COUNT];

  DurationRange(double minMillis, double maxMillis) {
    double minNanos = minMillis * MILLISECONDS.toNanos(1);
    Arrays.setAll(
        quantileNanos,
        index ->
            (long)
                (minNanos * StrictMath.pow(maxMillis / minMillis, index / (QUANTILE_COUNT - 1.0))));
  }

  long drawNanos(RandomGenerator random) {
    return quantileNanos[random.nextInt(QUANTILE_COUNT)];
  }
}
