package dev.coppice.index.column;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Counts the work of filters, whose cost the size of a snapshot does not bound, and interrupts it.
 * The unit is an estimated nanosecond, so that the outcome depends on no clock. For one thread.
 */
public final class WorkMeter {
  /** Ends the evaluation of a filter. Nothing that it has computed is valid. */
  public static final class InterruptedWorkException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private InterruptedWorkException() {
      super("the evaluation of the filter was interrupted", null, false, false);
    }
  }

  /**
   * The work limits of the tiers of expensive filters. A filter that exceeds a limit restarts in
   * the next tier. Each tier has its own threads, so a filter waits only for those of a similar
   * cost.
   */
  public static final List<Long> TIER_LIMITS_NANOS =
      List.of(60_000_000L, 600_000_000L, Long.MAX_VALUE);

  private static final long POLL_INTERVAL_NANOS = 1_000_000;
  private static final int PAYLOAD_NANOS = 300;
  private static final int PAYLOAD_BYTE_NANOS = 8;
  private static final int CONDITION_NANOS = 10;

  private final long maxNanos;
  private final BooleanSupplier isCancelled;
  private long chargedNanos;
  private long nextCheckNanos;

  private WorkMeter(long maxNanos, BooleanSupplier isCancelled) {
    this.maxNanos = maxNanos;
    this.isCancelled = isCancelled;
    nextCheckNanos = Math.min(maxNanos, POLL_INTERVAL_NANOS);
  }

  public static WorkMeter createUnlimited() {
    return createLimited(Long.MAX_VALUE);
  }

  /** Returns a meter that interrupts the work that would exceed {@code maxNanos}. */
  public static WorkMeter createLimited(long maxNanos) {
    return new WorkMeter(maxNanos, () -> false);
  }

  /**
   * Returns a limited meter that also checks {@code isCancelled} and the thread's interrupt after
   * each millisecond of work.
   */
  public static WorkMeter createCancellable(long maxNanos, BooleanSupplier isCancelled) {
    return new WorkMeter(
        maxNanos, () -> isCancelled.getAsBoolean() || Thread.currentThread().isInterrupted());
  }

  public long getChargedNanos() {
    return chargedNanos;
  }

  public boolean hasExceededLimit() {
    return chargedNanos > maxNanos;
  }

  /** Call it before the work. It may throw an {@link InterruptedWorkException}. */
  public void charge(long nanos) {
    chargedNanos += nanos;
    if (chargedNanos > nextCheckNanos) {
      if (hasExceededLimit() || isCancelled.getAsBoolean()) {
        throw new InterruptedWorkException();
      }
      nextCheckNanos = Math.min(maxNanos, chargedNanos + POLL_INTERVAL_NANOS);
    }
  }

  /** Charges the parsing of payloads that have {@code byteCount} bytes together. */
  public void chargeParsing(int payloadCount, long byteCount) {
    charge(estimateParsingNanos(payloadCount, byteCount));
  }

  /** Returns the time to parse payloads and to test {@code conditionCount} conditions on each. */
  public static long estimateEvaluationNanos(int conditionCount, int payloadCount, long byteCount) {
    return estimateParsingNanos(payloadCount, byteCount)
        + conditionCount * ((long) CONDITION_NANOS * payloadCount + byteCount / 2);
  }

  private static long estimateParsingNanos(int payloadCount, long byteCount) {
    return (long) PAYLOAD_NANOS * payloadCount + PAYLOAD_BYTE_NANOS * byteCount;
  }
}
