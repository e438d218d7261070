package dev.coppice.planner.model;

/** Measures for how long a condition has held without interruption. */
public final class ConditionTimer {
  private long startNanos = Long.MAX_VALUE;

  /**
   * Records whether the condition holds now, and returns whether it has for {@code durationNanos}.
   */
  public boolean update(boolean isSatisfied, long nowNanos, long durationNanos) {
    startNanos = isSatisfied ? Math.min(startNanos, nowNanos) : Long.MAX_VALUE;
    return isSatisfied && nowNanos - startNanos >= durationNanos;
  }

  /** Returns since when the condition has held, or {@code Long.MAX_VALUE}. */
  public long getStartNanos() {
    return startNanos;
  }

  public void reset() {
    startNanos = Long.MAX_VALUE;
  }
}
