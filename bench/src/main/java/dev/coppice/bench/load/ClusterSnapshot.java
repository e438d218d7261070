package dev.coppice.bench.load;

import dev.coppice.bench.report.ClusterUsage;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Totals;
import dev.coppice.protocol.status.NodeStats;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The counters of a cluster at one time.
 *
 * @param status null if the directory did not reply
 * @param statsByAddress the nodes that replied
 */
record ClusterSnapshot(@Nullable ClusterStatus status, Map<String, NodeStats> statsByAddress) {
  static final ClusterSnapshot EMPTY = new ClusterSnapshot(null, Map.of());

  /**
   * Returns the difference, or null if no node replied. A restarted node counts from its restart.
   */
  @Nullable ClusterUsage computeUsageSince(ClusterSnapshot earlier) {
    Map<String, Double> cpuSecondsByNode = new TreeMap<>();
    int coreCount = 0;
    long copiedBytes = 0;
    for (Map.Entry<String, NodeStats> entry : statsByAddress.entrySet()) {
      NodeStats before = earlier.statsByAddress.get(entry.getKey());
      NodeStats after = entry.getValue();
      if (before != null) {
        boolean hasRestarted =
            after.nodeId() != before.nodeId()
                || after.cpuNanos() < before.cpuNanos()
                || after.copiedBytes() < before.copiedBytes();
        cpuSecondsByNode.put(
            entry.getKey(),
            RunClock.toSeconds(after.cpuNanos() - (hasRestarted ? 0 : before.cpuNanos())));
        copiedBytes += after.copiedBytes() - (hasRestarted ? 0 : before.copiedBytes());
        coreCount += after.load().coreCount();
      }
    }
    if (cpuSecondsByNode.isEmpty()) {
      return null;
    }
    Totals changes =
        status == null || earlier.status == null
            ? null
            : subtractTotals(status.totals(), earlier.status.totals());
    return new ClusterUsage(
        cpuSecondsByNode,
        coreCount,
        copiedBytes,
        changes,
        status == null ? 0 : status.cellCounts().cellCount());
  }

  private static Totals subtractTotals(Totals after, Totals before) {
    return new Totals(
        after.splitCount() - before.splitCount(),
        after.mergeCount() - before.mergeCount(),
        after.moveCount() - before.moveCount(),
        after.readReplicaChangeCount() - before.readReplicaChangeCount());
  }
}
