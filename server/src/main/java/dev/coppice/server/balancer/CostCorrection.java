package dev.coppice.server.balancer;

import dev.coppice.server.message.ReplicaReport;

/**
 * Corrects one cell's demand from the CPU time of its replicas, while they are saturated.
 *
 * <p>The scans of a hot cell are cheap, because they share passes and stay in the cache, so
 * messages can cost several times as much. The cluster-wide cost factor would then predict half
 * idle nodes for replicas that shed.
 */
final class CostCorrection {
  /** The CPU utilization from which a node counts as saturated. */
  static final double SATURATED_UTILIZATION = 0.9;

  private static final double MAX_FACTOR = 3;
  private static final double RISE_TIME_CONSTANT_NANOS = 0.3e9;
  private static final double FALL_TIME_CONSTANT_NANOS = 10e9;

  /** Below this share of its nodes, the cell's scans are not what saturates them. */
  private static final double MIN_SCAN_UTILIZATION = 0.15;

  /** The share of its nodes' scan time that the cell must have. */
  private static final double MIN_SCAN_SHARE = 0.5;

  private double factor = 1;

  /** Returns the multiplier of the cell's demand, which is at least 1. */
  double getFactor() {
    return factor;
  }

  /** Moves the factor towards the CPU time that {@code costFactor} leaves unexplained. */
  void update(GroupModel cell, double costFactor, long elapsedNanos) {
    double cores = 0;
    double cpuCores = 0;
    double nodeScanCores = 0;
    double cellScanCores = 0;
    double unexplainedCores = 0;
    for (int index = 0; index < cell.members.getSize(); index++) {
      ReplicaModel member = cell.members.getMember(index);
      ReplicaReport report = member.report;
      if (report != null && member.isServing()) {
        NodeModel node = member.node;
        cores += node.getCores();
        cpuCores += node.getCpuCores();
        nodeScanCores += node.scanCores;
        cellScanCores += report.scanCores();
        unexplainedCores += node.getCpuCores() - node.backgroundCores - costFactor * node.scanCores;
      }
    }
    boolean isMainLoad =
        cellScanCores > Math.max(MIN_SCAN_UTILIZATION * cores, MIN_SCAN_SHARE * nodeScanCores);
    double measured =
        isMainLoad
            ? Math.clamp(1 + unexplainedCores / (costFactor * nodeScanCores), 1, MAX_FACTOR)
            : 1;
    if (measured < factor) {
      factor +=
          DemandFilter.computeGain(elapsedNanos, FALL_TIME_CONSTANT_NANOS) * (measured - factor);
    } else if (cpuCores >= SATURATED_UTILIZATION * cores) {
      factor +=
          DemandFilter.computeGain(elapsedNanos, RISE_TIME_CONSTANT_NANOS) * (measured - factor);
    }
  }
}
