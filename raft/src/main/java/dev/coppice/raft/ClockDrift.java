package dev.coppice.raft;

/**
 * Converts durations between the monotonic clocks of two nodes. The protocols of release 0.6.0
 * allow their rates to differ by 5%, and this bound allows 6.25%.
 */
public final class ClockDrift {
  private static final int MARGIN_DIVISOR = 16;

  private ClockDrift() {}

  /** Returns the longest time that another clock can measure while one measures {@code nanos}. */
  public static long computeMaxNanos(long nanos) {
    return nanos + nanos / MARGIN_DIVISOR;
  }
}
