package dev.coppice.server.query.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.coppice.protocol.message.SearchMessage.SearchRequest;

/**
 * Classifies queries by their estimated CPU time. Each class has its own queue on a node, so cheap
 * queries do not wait behind expensive ones, whichever client sends them.
 */
public final class CostClass {
  public static final int COUNT = 3;

  /** The limit of class 0, and the ratio between the limits of successive classes. */
  private static final long CHEAP_QUERY_NANOS = MICROSECONDS.toNanos(500);

  private static final int LIMIT_RATIO = 16;

  // The cost of a first scan, until one has been measured.
  private static final long SCAN_NANOS = 30_000;
  private static final long NEIGHBOR_NANOS = 1000;

  /** The cost of a scan without a pass. Measuring it would add a tenth to it. */
  public static final long PRUNED_SCAN_NANOS = 2000;

  /** The CPU time of a request and its reply, on both nodes. */
  public static final long MESSAGE_NANOS = 100_000;

  private CostClass() {}

  public static long estimateFirstScanNanos(int k) {
    return SCAN_NANOS + k * NEIGHBOR_NANOS;
  }

  public static boolean isMostExpensive(int costClass) {
    return costClass == COUNT - 1;
  }

  /**
   * Returns the class in which a query's scans wait. That is the class of the credit that it has
   * spent, so that its later scans do not wait behind new queries, unless it is far more expensive.
   */
  public static int classify(long queryNanos, SearchRequest request) {
    int creditClass =
        Math.clamp(request.costClass(), classify(estimateFirstScanNanos(request.k())), COUNT - 1);
    // An estimate from a home scan that shared no pass is several times too high.
    return classify(queryNanos / LIMIT_RATIO) > creditClass ? COUNT - 1 : creditClass;
  }

  public static int classify(long queryNanos) {
    return queryNanos < CHEAP_QUERY_NANOS
        ? 0
        : queryNanos < LIMIT_RATIO * CHEAP_QUERY_NANOS ? 1 : 2;
  }
}
