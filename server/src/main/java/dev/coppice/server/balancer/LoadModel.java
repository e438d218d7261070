package dev.coppice.server.balancer;

import dev.coppice.protocol.status.NodeLoad;
import java.util.Arrays;
import java.util.List;

/**
 * Predicts each node's utilization from the cells' demand, counting operations in flight as
 * complete. Four corrections are learned from the reports: the CPU cost per reported scan core,
 * each node's speed, each node's other work, and how well the routers steer.
 */
final class LoadModel {
  private static final double CALIBRATION_TIME_CONSTANT_NANOS = 10e9;
  private static final double ERROR_TIME_CONSTANT_NANOS = 3e9;
  private static final double SMOOTHING_TIME_CONSTANT_NANOS = 1e9;
  private static final double MAX_COST_FACTOR = 2.5;

  /** A node takes part in the calibration of the cost factor from this scan utilization on. */
  private static final double MIN_CALIBRATION_UTILIZATION = 0.2;

  /** Below the trigger's floor, so that other work alone never causes read replicas. */
  private static final double MAX_BACKGROUND_UTILIZATION = 0.4;

  /**
   * Two random choices alone would give 1/3. Routers also need a clear difference in load before
   * they steer, and near saturation there is no room for one ({@code journal/balancer.md}).
   */
  private static final double MIN_EVEN_SHARE = 0.7;

  /** The sum of squared utilizations below which the reports say little about the even share. */
  private static final double EVEN_SHARE_DAMPING = 0.02;

  /** A replica that is not serving after this part of the copy timeout is no longer counted on. */
  private static final int LATE_COPY_DIVISOR = 12;

  /** Smaller errors in utilization are sampling noise, or below what any router can detect. */
  private static final double IGNORED_ERROR = 0.08;

  /**
   * A split adds the work of copying and compacting, and most queries then visit both halves. The
   * read replicas for that are added while the split runs.
   */
  private static final double SPLIT_DEMAND_FACTOR = 1.4;

  /** A cell with this share of the cluster's query load is hot. */
  private static final double HOT_DEMAND_SHARE = 0.06;

  /** More replicas cost a leader more than equalizing nodes below the usual floors gains. */
  private static final int MAX_EQUALIZED_REPLICA_COUNT = 16;

  /**
   * Saturation alone raises a cell to at most this many replicas. Beyond that, replication may be
   * what saturates them (journal/balancer.md).
   */
  private static final int MAX_SATURATED_REPLICA_COUNT = 40;

  /** Up to this mean the cluster can spare replicas that the prediction does not justify. */
  private static final double MAX_SPARE_MEAN_UTILIZATION = 0.5;

  private static final double MIN_DEMAND_CORES = 1e-5;

  private final ClusterModel model;
  private double costFactor = 1;
  private double evenShare = MIN_EVEN_SHARE;
  private double meanUtilization;
  private double totalDemandCores;
  private LoadThresholds thresholds = LoadThresholds.fromMean(0);
  private LoadThresholds hotCellThresholds = LoadThresholds.fromMeanForHotCell(0);
  private WaterFilling prediction;

  LoadModel(ClusterModel model) {
    this.model = model;
    prediction = new WaterFilling(model.nodes, evenShare);
  }

  WaterFilling getPrediction() {
    return prediction;
  }

  LoadThresholds getThresholds() {
    return thresholds;
  }

  LoadThresholds getThresholds(NodeModel node) {
    return node.hasEqualizedCell ? hotCellThresholds : thresholds;
  }

  /** Returns the utilization of a voter above which {@code cell} keeps its read replicas. */
  double getReleaseUtilization(GroupModel cell) {
    return (hasDemandShare(cell, HOT_DEMAND_SHARE / 2) ? hotCellThresholds : thresholds).release();
  }

