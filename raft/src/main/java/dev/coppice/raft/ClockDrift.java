package dev.coppice.raft;

/**
 * Converts durations between the monotonic clocks of two nodes. Their rates may differ by 6.25%.
 */
public final class ClockDrift {
  private static final int MARGIN_DIVISOR = 16;

  private ClockDrift() {}

  /** Returns the longest time that another clock can measure while one measures {@code nanos}. */
  public static long computeMaxNanos(long nanos) {
    return nanos + nanos / MARGIN_DIVISOR;
  }
}
