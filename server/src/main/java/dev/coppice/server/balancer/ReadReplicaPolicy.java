package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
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
   * The least load, as a share of the overloaded node, that a replica must be able to take off it.
   */
  private static final double MIN_MOVABLE_UTILIZATION = 0.01;

  /** What one write per second costs each replica. A replica must serve more than it repeats. */
  private static final double CORES_PER_WRITE = 25e-6;

  private static final double MIN_UTILIZATION_GAIN = 0.002;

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
  private final OverloadDetector detector;
  private long lastHotspotCopyNanos = ClusterModel.NEVER;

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
    detector = new OverloadDetector(model, loadModel);
  }

  /** Returns whether a hotspot has just been given replicas. Optional copies should wait then. */
  boolean isRelievingHotspot() {
    return model.nowNanos - lastHotspotCopyNanos < model.options.settleTimeNanos() / 4;
  }

  void plan() {
    WaterFilling prediction = loadModel.getPrediction();
    List<NodeModel> overloadedNodes = detector.findOverloadedNodes();
    for (int step = 2 * selector.getSelectionLimit();
        step > 0 && !overloadedNodes.isEmpty();
        step--) {
      NodeModel node =
          Collections.max(overloadedNodes, Comparator.comparingDouble(prediction::getUtilization));
      if (prediction.getUtilization(node) <= loadModel.getThresholds(node).target()
          || !tryRelieve(node)) {
        overloadedNodes.remove(node);
      }
    }
    expansions.forEach(this::sendExpansion);
    expansions.clear();
  }

  private static double getMaxReplicaCount(GroupModel cell) {
    return Math.clamp(
        MAX_REPLICATED_WRITE_RATE / Math.max(1, cell.writeRate),
        MIN_REPLICA_COUNT_LIMIT,
        MAX_REPLICA_COUNT);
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
      boolean isDominant = prediction.isDominant(flow, node);
      if (utilization <= loadModel.getThresholds().target()
          && !(isDominant && loadModel.isEqualized(cell, expansion.target().getSize()))) {
        continue;
      }
      if (!isExpandable(cell, expansion.target()) || (!isDominant && areMinorCellsDeferred())) {
        continue;
      }
      if (!canCopyNow(cell, expansion.target())) {
        if (isDominant) {
          return false; // The node waits for the copies of this cell.
        }
        continue;
      }
      NodeModel destination = selectDestination(expansion.target());
      if (destination != null
          && hasHeadroom(destination, node)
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

  private boolean hasHeadroom(NodeModel destination, NodeModel source) {
    WaterFilling prediction = loadModel.getPrediction();
    LoadThresholds thresholds = loadModel.getThresholds(source);
    double minDifference = thresholds.trigger() - thresholds.release();
    return prediction.getUtilization(source) - prediction.getUtilization(destination)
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
