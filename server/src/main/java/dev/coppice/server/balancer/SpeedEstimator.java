package dev.coppice.server.balancer;

import dev.coppice.server.message.ReplicaReport;

/**
 * Learns how fast each node scans. The replicas of a cell do the same work per scan, so a node
 * whose scans take longer than those of its cells' other replicas is slower.
 */
final class SpeedEstimator {
  private static final double TIME_CONSTANT_NANOS = 15e9;
  private static final double MAX_SPEED_RATIO = 3;

  /** Fewer scans than this share of a node are too few to time. */
  private static final double MIN_SCAN_UTILIZATION = 0.05;

  private SpeedEstimator() {}

  /** Moves each node's speed towards what its last report implies. The mean speed stays 1. */
  static void updateSpeeds(ClusterModel model) {
    double[] expectedCores = computeExpectedCores(model);
    double gain = DemandFilter.computeGain(model.elapsedNanos, TIME_CONSTANT_NANOS);
    for (NodeModel node : model.eligibleNodes) {
      // A saturated node scans queued queries together, and therefore seems faster than it is.
      if (!node.isSaturated() && node.scanCores >= MIN_SCAN_UTILIZATION * node.getCores()) {
        double speed =
            Math.clamp(
                expectedCores[node.index] / node.scanCores, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
        node.speed += gain * (speed - node.speed);
      }
    }
    double meanSpeed =
        model.eligibleNodes.stream().mapToDouble(node -> node.speed).average().orElse(1);
    model.eligibleNodes.forEach(node -> node.speed /= meanSpeed);
  }

  /** Returns, by node index, the cores that each node's scans would need at the mean speed. */
  private static double[] computeExpectedCores(ClusterModel model) {
    double[] expectedCores = new double[model.nodes.size()];
    for (GroupModel cell : model.cells) {
      for (int index = 0; cell.scanRate > 0 && index < cell.members.getSize(); index++) {
        ReplicaModel member = cell.members.getMember(index);
        ReplicaReport report = member.report;
        if (report != null && member.isServing()) {
          expectedCores[member.node.index] += cell.scanCores * report.scanRate() / cell.scanRate;
        }
      }
    }
    return expectedCores;
  }
}
