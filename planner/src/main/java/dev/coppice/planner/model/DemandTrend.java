package dev.coppice.planner.model;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Extrapolates the scan rate of one cell. A ramp has similar slopes in the last three intervals,
 * which a jump and a noisy report have not. Until then, the start of a ramp looks like a jump.
 */
final class DemandTrend {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Exceeds the time from an order until its caches serve. */
  private static final long HORIZON_NANOS = SECONDS.toNanos(5);

  /** A predicted increase below both may be noise, and the nodes have room for it. */
  private static final double MIN_RELATIVE_INCREASE = 0.5;

  private static final double MIN_INCREASE_CORES = 2;

  /** The slopes of a jump whose reports arrive over several intervals differ by more. */
  private static final double MAX_SLOPE_RATIO = 2.5;

  private long lastSampleNanos = ClusterModel.NEVER;
  private double lastSampleRate;
  private double earlierSampleRate;
  private double scanRate;

  // The increases of the scan rate per nanosecond, the latest first.
  private double firstSlope;
  private double secondSlope;
  private double thirdSlope;

  void recordScanRate(double newScanRate, long nowNanos) {
    scanRate = newScanRate;
    if (nowNanos - lastSampleNanos >= INTERVAL_NANOS) {
      thirdSlope = secondSlope;
      secondSlope = firstSlope;
      firstSlope = (scanRate - lastSampleRate) / (nowNanos - lastSampleNanos);
      earlierSampleRate = lastSampleRate;
      lastSampleRate = scanRate;
      lastSampleNanos = nowNanos;
    }
  }

  /** Returns the lowest scan rate of the last two intervals. */
  double getSustainedRate() {
    return Math.min(scanRate, Math.min(lastSampleRate, earlierSampleRate));
  }

  /** Returns the increase of the scan rate within the horizon if it is a ramp, and otherwise 0. */
  double predictRampIncrease(double coresPerScan) {
    double minSlope = Math.min(firstSlope, Math.min(secondSlope, thirdSlope));
    double maxSlope = Math.max(firstSlope, Math.max(secondSlope, thirdSlope));
    double increase = minSlope * HORIZON_NANOS;
    return maxSlope < MAX_SLOPE_RATIO * minSlope
            && (increase > MIN_RELATIVE_INCREASE * scanRate
                || increase * coresPerScan > MIN_INCREASE_CORES)
        ? increase
        : 0;
  }

  /** Returns that increase if the latest change of the rate starts a ramp. */
  double predictSurgeIncrease() {
    return Math.max(0, scanRate - earlierSampleRate) * HORIZON_NANOS / INTERVAL_NANOS;
  }
}
