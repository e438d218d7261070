package dev.coppice.planner;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Extrapolates the scan rate of one cell. Its slope is the lowest of the last three intervals, so a
 * ramp has one, while a jump or a noisy report has none.
 */
final class DemandTrend {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Exceeds the time from an order until its caches serve. */
  private static final long HORIZON_NANOS = SECONDS.toNanos(5);

  /** A smaller predicted increase may be noise, and the nodes have room for it. */
  private static final double MIN_RELATIVE_INCREASE = 0.5;

  /** The slopes of a jump whose reports arrive over several intervals differ by more. */
  private static final double MAX_SLOPE_RATIO = 2.5;

  private long lastSampleNanos = ClusterModel.NEVER;
  private double lastScanRate;

  // The increases of the scan rate per nanosecond, the latest first.
  private double firstSlope;
  private double secondSlope;
  private double thirdSlope;

  void recordScanRate(double scanRate, long nowNanos) {
    if (nowNanos - lastSampleNanos >= INTERVAL_NANOS) {
      thirdSlope = secondSlope;
      secondSlope = firstSlope;
      firstSlope = (scanRate - lastScanRate) / (nowNanos - lastSampleNanos);
      lastScanRate = scanRate;
      lastSampleNanos = nowNanos;
    }
  }

  /** Returns the expected increase of the scan rate within the horizon, which is at least 0. */
  double predictIncrease() {
    double minSlope = Math.min(firstSlope, Math.min(secondSlope, thirdSlope));
    double maxSlope = Math.max(firstSlope, Math.max(secondSlope, thirdSlope));
    double increase = minSlope * HORIZON_NANOS;
    return maxSlope < MAX_SLOPE_RATIO * minSlope && increase > MIN_RELATIVE_INCREASE * lastScanRate
        ? increase
        : 0;
  }
}
