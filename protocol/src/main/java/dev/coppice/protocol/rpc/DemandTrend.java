package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells whether a client's reads arrive faster than they end. With a fixed number of callers they
 * never do, however many of them wait.
 */
final class DemandTrend {
  static final long MEMORY_NANOS = SECONDS.toNanos(1);

  private int openCount;
  private int peakCount;
  private long growthEndNanos;
  private long sheddingEndNanos;

  void recordStart(long nowNanos) {
    if (++openCount > peakCount) {
      peakCount = openCount;
      growthEndNanos = nowNanos + MEMORY_NANOS;
    }
  }

  void recordEnd() {
    // A peak that is far above the present count belongs to an earlier backlog.
    peakCount = Math.min(peakCount, 2 * --openCount + 1);
  }

  /**
   * Notes a read that found no credit in time, which hides the growth that it would have caused.
   */
  void recordShedRead(long nowNanos) {
    sheddingEndNanos = nowNanos + MEMORY_NANOS;
    growthEndNanos = nowNanos + MEMORY_NANOS;
  }

  boolean isShedding(long nowNanos) {
    return nowNanos < sheddingEndNanos;
  }

  boolean isGrowing(long nowNanos) {
    return nowNanos < growthEndNanos;
  }
}
