package dev.coppice.planner.model;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the copies in flight per destination, and the rate of optimizations. Sources limit
 * themselves. The counts are rebuilt in every round from the pending operations.
 */
public final class CopyBudget {
  /** One optional copy is in flight for each this many nodes. */
  private static final int NODES_PER_OPTIONAL_COPY = 4;

  private final ClusterModel model;
  private final Map<Integer, Set<GroupModel>> inboundGroupsByMachineIndex = new HashMap<>();
  private double totalCopyCount;
  private double cacheCopyCount;
  private long nextOptimizationNanos;

  public CopyBudget(ClusterModel model) {
    this.model = model;
  }

  public void clear() {
    totalCopyCount = 0;
    cacheCopyCount = 0;
    inboundGroupsByMachineIndex.clear();
    model.nodes.forEach(node -> node.inboundCopyCounts.clear());
  }

  /** Charges one copy of {@code group} to {@code destination}; a small one counts in proportion. */
  public void chargeCopy(Priority priority, GroupModel group, NodeModel destination) {
    double cost =
        Math.clamp(
            model.getRelativeSize(group) / ClusterModel.SMALL_CELL_SIZE,
            ClusterModel.MIN_CELL_WEIGHT,
            1);
    totalCopyCount += cost;
    cacheCopyCount += priority == Priority.SCALE_OUT ? cost : 0;
    inboundGroupsByMachineIndex
        .computeIfAbsent(destination.machineIndex, _ -> new HashSet<>())
        .add(group);
    destination.inboundCopyCounts.merge(priority, cost, Double::sum);
    if (priority != Priority.OPTIONAL) {
      destination.inboundCopyCounts.merge(Priority.OPTIONAL, cost, Double::sum);
    }
  }

  /** Returns the groups that some node of a machine is receiving. */
  public Set<GroupModel> getInboundGroups(int machineIndex) {
    return inboundGroupsByMachineIndex.getOrDefault(machineIndex, Set.of());
  }

  public boolean canReceive(Priority priority, NodeModel node) {
    return node.inboundCopyCounts.getOrDefault(priority, 0.0) < priority.maxCopiesPerNode;
  }

  public boolean canStartOptionalCopy() {
    return totalCopyCount * NODES_PER_OPTIONAL_COPY < model.eligibleNodes.size();
  }

  /**
   * Returns whether an operation that only lowers the cost of queries may start. Each takes about
   * 0.2 s of CPU, so one per node and settle time is 1% of the cluster.
   */
  public boolean canOptimize() {
    return model.nowNanos >= nextOptimizationNanos && canStartOptionalCopy();
  }

  public void chargeOptimization() {
    nextOptimizationNanos =
        Math.max(nextOptimizationNanos, model.nowNanos - model.elapsedNanos)
            + model.options.settleTimeNanos() / Math.max(1, model.eligibleNodes.size());
  }

  /** Returns whether the copies of caches are too few to raise the load of many nodes. */
  public boolean hasFewCacheCopies() {
    return cacheCopyCount * NODES_PER_OPTIONAL_COPY * NODES_PER_OPTIONAL_COPY
        < model.eligibleNodes.size();
  }
}
