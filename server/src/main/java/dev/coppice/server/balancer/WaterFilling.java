package dev.coppice.server.balancer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Predicts how routers spread the cells' query load over nodes.
 *
 * <p>Routers prefer the less loaded replica, so each cell's demand fills its least utilized nodes
 * to a common level. Their load figures are stale and they sample two replicas, so a part of the
 * demand, the even share, is spread regardless of load. The equilibrium is found by coordinate
 * descent: one cell at a time is filled again, with the flows of the others fixed.
 */
final class WaterFilling {
  /** A cell that causes less than this share of a node's load is minor there. */
  private static final double DOMINANT_SHARE = 0.25;

  private static final double TOLERANCE_CORES = 0.0005;
  private static final int MAX_FILLS_PER_SOLVE = 12_000;
  private static final int MIN_SWEEP_COUNT = 3;
  private static final int MAX_SWEEP_COUNT = 60;

  /** One cell's demand and its current division over the cell's nodes. */
  static final class Flow {
    final GroupModel cell;
    final double demandCores;
    private final int[] nodeIndexes;
    private final double[] coresByReplica;

    private Flow(GroupModel cell, double demandCores, int[] nodeIndexes) {
      this.cell = cell;
      this.demandCores = demandCores;
      this.nodeIndexes = nodeIndexes;
      coresByReplica = new double[nodeIndexes.length];
    }

    int getReplicaCount() {
      return nodeIndexes.length;
    }

    double getCores(NodeModel node) {
      for (int replica = 0; replica < nodeIndexes.length; replica++) {
        if (nodeIndexes[replica] == node.index) {
          return coresByReplica[replica];
        }
      }
      return 0;
    }
  }

  private final double evenShare;
  private final double[] capacities;
  private final double[] loads;

  /** The loads if every cell's demand were divided evenly among its replicas. */
  private final double[] evenLoads;

  private final List<Flow> flows = new ArrayList<>();
  private final List<List<Flow>> flowsByNode = new ArrayList<>();

  WaterFilling(List<NodeModel> nodes, double evenShare) {
    this.evenShare = evenShare;
    capacities = nodes.stream().mapToDouble(NodeModel::getCapacity).toArray();
    loads = nodes.stream().mapToDouble(node -> node.backgroundCores * node.speed).toArray();
    evenLoads = loads.clone();
    nodes.forEach(_ -> flowsByNode.add(new ArrayList<>()));
  }

  /**
   * Adds a cell, with its demand divided evenly among the nodes, of which there is at least one.
   */
  void addCell(GroupModel cell, double demandCores, int[] nodeIndexes) {
    Flow flow = new Flow(cell, demandCores, nodeIndexes);
    flows.add(flow);
    attach(flow);
  }

  /** Runs the descent, unless every node is below {@code minUtilization} without it. */
  void solve(double minUtilization) {
    if (IntStream.range(0, loads.length)
        .allMatch(index -> loads[index] < minUtilization * capacities[index])) {
      return;
    }
    int sweepCount =
        Math.clamp(
            MAX_FILLS_PER_SOLVE / Math.max(1, flows.size()), MIN_SWEEP_COUNT, MAX_SWEEP_COUNT);
    double maxChange = Double.POSITIVE_INFINITY;
    for (int sweep = 0; sweep < sweepCount && maxChange > TOLERANCE_CORES; sweep++) {
      maxChange = 0;
      for (Flow flow : flows) {
        maxChange = Math.max(maxChange, fill(flow));
      }
    }
  }

  double getUtilization(NodeModel node) {
    return loads[node.index] / capacities[node.index];
  }

  double getEvenUtilization(NodeModel node) {
    return evenLoads[node.index] / capacities[node.index];
  }

  List<Flow> getFlows(NodeModel node) {
    return flowsByNode.get(node.index);
  }

  /** Returns whether the flow is a major part of the load of {@code node}. */
  boolean isDominant(Flow flow, NodeModel node) {
    return flow.getCores(node) >= DOMINANT_SHARE * loads[node.index];
  }

  /** Returns the most load that one more replica of the flow's cell could take off {@code node}. */
  double getMovableCores(Flow flow, NodeModel node) {
    return flow.getCores(node) - evenShare * flow.demandCores / (flow.getReplicaCount() + 1);
  }

  /**
   * Adds {@code destination} to the nodes of a flow if that lowers the higher of the utilizations
   * of {@code source} and {@code destination} to {@code maxUtilization} or less. Only the cells on
   * those two nodes are filled again, so the gain is slightly underestimated. On success, {@code
   * flow} is replaced by a new object.
   */
  boolean tryAddReplica(Flow flow, NodeModel source, NodeModel destination, double maxUtilization) {
    int[] nodeIndexes = Arrays.copyOf(flow.nodeIndexes, flow.nodeIndexes.length + 1);
    nodeIndexes[nodeIndexes.length - 1] = destination.index;
    Flow extended = new Flow(flow.cell, flow.demandCores, nodeIndexes);
    replace(flow, extended, source, destination);
    if (Math.max(getUtilization(source), getUtilization(destination)) <= maxUtilization) {
      return true;
    }
    replace(extended, flow, source, destination);
    return false;
  }

  private void replace(Flow removed, Flow added, NodeModel source, NodeModel destination) {
    for (int replica = 0; replica < removed.nodeIndexes.length; replica++) {
      int index = removed.nodeIndexes[replica];
      loads[index] -= removed.coresByReplica[replica];
      evenLoads[index] -= removed.demandCores / removed.nodeIndexes.length;
      flowsByNode.get(index).remove(removed);
    }
    attach(added);
    for (int sweep = 0; sweep < MIN_SWEEP_COUNT; sweep++) {
      fill(added);
      getFlows(destination).forEach(this::fill);
      getFlows(source).forEach(this::fill);
    }
  }

  private void attach(Flow flow) {
    double cores = flow.demandCores / flow.nodeIndexes.length;
    Arrays.fill(flow.coresByReplica, cores);
    for (int index : flow.nodeIndexes) {
      loads[index] += cores;
      evenLoads[index] += cores;
      flowsByNode.get(index).add(flow);
    }
  }

  /** Divides one cell's demand again, and returns the largest change of a node's load. */
  private double fill(Flow flow) {
    int[] indexes = flow.nodeIndexes;
    double evenCores = evenShare * flow.demandCores / indexes.length;
    for (int replica = 0; replica < indexes.length; replica++) {
      loads[indexes[replica]] += evenCores - flow.coresByReplica[replica];
    }
    double level = findLevel(indexes, (1 - evenShare) * flow.demandCores);
    double maxChange = 0;
    for (int replica = 0; replica < indexes.length; replica++) {
      int index = indexes[replica];
      double steeredCores = Math.max(0, level * capacities[index] - loads[index]);
      loads[index] += steeredCores;
      maxChange =
          Math.max(maxChange, Math.abs(evenCores + steeredCores - flow.coresByReplica[replica]));
      flow.coresByReplica[replica] = evenCores + steeredCores;
    }
    return maxChange;
  }

  /** Returns the utilization to which {@code cores} fill the nodes that are below it. */
  private double findLevel(int[] indexes, double cores) {
    double level = Double.POSITIVE_INFINITY;
    while (true) {
      double load = cores;
      double capacity = 0;
      for (int index : indexes) {
        if (loads[index] < level * capacities[index]) {
          load += loads[index];
          capacity += capacities[index];
        }
      }
      if (capacity == 0 || !(load / capacity < level)) {
        return level;
      }
      level = load / capacity;
    }
  }
}
