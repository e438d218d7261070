package dev.coppice.server.balancer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which nodes need relief by read replicas.
 *
 * <p>One node that passes its trigger starts a period in which all nodes above their targets are
 * relieved. Otherwise nodes just below the trigger would be pushed over it by noise, one by one,
 * for minutes.
 */
final class OverloadDetector {
  /**
   * The integral of a node's utilization above the trigger at which the planner acts. An excess of
   * 0.1 reaches it in 3 s, which outlasts a compilation or a segment merge.
   */
  private static final double MIN_EXCESS_SECONDS = 0.3;

  /** The integral is at most this time multiplied by the trigger's distance from the mean. */
  private static final double MARGIN_SECONDS = 2.5;

  /** A node this far above the trigger is relieved at once. */
  private static final double SEVERE_EXCESS = 0.3;

  private static final double MIN_MEAN_CHANGE = 0.05;

  private final ClusterModel model;
  private final LoadModel loadModel;
  private double[] excessSecondsByNode = new double[0];
  private double meanUtilizationAtChange;
  private long loadChangeNanos = ClusterModel.NEVER;
  private long reliefEndNanos = ClusterModel.NEVER;

  OverloadDetector(ClusterModel model, LoadModel loadModel) {
    this.model = model;
    this.loadModel = loadModel;
  }

  /** Returns the nodes to relieve in this round, as a mutable list. Call it once per round. */
  List<NodeModel> findOverloadedNodes() {
    integrateExcess();
    // No report can confirm the load that a split is about to cause.
    Set<NodeModel> splittingNodes =
        model.cells.stream()
            .filter(GroupModel::isSplittingUnderLoad)
            .flatMap(cell -> cell.target.streamMembers())
            .map(member -> member.node)
            .collect(Collectors.toSet());
    return model.nodes.stream()
        .filter(
            node ->
                (splittingNodes.contains(node)
                        && node.utilization > loadModel.getThresholds().target())
                    || (model.nowNanos <= reliefEndNanos
                        && node.utilization > loadModel.getThresholds(node).target()
                        && node.smoothedUtilization > loadModel.getMeanUtilization()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void integrateExcess() {
    // Near saturation the trigger is close to the mean, and a small excess already builds queues.
    double minExcessSeconds =
        Math.min(
            MIN_EXCESS_SECONDS,
            MARGIN_SECONDS
                * (loadModel.getThresholds().trigger() - loadModel.getMeanUtilization()));
    excessSecondsByNode = Arrays.copyOf(excessSecondsByNode, model.nodes.size());
    boolean isSoonAfterLoadChange = isSoonAfterLoadChange();
    for (NodeModel node : model.nodes) {
      LoadThresholds thresholds = loadModel.getThresholds(node);
      double trigger =
          isSoonAfterLoadChange && node.hasEqualizedCell
              ? thresholds.release()
              : thresholds.trigger();
      double utilization = getConfirmedUtilization(node);
      double increment = (utilization - trigger) * model.elapsedNanos / 1e9;
      excessSecondsByNode[node.index] = Math.max(0, excessSecondsByNode[node.index] + increment);
      if (excessSecondsByNode[node.index] >= minExcessSeconds
          || utilization >= thresholds.trigger() + SEVERE_EXCESS) {
        excessSecondsByNode[node.index] = 0;
        reliefEndNanos = model.nowNanos + model.options.settleTimeNanos() / 4;
      }
    }
  }

  /** The prediction counts the copies in flight, and the report shows how well routers cope. */
  private static double getConfirmedUtilization(NodeModel node) {
    return Math.min(node.utilization, node.reportedUtilization);
  }

  /**
   * Returns whether the mean load has changed, or a node has been far above the trigger, in the
   * last two settle times. The trigger of hot cells is lower then, so that marginal cases are
   * decided at once.
   */
  private boolean isSoonAfterLoadChange() {
    double mean = loadModel.getMeanUtilization();
    if (Math.abs(mean - meanUtilizationAtChange) > MIN_MEAN_CHANGE
        || model.nodes.stream().anyMatch(this::isFarAboveTrigger)) {
      meanUtilizationAtChange = mean;
      loadChangeNanos = model.nowNanos;
    }
    return model.nowNanos - loadChangeNanos < 2 * model.options.settleTimeNanos();
  }

  private boolean isFarAboveTrigger(NodeModel node) {
    LoadThresholds thresholds = loadModel.getThresholds(node);
    return getConfirmedUtilization(node) > 2 * thresholds.trigger() - thresholds.target();
  }
}
