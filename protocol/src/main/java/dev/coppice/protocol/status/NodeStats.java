package dev.coppice.protocol.status;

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
    ClusterHealth clusterHealth) {
  /** One monotonic counter. */
  public record Counter(String name, long value) {}

  /** Durations. {@code counts} is not cumulative, and its last element has no upper bound. */
  public record Histogram(String name, long[] upperBoundsNanos, long[] counts, long sumNanos) {}
}
