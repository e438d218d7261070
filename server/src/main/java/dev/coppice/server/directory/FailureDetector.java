package dev.coppice.server.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Decides which nodes have stopped reporting. Missing reports count only while the directory leader
 * could have received them, so neither a stall of the leader nor a burst of new connections after
 * an election marks healthy nodes as down.
 */
final class FailureDetector {
  static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** A longer gap between two calls of {@link #advanceClock} is a stall of this process. */
  static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(300);

  private final Long2LongOpenHashMap reportClockByNodeId = new Long2LongOpenHashMap();

  /** The time for which this process has been responsive. */
  private long clockNanos;

  /**
   * The end of the first reports that followed the election without a gap. The timeout of a node
   * that has never reported to this leader counts from here.
   */
  private long firstReportClockNanos;

  private long lastAdvanceNanos;

  FailureDetector(long nowNanos) {
    lastAdvanceNanos = nowNanos;
  }

  /** Advances the clock. Call it at intervals below {@link #MAX_STEP_NANOS}. */
  void advanceClock(long nowNanos) {
    clockNanos += Math.min(nowNanos - lastAdvanceNanos, MAX_STEP_NANOS);
    lastAdvanceNanos = nowNanos;
  }

  void recordReport(long nodeId) {
    boolean isFirstReport = !reportClockByNodeId.containsKey(nodeId);
    if (isFirstReport && clockNanos - firstReportClockNanos <= TIMEOUT_NANOS) {
      firstReportClockNanos = clockNanos;
    }
    reportClockByNodeId.put(nodeId, clockNanos);
  }

  boolean hasTimedOut(long nodeId) {
    return clockNanos - reportClockByNodeId.getOrDefault(nodeId, firstReportClockNanos)
        > TIMEOUT_NANOS;
  }
}
