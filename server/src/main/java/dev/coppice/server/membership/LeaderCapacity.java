package dev.coppice.server.membership;

/**
 * Predicts how many members one event loop can lead. Measuring that would be too late: the members
 * of a hot cell are added in one step, and too many never start to serve.
 */
final class LeaderCapacity {
  /** What one written point costs a replica, its segment builds included. */
  static final double WRITE_NANOS = 35_000;

  /** What sending it to one more member costs the leader, up to {@link #REFERENCE_DIMENSION}. */
  static final double REPLICATION_NANOS = 2_000;

  private static final double REFERENCE_DIMENSION = 64;

  /** A leader must have time for this many messages per member and second, writes aside. */
  private static final double MIN_MESSAGE_RATE = 8;

  /** Floods of writes come in large batches, whose points cost less than {@link #WRITE_NANOS}. */
  private static final double MIN_AVAILABLE_CORES = 0.5;

  private LeaderCapacity() {}

  /**
   * Returns a positive count.
   *
   * @param messageNanos what a request and its reply cost this node
   * @param writeRate the points per second that are written to the cell
   */
  static int estimateMaxMemberCount(double messageNanos, double writeRate, int dimension) {
    double messageCores = MIN_MESSAGE_RATE * messageNanos / 1e9;
    double replicationCores =
        writeRate * REPLICATION_NANOS * Math.max(1, dimension / REFERENCE_DIMENSION) / 1e9;
    double availableCores = Math.max(MIN_AVAILABLE_CORES, 1 - writeRate * WRITE_NANOS / 1e9);
    return Math.max(1, (int) (availableCores / (messageCores + replicationCores)));
  }
}