  /** Returns whether a cell with {@code replicaCount} replicas gets more under the lower floors. */
  boolean isEqualized(GroupModel cell, int replicaCount) {
    return replicaCount < MAX_EQUALIZED_REPLICA_COUNT && hasDemandShare(cell, HOT_DEMAND_SHARE);
  }

  double getMeanUtilization() {
    return meanUtilization;
  }

  double getDemandCores(GroupModel cell) {
    return costFactor
        * cell.demand.getCores()
        * (cell.isSplittingUnderLoad() ? SPLIT_DEMAND_FACTOR : 1);
  }

  void update() {
    double gain = DemandFilter.computeGain(model.elapsedNanos, CALIBRATION_TIME_CONSTANT_NANOS);
    SpeedEstimator.updateSpeeds(model);
    calibrateCosts(gain);
    updateReportedUtilizations();
    prediction = addCells(true);
    double load = 0;
    double capacity = 0;
    for (NodeModel node : model.eligibleNodes) {
      load += prediction.getUtilization(node) * node.getCapacity();
      capacity += node.getCapacity();
    }
    meanUtilization = capacity == 0 ? 0 : load / capacity;
    thresholds = LoadThresholds.fromMean(meanUtilization);
    hotCellThresholds = LoadThresholds.fromMeanForHotCell(meanUtilization);
    totalDemandCores = model.cells.stream().mapToDouble(cell -> cell.demand.getCores()).sum();
    prediction.solve(hotCellThresholds.target());
    for (NodeModel node : model.nodes) {
      node.utilization = prediction.getUtilization(node);
      node.hasEqualizedCell =
          node.utilization > hotCellThresholds.target()
              && prediction.getFlows(node).stream()
                  .anyMatch(
                      flow ->
                          prediction.isDominant(flow, node)
                              && isEqualized(flow.cell, flow.cell.target.getSize()));
    }
    if (model.cells.stream().allMatch(cell -> cell.isIdle() || cell.target.learners().isEmpty())) {
      calibrateEvenShare(gain);
    }
  }

  /** Predicts the utilizations if there were no read replicas. */
  WaterFilling predictWithoutReadReplicas() {
    WaterFilling baseline = addCells(false);
    baseline.solve(hotCellThresholds.target());
    return baseline;
  }

  /**
   * Returns the demand that quadruples the replicas of a cell if it makes a quarter of them shed or
   * saturates three quarters, and otherwise 0. Messages can cost a hot cell several times as much
   * as its scans, which share passes and stay in the cache, so the reported demand would predict
   * half idle nodes.
   */
  private double computeMinDemandCores(GroupModel cell) {
    if (cell.members.learners().isEmpty() || meanUtilization > MAX_SPARE_MEAN_UTILIZATION) {
      return 0;
    }
    List<NodeModel> saturatedNodes =
        cell.members
            .streamMembers()
            .filter(
                member ->
                    member.isServing() && member.node.isSaturated() && member.hasMostScansOfNode())
            .map(member -> member.node)
            .toList();
    long sheddingCount = saturatedNodes.stream().filter(NodeModel::isShedding).count();
    if (4 * sheddingCount < cell.servingCount
        && 4 * saturatedNodes.size() < 3 * cell.servingCount) {
      return 0;
    }
    return thresholds.target()
        * saturatedNodes.stream().mapToDouble(NodeModel::getCapacity).average().orElse(0)
        * Math.min(4 * cell.servingCount, MAX_SATURATED_REPLICA_COUNT);
  }

  private boolean hasDemandShare(GroupModel cell, double share) {
    return cell.demand.getCores() > share * totalDemandCores;
  }

