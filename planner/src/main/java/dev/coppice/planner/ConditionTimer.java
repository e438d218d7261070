package dev.coppice.planner;

/** Measures for how long a condition has held without interruption. */
final class ConditionTimer {
  private long startNanos = Long.MAX_VALUE;

  /**
   * Records whether the condition holds now, and returns whether it has for {@code durationNanos}.
   */
  boolean update(boolean isSatisfied, long nowNanos, long durationNanos) {
    startNanos = isSatisfied ? Math.min(startNanos, nowNanos) : Long.MAX_VALUE;
    return isSatisfied && nowNanos - startNanos >= durationNanos;
  }

  void reset() {
    startNanos = Long.MAX_VALUE;
  }
}
