package dev.coppice.protocol.status;

import java.util.List;

/**
 * A node's counters since its process started.
 *
 * @param copiedBytes the bytes that the node sent for snapshots and handoffs
 * @param counters further counters by snake_case name
 */
public record NodeStats(
    long nodeId, long cpuNanos, long copiedBytes, NodeLoad load, List<Counter> counters) {
  /** One monotonic counter. */
  public record Counter(String name, long value) {}
}