  private WaterFilling addCells(boolean includesLearners) {
    WaterFilling filling = new WaterFilling(model.nodes, evenShare);
    for (GroupModel cell : model.cells) {
      if (cell.demand.getCores() < MIN_DEMAND_CORES) {
        continue;
      }
      int[] nodeIndexes =
          new int[includesLearners ? cell.target.getSize() : cell.target.voters().size()];
      int count = 0;
      for (int index = 0; index < nodeIndexes.length; index++) {
        ReplicaModel member = cell.target.getMember(index);
        if (member.isServing() || isExpectedSoon(cell, member)) {
          nodeIndexes[count++] = member.node.index;
        }
      }
      if (count > 0) {
        filling.addCell(
            cell,
            Math.max(getDemandCores(cell), computeMinDemandCores(cell)),
            count == nodeIndexes.length ? nodeIndexes : Arrays.copyOf(nodeIndexes, count));
      }
    }
    return filling;
  }

  private boolean isExpectedSoon(GroupModel cell, ReplicaModel member) {
    return member.node.isLive
        && model.nowNanos - member.lastHealthyNanos
            < model.getCopyTimeoutNanos(cell) / LATE_COPY_DIVISOR;
  }

  /**
   * Fits CPU time to reported scan cores by least squares; the remainder is a node's other work.
   */
  private void calibrateCosts(double gain) {
    double products = 0;
    double squares = 0;
    boolean isShedding = false;
    for (NodeModel node : model.nodes) {
      NodeLoad load = node.load;
      if (!node.isLive || load == null) {
        node.backgroundCores = 0;
        continue;
      }
      double cpuCores = node.getCpuCores();
      isShedding |= node.isShedding();
      // The CPU time of a node that sheds is only a lower bound of what its scans need.
      if ((!node.isShedding() || cpuCores > costFactor * node.scanCores)
          && node.scanCores >= MIN_CALIBRATION_UTILIZATION * node.getCores()) {
        products += cpuCores * node.scanCores;
        squares += node.scanCores * node.scanCores;
      }
      double otherCores =
          Math.clamp(
              cpuCores - costFactor * node.scanCores,
              -MAX_BACKGROUND_UTILIZATION * node.getCores(),
              MAX_BACKGROUND_UTILIZATION * node.getCores());
      node.backgroundCores =
          Math.max(0, node.backgroundCores + gain * (otherCores - node.backgroundCores));
    }
    if (squares > 0) {
      double error = Math.clamp(products / squares, 1, MAX_COST_FACTOR) - costFactor;
      // While queries are shed, a cost that is too low delays the replicas that they need.
      double fastGain = DemandFilter.computeGain(model.elapsedNanos, SMOOTHING_TIME_CONSTANT_NANOS);
      costFactor += (isShedding && error > 0 ? fastGain : gain) * error;
    }
  }

  private void updateReportedUtilizations() {
    double gain = DemandFilter.computeGain(model.elapsedNanos, SMOOTHING_TIME_CONSTANT_NANOS);
    for (NodeModel node : model.nodes) {
      node.reportedUtilization =
          Math.max(
                  costFactor * node.scanCores + node.backgroundCores,
                  node.isSaturated() ? node.getCpuCores() : 0)
              / node.getCores();
      node.smoothedUtilization += gain * (node.reportedUtilization - node.smoothedUtilization);
    }
  }

  /**
   * Raises the even share if the reported loads lie nearer to an even division than predicted, and
   * lowers it otherwise. Routers that steer badly therefore get more replicas.
   */
  private void calibrateEvenShare(double gain) {
    double products = 0;
    double squares = EVEN_SHARE_DAMPING;
    double errorGain = DemandFilter.computeGain(model.elapsedNanos, ERROR_TIME_CONSTANT_NANOS);
    for (NodeModel node : model.eligibleNodes) {

      double direction = prediction.getEvenUtilization(node) - node.utilization;
      node.predictionError +=
          errorGain * (node.reportedUtilization - node.utilization - node.predictionError);
      double error = node.predictionError;
      products += (error - Math.clamp(error, -IGNORED_ERROR, IGNORED_ERROR)) * direction;
      squares += direction * direction;
    }
    evenShare =
        Math.clamp(evenShare + gain * Math.clamp(products / squares, -1, 1), MIN_EVEN_SHARE, 1);
  }
}
