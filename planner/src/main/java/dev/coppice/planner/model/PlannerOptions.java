package dev.coppice.planner.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The planner's time constants. Size thresholds derive from {@code ClusterSettings.maxCellSize}.
 *
 * @param retryIntervalNanos the wait before an unanswered operation is sent again, and the first
 *     backoff after a failed one
 * @param operationTimeoutNanos the time without progress after which an operation is abandoned
 * @param repairDelayNanos how long a replica is unavailable before it is replaced
 * @param settleTimeNanos how long a condition that is not urgent must hold before the planner acts
 *     on it, for example that a cell is small enough to merge
 * @param cooldownNanos the time within which no optional change is undone; a cache stays for this
 *     long after it was last needed
 * @param churnIntervalNanos the interval between random operations, or 0 for none. Random
 *     operations gain nothing in production; fault tests turn them on to keep every protocol busy
 *     (see {@code journal/balancer.md}).
 */
public record PlannerOptions(
    long retryIntervalNanos,
    long operationTimeoutNanos,
    long repairDelayNanos,
    long settleTimeNanos,
    long cooldownNanos,
    long churnIntervalNanos) {

  public PlannerOptions {
    checkAtLeast("retryIntervalNanos", retryIntervalNanos, 1);
    checkAtLeast("operationTimeoutNanos", operationTimeoutNanos, retryIntervalNanos);
    checkAtLeast("repairDelayNanos", repairDelayNanos, 0);
    checkAtLeast("settleTimeNanos", settleTimeNanos, 0);
    checkAtLeast("cooldownNanos", cooldownNanos, 0);
    checkAtLeast("churnIntervalNanos", churnIntervalNanos, 0);
  }

  /** Returns the production constants. */
  public static PlannerOptions createDefault() {
    return new PlannerOptions(
        SECONDS.toNanos(1),
        SECONDS.toNanos(60),
        SECONDS.toNanos(15),
        SECONDS.toNanos(20),
        SECONDS.toNanos(310),
        0);
  }

  /** Returns short constants for simulations and fault tests, which last seconds or minutes. */
  public static PlannerOptions createAccelerated() {
    return new PlannerOptions(
        MILLISECONDS.toNanos(600),
        SECONDS.toNanos(10),
        SECONDS.toNanos(3),
        SECONDS.toNanos(2),
        SECONDS.toNanos(6),
        0);
  }

  /** Returns these options with a random operation every {@code intervalNanos}. */
  public PlannerOptions withChurnInterval(long intervalNanos) {
    return new PlannerOptions(
        retryIntervalNanos,
        operationTimeoutNanos,
        repairDelayNanos,
        settleTimeNanos,
        cooldownNanos,
        intervalNanos);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException("%s=%d is less than %d".formatted(name, value, minimum));
    }
  }
}
