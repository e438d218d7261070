package dev.coppice.server.balancer;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Counts the copies in flight per destination, per source and for the cluster. It is rebuilt in
 * every round from the pending operations. The replicas choose their source themselves, so a copy
 * is charged to all serving replicas in equal parts.
 */
final class CopyBudget {
  /** A copy of this relative size or more counts as one; smaller ones count in proportion. */
  private static final double FULL_COPY_SIZE = 0.25;

  private static final double MIN_COPY_COST = 1.0 / 16;
  private static final double MIN_CLUSTER_LIMIT = 4;

  /** The copies of one priority. The arrays are indexed by node. */
  private static final class Usage {
    final double[] inbound;
    final double[] outbound;
    double total;

    Usage(int nodeCount) {
      inbound = new double[nodeCount];
      outbound = new double[nodeCount];
    }
  }

  private final ClusterModel model;
  private final Map<CopyPriority, Usage> usages = new EnumMap<>(CopyPriority.class);

  CopyBudget(ClusterModel model) {
    this.model = model;
  }

  void clear() {
    usages.clear();
  }

  /** Charges one copy of {@code source} to {@code destination}. */
  void charge(CopyPriority priority, GroupModel source, NodeModel destination) {
    double cost = Math.clamp(model.getRelativeSize(source) / FULL_COPY_SIZE, MIN_COPY_COST, 1);
    addCost(getUsage(priority), source, destination, cost);
    if (priority != CopyPriority.BACKGROUND) {
      addCost(getUsage(CopyPriority.BACKGROUND), source, destination, cost);
    }
  }

  boolean hasClusterCapacity(CopyPriority priority) {
    return getUsage(priority).total
        < Math.max(MIN_CLUSTER_LIMIT, priority.maxMeanCopiesPerNode * model.eligibleNodes.size());
  }

  /** Returns whether the cluster and the replicas of {@code source} can afford another copy. */
  boolean canSend(CopyPriority priority, GroupModel source) {
    if (!hasClusterCapacity(priority)) {
      return false;
    }
    double[] outbound = getUsage(priority).outbound;
    double copyCount =
        source
            .members
            .streamMembers()
            .filter(ReplicaModel::isServing)
            .mapToDouble(member -> outbound[member.node.index])
            .sum();
    return copyCount < priority.maxCopiesPerNode * Math.max(1, source.servingCount);
  }

  /** Returns a test, valid in this round, of whether a node can afford to receive another copy. */
  Predicate<NodeModel> createReceiverFilter(CopyPriority priority) {
    double[] inbound = getUsage(priority).inbound;
    return node -> inbound[node.index] < priority.maxCopiesPerNode;
  }

  private Usage getUsage(CopyPriority priority) {
    return usages.computeIfAbsent(priority, _ -> new Usage(model.nodes.size()));
  }

  private static void addCost(Usage usage, GroupModel source, NodeModel destination, double cost) {
    usage.total += cost;
    usage.inbound[destination.index] += cost;
    source
        .members
        .streamMembers()
        .filter(ReplicaModel::isServing)
        .forEach(member -> usage.outbound[member.node.index] += cost / source.servingCount);
  }
}
