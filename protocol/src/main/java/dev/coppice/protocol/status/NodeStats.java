package dev.coppice.protocol.status;

import java.util.List;

/**
 * A node's counters since its process started.
 *
 * @param isRecovered the node counts fully in all its groups, so another may be stopped
 * @param copiedBytes the bytes that the node sent for snapshots and handoffs
 * @param counters further counters by snake_case name
 */
public record NodeStats(
    long nodeId,
    boolean isRecovered,
    long cpuNanos,
    long copiedBytes,
    NodeLoad load,
    List<Counter> counters) {
  /** One monotonic counter. */
  public record Counter(String name, long value) {}
}
