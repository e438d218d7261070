package dev.coppice.server.balancer;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the node for a new voter: first by zone, then by storage, load and locality. */
final class NodeSelector {
  /** Bounds the nodes that one policy examines in a round. */
  private static final int MAX_EXAMINED_NODES_PER_ROUND = 48_000;

  /**
   * Random noise on the cost, in cells. Without it the same nodes are the emptiest together again
   * and again, and load cannot flow out of a set of nodes that share all of their cells.
   */
  private static final double JITTER = 0.3;

  /** The preference for the nodes of a neighboring cell: less than the weight of a typical cell. */
  private static final double NEIGHBOR_BONUS = 0.15;

  /** The preference for a node that already has a copy, as a read replica. */
  private static final double LEARNER_BONUS = 1;

  private static final double OTHER_KIND_PENALTY = 0.15;
  private static final double SUSPECT_PENALTY = 1e6;

  private final ClusterModel model;

  NodeSelector(ClusterModel model) {
    this.model = model;
  }

  static int countInZone(List<ReplicaModel> replicas, NodeModel node) {
    int count = 0;
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).node.zoneIndex == node.zoneIndex) {
        count++;
      }
    }
    return count;
  }

  /** Returns the number of groups for which one policy may choose nodes in a round. */
  int getSelectionLimit() {
    return Math.max(1, MAX_EXAMINED_NODES_PER_ROUND / Math.max(1, model.eligibleNodes.size()));
  }

  /**
   * Returns the best node to join {@code voters}, or null. Zones are never traded for speed: if all
   * candidates in the best zones are out of budget, the result is null.
   *
   * @param group the group, or the donor of a split; its nodes are preferred
   * @param isCandidate whether a node that is not among {@code voters} may be chosen
   * @param hasBudget whether a candidate can receive a copy now
   */
  @Nullable NodeModel selectVoter(
      GroupModel group,
      List<ReplicaModel> voters,
      Predicate<NodeModel> isCandidate,
      Predicate<NodeModel> hasBudget) {
    NodeModel best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    int bestZoneCount = Integer.MAX_VALUE;
    for (NodeModel node : model.eligibleNodes) {
      int zoneCount = countInZone(voters, node);
      if (zoneCount > bestZoneCount
          || Membership.includesNode(voters, node)
          || !isCandidate.test(node)) {
        continue;
      }
      if (zoneCount < bestZoneCount) {
        bestZoneCount = zoneCount;
        best = null;
        bestCost = Double.POSITIVE_INFINITY;
      }
      double cost = computeCost(group, node);
      if (cost < bestCost && hasBudget.test(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  /** Cells and ID shards are balanced separately, because their loads are unrelated. */
  private double computeCost(GroupModel group, NodeModel node) {
    double cost = JITTER * model.random.nextDouble();
    if (model.nowNanos < node.suspectUntilNanos) {
      cost += SUSPECT_PENALTY;
    }
    if (!group.isCell()) {
      return cost + node.shardCount + OTHER_KIND_PENALTY * Math.min(node.cellWeight, 4);
    }
    cost += node.cellWeight + node.utilization * (0.5 + 0.25 * model.meanCellWeight);
    if (node.shardCount > 0) {
      cost += OTHER_KIND_PENALTY;
    }
    if (Membership.includesNode(group.members.voters(), node)) {
      cost -= NEIGHBOR_BONUS;
    } else if (Membership.includesNode(group.members.learners(), node)) {
      cost -= LEARNER_BONUS;
    }
    return cost;
  }
}
