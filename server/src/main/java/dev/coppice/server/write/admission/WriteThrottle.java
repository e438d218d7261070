package dev.coppice.server.write.admission;

import static dev.coppice.server.write.admission.WritePacer.SAMPLING_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.TokenBucket;
import java.util.function.BooleanSupplier;

/**
 * A token bucket for written rows, whose rate follows a congestion signal: it falls while the
 * signal is on, and grows while it is off and the writes use half of it.
 */
final class WriteThrottle {
  /** Covers the writes of a tick, and bounds the work of one turn. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(WritePacer.BURST_PERIOD_MILLIS + 1);

  /** Slow, because most of a write's cost arises later and on other nodes. */
  private static final double INCREASE_FACTOR = 1.06;

  private static final double DECREASE_FACTOR = 0.7;

  private final Scheduler scheduler;
  private final double minRowsPerNano;
  private final BooleanSupplier isCongested;
  private double rowsPerNano;

  /** Its balance is minus the admitted rows that the rate has not covered yet. */
  private final TokenBucket bucket = new TokenBucket(0);

  private long lastAdjustmentNanos;
  private double acquiredRowCount;

  /** Creates a throttle that admits at least {@code minRowsPerSecond}, whatever the signal. */
  WriteThrottle(Scheduler scheduler, double minRowsPerSecond, BooleanSupplier isCongested) {
    this.scheduler = scheduler;
    this.isCongested = isCongested;
    minRowsPerNano = minRowsPerSecond / 1e9;
    rowsPerNano = minRowsPerNano;
  }

  /** Returns whether {@code rowCount} rows may start now. A large count delays the later ones. */
  boolean tryAcquire(double rowCount) {
    long nowNanos = scheduler.nanoTime();
    bucket.refill(rowsPerNano * 1e9, nowNanos);
    if (nowNanos - lastAdjustmentNanos >= SAMPLING_INTERVAL_NANOS) {
      adjustRate(nowNanos);
    }
    if (isBurstUsed()) {
      return false;
    }
    bucket.acquireTokens(rowCount);
    acquiredRowCount += rowCount;
    return true;
  }

  private boolean isBurstUsed() {
    return -bucket.getTokenCount() > rowsPerNano * BURST_NANOS;
  }

  /** An unused rate falls too, so that the next flood starts slowly. */
  private void adjustRate(long nowNanos) {
    long intervalCount = (nowNanos - lastAdjustmentNanos) / SAMPLING_INTERVAL_NANOS;
    boolean isRateUsed =
        isBurstUsed() || 2 * acquiredRowCount > rowsPerNano * (nowNanos - lastAdjustmentNanos);
    rowsPerNano =
        isRateUsed && !isCongested.getAsBoolean()
            ? rowsPerNano * INCREASE_FACTOR
            : Math.max(
                minRowsPerNano, rowsPerNano * Math.pow(DECREASE_FACTOR, (double) intervalCount));
    lastAdjustmentNanos = nowNanos;
    acquiredRowCount = 0;
  }
}
