package dev.coppice.server.balancer;

/**
 * Smooths a cell's query load, in cores. It averages sampling noise over seconds, but follows a
 * step of the scan rate within one report interval. The time per scan alone starts no step, because
 * it also jumps when a node stalls.
 */
final class DemandFilter {
  private static final double SLOW_TIME_CONSTANT_NANOS = 3e9;
  private static final double FAST_TIME_CONSTANT_NANOS = 0.3e9;
  private static final long FAST_PHASE_NANOS = 1_000_000_000;
  private static final double MIN_STEP_CORES = 0.15;
  private static final double MIN_RELATIVE_STEP = 0.5;

  private double cores;
  private double scanRate;
  private long fastUntilNanos;

  DemandFilter(long nowNanos) {
    fastUntilNanos = nowNanos + 2 * FAST_PHASE_NANOS;
  }

  /** Returns the weight of a new sample in a first-order low-pass filter. */
  static double computeGain(long elapsedNanos, double timeConstantNanos) {
    return elapsedNanos / (elapsedNanos + timeConstantNanos);
  }

  double getCores() {
    return cores;
  }

  void update(double sampleScanRate, double sampleCores, long nowNanos, long elapsedNanos) {
    double coresAtUsualCost = scanRate > 0 ? cores * sampleScanRate / scanRate : sampleCores;
    if (Math.abs(coresAtUsualCost - cores)
        > MIN_STEP_CORES + MIN_RELATIVE_STEP * Math.min(coresAtUsualCost, cores)) {
      fastUntilNanos = nowNanos + FAST_PHASE_NANOS;
    }
    double timeConstantNanos =
        nowNanos < fastUntilNanos ? FAST_TIME_CONSTANT_NANOS : SLOW_TIME_CONSTANT_NANOS;
    double gain = computeGain(elapsedNanos, timeConstantNanos);
    cores += gain * (sampleCores - cores);
    scanRate += gain * (sampleScanRate - scanRate);
  }
}
