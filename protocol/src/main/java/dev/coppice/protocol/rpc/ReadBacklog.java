package dev.coppice.protocol.rpc;

import dev.coppice.protocol.message.Limits;

/**
 * Determines whether one client's unserved reads of one class are increasing. Those of a light
 * client, of a batch and of a fixed number of callers are not, so they stay in order on a node that
 * others overload.
 */
final class ReadBacklog {
  private int waiterCount;
  private long firstStartNanos;
  private long lastStartNanos;

  /** The share of the recently started reads by which the unserved ones have increased. */
  private double excessRatio;

  private long sheddingEndNanos;
  private long shedWaitNanos;
  private long outageEndNanos;

  // The reads that have started in the current interval, and the increase of the unserved ones.
  private long intervalStartNanos;
  private int startCount;
  private int excessCount;

  void recordStart(long nowNanos) {
    lastStartNanos = nowNanos;
    if (waiterCount == 0 && !isShedding(nowNanos)) {
      firstStartNanos = nowNanos;
    }
    boolean isBurst = nowNanos - firstStartNanos < HedgePolicy.MIN_DELAY_NANOS;
    boolean isIntervalOver = nowNanos - intervalStartNanos > Limits.MAX_PAUSE_NANOS;
    if (isBurst || isIntervalOver || nowNanos - firstStartNanos < Limits.MAX_PAUSE_NANOS) {
      excessRatio = isBurst ? 0 : (double) excessCount / startCount;
    }
    if (isBurst || isIntervalOver) {
      intervalStartNanos = nowNanos;
      startCount = 0;
      excessCount = 0;
    }
    startCount++;
  }

  void changeWaiterCount(int change) {
    waiterCount += change;
    excessCount += change;
  }

  void recordShedRead(long maxWaitNanos, long nowNanos) {
    excessCount++;
    shedWaitNanos = Math.max(getShedWaitNanos(nowNanos), maxWaitNanos);
    sheddingEndNanos = nowNanos + shedWaitNanos;
  }

  void recordOutage(long nowNanos) {
    outageEndNanos = nowNanos + Limits.MAX_PAUSE_NANOS;
  }

  /** Returns whether a read has recently held a credit only to find a cell unavailable. */
  boolean hasRecentOutage(long nowNanos) {
    return nowNanos < outageEndNanos;
  }

  private boolean isShedding(long nowNanos) {
    return nowNanos < sheddingEndNanos;
  }

  /** Returns the longest wait that the recently failed reads were allowed, or 0. */
  long getShedWaitNanos(long nowNanos) {
    return isShedding(nowNanos) ? shedWaitNanos : 0;
  }

  boolean isIncreasing(long nowNanos) {
    long maxGapNanos = Math.min(lastStartNanos - firstStartNanos, Limits.MAX_SCAN_DELAY_NANOS);
    return excessRatio >= Limits.MIN_EXCESS_RATIO && nowNanos - lastStartNanos <= maxGapNanos;
  }

  /** Returns by how much the wait of reads that stay in order grows within {@code periodNanos}. */
  long predictWaitIncreaseNanos(long periodNanos) {
    return (long) (excessRatio * periodNanos);
  }
}
