package dev.coppice.planner;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Gives the cells of an overloaded node all the read replicas that their demand needs, in one step,
 * and drops them a cooldown after that demand has halved.
 *
 * <p>A node is overloaded two load margins above the mean, and replicas are added until the demand
 * fits within one margin. The difference is the hysteresis.
 */
final class ReadReplicaPolicy {
  /**
   * A replica serves this many times what it spends on repeating the writes. Beyond that count it
   * is cheaper to let callers move the nodes' other queries away.
   */
  private static final double MIN_SCAN_TO_WRITE_RATIO = 2;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final Allocator allocator;
  private double totalScanCores;
  private double totalSteadyCores;

  ReadReplicaPolicy(
      ClusterModel model, OperationTracker tracker, CopyBudget budget, Allocator allocator) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
    this.allocator = allocator;
  }

  void planAdditions() {
    for (NodeModel node : model.nodes) {
      node.plannedCores = node.offeredCores;
      // A noisy report less than half a margin below the limit does not end an overload.
      node.isOverloadLasting =
          isOverloaded(node)
              || (node.isOverloadLasting
                  && node.offeredCores
                      > (model.getLimitUtilization() - model.loadMargin / 2) * node.getCores());
      node.isOverloadSustained =
          node.overloadTimer.update(
                  node.isOverloadLasting, model.nowNanos, 2 * model.options.retryIntervalNanos())
              && isOverloaded(node);
    }
    totalScanCores = model.cells.stream().mapToDouble(cell -> cell.scanCores).sum();
    totalSteadyCores = model.cells.stream().mapToDouble(cell -> cell.steadyCores).sum();
    // Copies in flight come first, because they have a claim on their destinations' room.
    List<GroupModel> candidates =
        model.cells.stream()
            .filter(this::isExpandable)
            .filter(cell -> cell.isAddingReadReplicas() || hasOverloadedNode(cell))
            .sorted(
                Comparator.<GroupModel, Boolean>comparing(cell -> !cell.isAddingReadReplicas())
                    .thenComparingDouble(cell -> -cell.scanCores))
            .limit(allocator.getSelectionLimit())
            .toList();
    Set<GroupModel> examinedCells = new HashSet<>();
    for (GroupModel cell : candidates) {
      if (!examinedCells.contains(cell)) {
        var set =
            new HotSet(model, cell, other -> isExpandable(other) && !examinedCells.contains(other));
        boolean isDue = isHotspot(set) || isSustained(set);
        if (cell.isAddingReadReplicas() || isDue) {
          examinedCells.addAll(set.cells);
          addReadReplicas(set, isDue);
        }
      }
    }
  }

  void planRemovals() {
    for (GroupModel cell : model.cells) {
      if (cell.target.learners().isEmpty()) {
        cell.provisionedCores = 0;
        cell.surplusTimer.reset();
      } else {
        planRemoval(cell);
      }
    }
  }

  private boolean isOverloaded(NodeModel node) {
    return node.plannedCores > model.getLimitUtilization() * node.getCores();
  }

  private boolean isExpandable(GroupModel cell) {
    return cell.scanCores >= ClusterModel.MIN_USEFUL_CORES
        && cell.lastPlacedRound == model.round
        && cell.members.hasLiveMajority()
        && cell.reconfigureBackoff.isElapsed(model.nowNanos);
  }

  private boolean hasOverloadedNode(GroupModel cell) {
    for (int index = 0; index < cell.members.getSize(); index++) {
      if (isOverloaded(cell.members.getMember(index).node)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A hotspot is a set whose share of all demand has doubled, on an overloaded node that it
   * dominates or that is at twice the limit. Any other excess can be noise, uneven placement or the
   * cost of copies. It has to last, and gets few copies at a time, because they would add to it.
   */
  private boolean isHotspot(HotSet set) {
    GroupModel first = set.cells.getFirst();
    return set.getDemandCores() * totalSteadyCores > 2 * set.getSteadyCores() * totalScanCores
        && (first.isAddingReadReplicas()
            || first.members.streamMembers().anyMatch(member -> isHotNode(member.node, set)));
  }

  private boolean isHotNode(NodeModel node, HotSet set) {
    return isOverloaded(node)
        && (2 * set.getOfferedCores(node) >= node.offeredCores
            || node.offeredCores > 2 * model.getLimitUtilization() * node.getCores());
  }

  private boolean isSustained(HotSet set) {
    GroupModel first = set.cells.getFirst();
    return budget.isNearlyUnused()
        && model.meanUtilization < 1
        && !first.isAddingReadReplicas()
        && first.members.streamMembers().anyMatch(member -> member.node.isOverloadSustained);
  }

  private void addReadReplicas(HotSet set, boolean mayAdd) {
    GroupModel first = set.cells.getFirst();
    set.withdrawDemand();
    double utilization = model.getTargetUtilization();
    // Waiting clients reveal their demand gradually, and further replicas join the running copy.
    boolean needsMargin = first.isAddingReadReplicas();
    if (mayAdd && !set.fitsUtilization(needsMargin ? utilization : model.getLimitUtilization())) {
      double maxNodeCount =
          Math.min(
              set.getDemandCores() / (MIN_SCAN_TO_WRITE_RATIO * set.getWriteCores()),
              set.getMaxMemberCount());
      Map<GroupModel, Membership> targets = new LinkedHashMap<>();
      for (NodeModel node : ReadReplicaDestinations.rankNodes(model, budget, set, utilization)) {
        if (set.fitsUtilization(utilization) || set.getNodeCount() >= maxNodeCount) {
          break;
        }
        for (GroupModel cell : set.addNode(node)) {
          Membership target = targets.getOrDefault(cell, cell.target);
          targets.put(cell, target.addLearner(node.getOrCreateReplica(cell.id)));
        }
      }
      targets.forEach((cell, target) -> addReplicas(set, cell, target));
    }
    set.assignDemand(utilization);
  }

  private void addReplicas(HotSet set, GroupModel cell, Membership target) {
    cell.provisionedCores = Math.max(cell.provisionedCores, cell.getServableCores());
    cell.surplusTimer.reset();
    String reason =
        String.format(
            Locale.ROOT,
            "The cell's %.0f scans/s need %.2f cores%s, at a mean load of %.0f%%. It goes from %d"
                + " to %d replicas.",
            cell.scanRate,
            cell.scanCores,
            set.cells.size() == 1
                ? ""
                : String.format(
                    Locale.ROOT,
                    ", and %.2f with the cells that share its queries",
                    set.getDemandCores()),
            100 * model.meanUtilization,
            cell.target.getSize(),
            target.getSize());
    tracker.orderReconfiguration(
        cell,
        target,
        null,
        EventKind.ADD_READ_REPLICA,
        cell.isRepairing() ? Priority.REPAIR : Priority.SCALE_OUT,
        reason);
  }

  private void planRemoval(GroupModel cell) {
    cell.provisionedCores = Math.max(cell.provisionedCores, cell.steadyCores);
    int size = cell.members.getSize();
    boolean isSurplus =
        cell.hasLostDemand() || cell.scanCores < size * ClusterModel.MIN_USEFUL_CORES / 4;
    if (!cell.surplusTimer.update(isSurplus, model.nowNanos, model.options.cooldownNanos())
        || !cell.isReady()) {
      return;
    }
    // The demand that is left gets its part of the replicas, and one to two margins of each.
    double demandCores = Math.max(cell.scanCores, cell.steadyCores);
    double coresPerReplica =
        Math.clamp(cell.provisionedCores / size, model.loadMargin, 2 * model.loadMargin);
    int keptCount =
        Math.clamp(
            (long) Math.ceil(demandCores / coresPerReplica) - cell.members.voters().size(),
            0,
            Math.max(0, cell.members.learners().size() - 1));
    String reason =
        String.format(
            Locale.ROOT,
            "The cell needs %.2f cores, down from %.2f, and keeps %d of %d read" + " replicas.",
            demandCores,
            cell.provisionedCores,
            keptCount,
            cell.members.learners().size());
    cell.provisionedCores = demandCores;
    cell.surplusTimer.reset();
    tracker.orderReconfiguration(
        cell,
        new Membership(cell.members.voters(), cell.members.learners().subList(0, keptCount)),
        null,
        EventKind.DROP_READ_REPLICA,
        Priority.OPTIONAL,
        reason);
  }
}
