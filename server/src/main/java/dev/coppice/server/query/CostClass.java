package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Classifies queries by their estimated CPU time. Each class has its own queue on a node, so cheap
 * queries do not wait behind expensive ones, whichever client sends them.
 */
final class CostClass {
  static final int COUNT = 3;

  /** The limit of class 0, and the ratio between the limits of successive classes. */
  private static final long CHEAP_QUERY_NANOS = MILLISECONDS.toNanos(2);

  private static final int LIMIT_RATIO = 8;

  // Typical costs. Counts are used because a measured time includes preemptions.
  private static final long SCAN_NANOS = 10_000;
  private static final long ROW_NANOS = 3;
  private static final long NEIGHBOR_NANOS = 1000;

  private CostClass() {}

  static long estimateScanNanos(long rowCount, int k) {
    return SCAN_NANOS + rowCount * ROW_NANOS + k * NEIGHBOR_NANOS;
  }

  static int classify(long queryNanos) {
    return queryNanos < CHEAP_QUERY_NANOS
        ? 0
        : queryNanos < LIMIT_RATIO * CHEAP_QUERY_NANOS ? 1 : 2;
  }
}
