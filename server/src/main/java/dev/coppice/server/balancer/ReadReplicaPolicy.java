package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds read replicas to the cells of overloaded nodes.
 *
 * <p>Each replica is first added to the predicted water-filling, and is kept only if it relieves
 * the node there. Each serving replica feeds up to three copies, so a cell's replica count grows
 * fourfold per copy time.
 */
final class ReadReplicaPolicy {
  /** Bounds the replication and lease traffic of one leader. */
  private static final int MAX_REPLICA_COUNT = 128;

  /**
   * Bounds the written points per second that one leader sends to all replicas together. Beyond it
   * they fall behind and lose their leases (journal/scale.md).
   */
  private static final double MAX_REPLICATED_WRITE_RATE = 200_000;

  /** The limit that no write rate lowers. */
  private static final int MIN_REPLICA_COUNT_LIMIT = 40;

  /**
   * The integral of a node's utilization above the trigger at which the planner acts. An excess of
   * 0.1 reaches it in 3 s, which outlasts a compilation or a segment merge.
   */
  private static final double MIN_EXCESS_SECONDS = 0.3;

  private static final double MARGIN_SECONDS = 2.5;

  /** A node this far above the trigger is relieved at once. */
  private static final double SEVERE_EXCESS = 0.3;

  /**
   * The least load, as a share of the overloaded node, that a replica must be able to take off it.
   */
  private static final double MIN_MOVABLE_UTILIZATION = 0.01;

  /** What one write per second costs each replica. A replica must serve more than it repeats. */
  private static final double CORES_PER_WRITE = 25e-6;

  private static final double MIN_UTILIZATION_GAIN = 0.002;
  private static final double MIN_MEAN_CHANGE = 0.05;

  /**
   * While a cell that causes this share of a node's load is being copied, the node waits for it. A
   * cell below this share is minor.
   */
  private static final double DOMINANT_SHARE = 0.25;

  /** A cell that needs this many nodes is a hotspot. */
  private static final double HOTSPOT_DEMAND = 1.5;

  private static final int MAX_CELLS_TRIED_PER_NODE = 3;

  /** Among equally utilized nodes, this weight prefers those whose other load can flow away. */
  private static final double EVEN_UTILIZATION_WEIGHT = 0.25;

  /** The replicas chosen for one cell in this round, and the node that they first relieved. */
  private record Expansion(Membership target, NodeModel relievedNode) {}

  private final ClusterModel model;
  private final LoadModel loadModel;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final NodeSelector selector;
  private final Map<GroupModel, Expansion> expansions = new LinkedHashMap<>();
  private double[] excessSecondsByNode = new double[0];
  private double meanUtilizationAtChange;
  private long loadChangeNanos = ClusterModel.NEVER;
  private long lastHotspotCopyNanos = ClusterModel.NEVER;
  private long reliefEndNanos = ClusterModel.NEVER;

  ReadReplicaPolicy(
      ClusterModel model,
      LoadModel loadModel,
      OperationTracker tracker,
      CopyBudget budget,
      NodeSelector selector) {
    this.model = model;
    this.loadModel = loadModel;
    this.tracker = tracker;
    this.budget = budget;
    this.selector = selector;
  }

  /** Returns whether a hotspot has just been given replicas. Optional copies should wait then. */
  boolean isRelievingHotspot() {
    return model.nowNanos - lastHotspotCopyNanos < model.options.settleTimeNanos() / 4;
  }

  void plan() {
    WaterFilling prediction = loadModel.getPrediction();
    List<NodeModel> overloadedNodes = findOverloadedNodes();
    for (int step = 2 * selector.getSelectionLimit();
        step > 0 && !overloadedNodes.isEmpty();
        step--) {
      NodeModel node =
          Collections.max(overloadedNodes, Comparator.comparingDouble(prediction::getUtilization));
      if (prediction.getUtilization(node) <= loadModel.getThresholds().target()
          || !tryRelieve(node)) {
        overloadedNodes.remove(node);
      }
    }
    expansions.forEach(this::sendExpansion);
    expansions.clear();
  }

