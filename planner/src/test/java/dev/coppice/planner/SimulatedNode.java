package dev.coppice.planner;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import java.util.LinkedHashSet;
import java.util.Set;

/** A node of {@link SimulatedCluster}. */
final class SimulatedNode {
  final long id;
  NodeRecord record;
  boolean isRunning = true;

  /** Whether copies to this node never finish. */
  boolean isStalled;

  final Set<SimulatedGroup> groups = new LinkedHashSet<>();
  final Set<SimulatedGroup> cachedCells = new LinkedHashSet<>();
  long lastReportNanos;
  long nextReportNanos;

  /** How fast the node scans; 1 is the speed at which demand is given. */
  double speed = 1;

  /** The cores that the scans offered in the current step need. */
  double offeredCores;

  /** The utilization that routers see: it lags behind {@link #offeredCores}. */
  double advertisedUtilization;

  /** The offered cores, averaged over about one second. */
  double utilization;

  SimulatedNode(long id, String zone) {
    this.id = id;
    record = new NodeRecord(id, 1, "node" + id, "", zone, NodeState.UP);
  }

  void setZone(String zone) {
    record = new NodeRecord(id, record.version() + 1, record.address(), "", zone, record.state());
  }

  void setMachineId(String machineId) {
    record =
        new NodeRecord(
            id,
            record.version() + 1,
            record.address(),
            "",
            record.zone(),
            record.state(),
            machineId,
            0);
  }

  double countCellPoints() {
    return groups.stream()
        .filter(SimulatedGroup::isCell)
        .mapToDouble(group -> group.pointCount)
        .sum();
  }

  long countShards() {
    return groups.stream().filter(group -> Ids.isShard(group.id)).count();
  }
}
