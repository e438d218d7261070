package dev.coppice.planner.model;

/**
 * The reported state of one group. Rates are per second; all figures are 0 before the first report.
 *
 * @param leaderNodeId the node that leads the group, or 0 if none is known
 * @param scanRate the scans offered to all replicas together
 * @param scanCores the cores that those scans need
 */
public record GroupLoad(
    long leaderNodeId,
    long pointCount,
    int leafCount,
    double scanRate,
    double scanCores,
    double writeRate) {
  public static final GroupLoad UNKNOWN = new GroupLoad(0, 0, 0, 0, 0, 0);
}