  /**
   * One node that passes the trigger starts a period in which all nodes above the target are
   * relieved. Otherwise nodes just below the trigger would be pushed over it by noise, one by one,
   * for minutes.
   */
  private List<NodeModel> findOverloadedNodes() {
    LoadThresholds thresholds = loadModel.getThresholds();
    // Near saturation the trigger is close to the mean, and a small excess already builds queues.
    double minExcessSeconds =
        Math.min(
            MIN_EXCESS_SECONDS,
            MARGIN_SECONDS * (thresholds.trigger() - loadModel.getMeanUtilization()));
    excessSecondsByNode = Arrays.copyOf(excessSecondsByNode, model.nodes.size());
    double trigger = isSoonAfterLoadChange() ? thresholds.release() : thresholds.trigger();
    for (NodeModel node : model.nodes) {
      double utilization = getConfirmedUtilization(node);
      double increment = (utilization - trigger) * model.elapsedNanos / 1e9;
      excessSecondsByNode[node.index] = Math.max(0, excessSecondsByNode[node.index] + increment);
      if (excessSecondsByNode[node.index] >= minExcessSeconds
          || utilization >= thresholds.trigger() + SEVERE_EXCESS) {
        excessSecondsByNode[node.index] = 0;
        reliefEndNanos = model.nowNanos + model.options.settleTimeNanos() / 4;
      }
    }
    // No report can confirm the load that a split is about to cause.
    Set<NodeModel> splittingNodes =
        model.cells.stream()
            .filter(GroupModel::isSplittingUnderLoad)
            .flatMap(cell -> cell.target.streamMembers())
            .map(member -> member.node)
            .collect(Collectors.toSet());
    return model.nodes.stream()
        .filter(node -> node.utilization > thresholds.target())
        .filter(
            node ->
                splittingNodes.contains(node)
                    || (model.nowNanos <= reliefEndNanos
                        && node.smoothedUtilization > loadModel.getMeanUtilization()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static double getMaxReplicaCount(GroupModel cell) {
    return Math.clamp(
        MAX_REPLICATED_WRITE_RATE / Math.max(1, cell.writeRate),
        MIN_REPLICA_COUNT_LIMIT,
        MAX_REPLICA_COUNT);
  }

  /** The prediction counts the copies in flight, and the report shows how well routers cope. */
  private static double getConfirmedUtilization(NodeModel node) {
    return Math.min(node.utilization, node.reportedUtilization);
  }

  /**
   * Chooses one replica that relieves {@code node}. Returns false if there is none in this round.
   */
  private boolean tryRelieve(NodeModel node) {
    WaterFilling prediction = loadModel.getPrediction();
    double utilization = prediction.getUtilization(node);
    List<WaterFilling.Flow> flows =
        prediction.getFlows(node).stream()
            .filter(
                flow ->
                    prediction.getMovableCores(flow, node)
                        >= MIN_MOVABLE_UTILIZATION * node.getCapacity())
            .sorted(Comparator.comparingDouble(flow -> -prediction.getMovableCores(flow, node)))
            .limit(MAX_CELLS_TRIED_PER_NODE)
            .toList();
    for (WaterFilling.Flow flow : flows) {
      GroupModel cell = flow.cell;
      Expansion expansion = expansions.getOrDefault(cell, new Expansion(cell.target, node));
      boolean isDominant = flow.getCores(node) >= DOMINANT_SHARE * utilization * node.getCapacity();
      if (!isExpandable(cell, expansion.target()) || (!isDominant && areMinorCellsDeferred())) {
        continue;
      }
      if (!canCopyNow(cell, expansion.target())) {
        if (isDominant) {
          return false;
        }
        continue;
      }
      NodeModel destination = selectDestination(expansion.target());
      if (destination != null
          && hasHeadroom(destination, utilization)
          && prediction.tryAddReplica(
              flow, node, destination, utilization - MIN_UTILIZATION_GAIN)) {
        expansions.put(
            cell,
            new Expansion(
                expansion.target().addLearner(destination.getOrCreateReplica(cell.id)),
                expansion.relievedNode()));
        budget.charge(CopyPriority.QUERY_LOAD, cell, destination);
        if (loadModel.getDemandCores(cell) >= HOTSPOT_DEMAND * node.getCapacity()) {
          lastHotspotCopyNanos = model.nowNanos;
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the mean load has changed, or a node has been far above the trigger, in the
   * last two settle times. The trigger is lower then, so that marginal cases are decided at once.
   */
  private boolean isSoonAfterLoadChange() {
    double mean = loadModel.getMeanUtilization();
    LoadThresholds thresholds = loadModel.getThresholds();
    double severeUtilization = 2 * thresholds.trigger() - thresholds.target();
    if (Math.abs(mean - meanUtilizationAtChange) > MIN_MEAN_CHANGE
        || model.nodes.stream()
            .anyMatch(node -> getConfirmedUtilization(node) > severeUtilization)) {
      meanUtilizationAtChange = mean;
      loadChangeNanos = model.nowNanos;
    }
    return model.nowNanos - loadChangeNanos < 2 * model.options.settleTimeNanos();
  }

  /**
   * The copies for a hotspot, and the queues that it left, raise every node's load for some
   * seconds. Copies of minor cells would add to that, and cannot help a cluster that is overloaded
   * as a whole.
   */
  private boolean areMinorCellsDeferred() {
    return isRelievingHotspot() || loadModel.getMeanUtilization() > 1;
  }

  private boolean isExpandable(GroupModel cell, Membership target) {
    return target.getSize() < Math.min(getMaxReplicaCount(cell), model.eligibleNodes.size())
        && cell.members.hasLiveMajority()
        && !model.isFarOversized(cell)
        && loadModel.getDemandCores(cell)
            >= (target.getSize() + 1) * CORES_PER_WRITE * cell.writeRate
        && cell.reconfigureBackoff.isElapsed(model.nowNanos);
  }

  private boolean canCopyNow(GroupModel cell, Membership target) {
    boolean isUnlocked =
        cell.isReady()
            || cell.isAddingReadReplicas()
            || (cell.isSplitting() && cell.reconfiguration == null);
    long copyCount =
        target.streamMembers().filter(member -> member.node.isLive && !member.isServing()).count();
    return isUnlocked
        && copyCount < CopyPriority.QUERY_LOAD.maxCopiesPerNode * cell.servingCount
        && budget.canSend(CopyPriority.QUERY_LOAD, cell);
  }

  private boolean hasHeadroom(NodeModel destination, double sourceUtilization) {
    LoadThresholds thresholds = loadModel.getThresholds();
    double minDifference = thresholds.trigger() - thresholds.release();
    return sourceUtilization - loadModel.getPrediction().getUtilization(destination)
        >= minDifference;
  }

  private @Nullable NodeModel selectDestination(Membership target) {
    WaterFilling prediction = loadModel.getPrediction();
    Predicate<NodeModel> hasBudget = budget.createReceiverFilter(CopyPriority.QUERY_LOAD);
    NodeModel best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (NodeModel node : model.eligibleNodes) {
      double cost =
          prediction.getUtilization(node)
              + EVEN_UTILIZATION_WEIGHT * prediction.getEvenUtilization(node)
              + (model.nowNanos < node.suspectUntilNanos ? 1 : 0);
      if (cost < bestCost && hasBudget.test(node) && !target.includes(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  private void sendExpansion(GroupModel cell, Expansion expansion) {
    double demandCores = loadModel.getDemandCores(cell);
    cell.readReplicaHistory.recordAddition(demandCores);
    String reason =
        String.format(
            Locale.ROOT,
            "%s is offered %.0f%% CPU against a mean of %.0f%%. The cell needs %.2f cores and goes"
                + " from %d to %d replicas.",
            expansion.relievedNode().address,
            100 * expansion.relievedNode().utilization,
            100 * loadModel.getMeanUtilization(),
            demandCores,
            cell.target.getSize(),
            expansion.target().getSize());
    tracker.reconfigure(
        cell,
        expansion.target(),
        null,
        EventKind.ADD_READ_REPLICA,
        CopyPriority.QUERY_LOAD,
        reason);
  }
}
