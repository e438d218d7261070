package dev.coppice.protocol.status;

import dev.coppice.protocol.schema.Added;
import java.util.List;

/**
 * A node's counters since its process started.
 *
 * @param isRecovered the node counts fully in all its groups, so another may be stopped
 * @param copiedBytes the bytes that the node sent for snapshots and handoffs
 * @param counters further counters by snake_case name
 * @param clusterHealth what the node has last received from the directory
 */
public record NodeStats(
    long nodeId,
    boolean isRecovered,
    long cpuNanos,
    long copiedBytes,
    NodeLoad load,
    List<Counter> counters,
    List<Histogram> histograms,
    NodeHealth health,
    ClusterHealth clusterHealth,
    @Added List<CollectionShare> collections) {
  /** Creates the statistics of a node without collections. */
  public NodeStats(
      long nodeId,
      boolean isRecovered,
      long cpuNanos,
      long copiedBytes,
      NodeLoad load,
      List<Counter> counters,
      List<Histogram> histograms,
      NodeHealth health,
      ClusterHealth clusterHealth) {
    this(
        nodeId,
        isRecovered,
        cpuNanos,
        copiedBytes,
        load,
        counters,
        histograms,
        health,
        clusterHealth,
        List.of());
  }

  /**
   * What a node holds of one collection.
   *
   * @param ledPointCount the points of the cells that it leads; all nodes' add up to the
   *     collection's
   * @param storedBytes those of all its replicas of cells and ID shards
   */
  public record CollectionShare(String name, long ledPointCount, long storedBytes) {}

  /** One monotonic counter. */
  public record Counter(String name, long value) {}

  /** Durations. {@code counts} is not cumulative, and its last element has no upper bound. */
  public record Histogram(String name, long[] upperBoundsNanos, long[] counts, long sumNanos) {}
}
