package dev.coppice.server.balancer;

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
   * Saturated replicas serve large batches, so the same queries cost this much more once they are
   * spread. A second step would come a copy time later (journal/balancer.md).
   */
  private static final double BATCHING_FACTOR = 1.5;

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
      node.isOverloadSustained =
          node.overloadTimer.update(
              isOverloaded(node), model.nowNanos, 2 * model.options.retryIntervalNanos());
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
        if (cell.isAddingReadReplicas() || isDue(set)) {
          examinedCells.addAll(set.cells);
          expand(set);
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
   * An overload of twice the limit is a hotspot, and so is one that a set dominates whose share of
   * all demand has doubled. Any other excess can be noise, uneven placement or the cost of copies.
   * It has to last, and gets few copies at a time, because they would add to it.
   */
  private boolean isDue(HotSet set) {
    boolean hasSurged =
        set.getDemandCores() * totalSteadyCores > 2 * set.getSteadyCores() * totalScanCores;
    return set.cells
        .getFirst()
        .members
        .streamMembers()
        .map(member -> member.node)
        .anyMatch(
            node ->
                isOverloaded(node)
                    && ((node.isOverloadSustained && budget.isNearlyUnused())
                        || (hasSurged && isDominatedBy(node, set))
                        || node.offeredCores > 2 * model.getLimitUtilization() * node.getCores()));
  }

  private static boolean isDominatedBy(NodeModel node, HotSet set) {
    return 2 * set.getOfferedCores(node) >= node.offeredCores;
  }

  private void expand(HotSet set) {
    GroupModel first = set.cells.getFirst();
    // The reports of the other replicas follow the first within this time, and add to its step.
    boolean isRevised =
        first.isAddingReadReplicas()
            && model.nowNanos - first.scaleOutStartNanos <= model.options.retryIntervalNanos() / 2;
    boolean isBatched =
        (isRevised || !first.isAddingReadReplicas())
            && first.members.learners().stream().noneMatch(ReplicaModel::isServing)
            && first.members.voters().stream().anyMatch(voter -> isDominatedBy(voter.node, set));
    double factor = isBatched ? BATCHING_FACTOR : 1;
    set.withdrawDemand();
    double utilization = model.getTargetUtilization();
    // Until a new replica serves, retries inflate the demand, and more copies would slow the first.
    boolean isWaiting =
        first.isAddingReadReplicas()
            && !isRevised
            && first.members.learners().stream().noneMatch(ReplicaModel::isServing);
    if (!isWaiting
        && !(isRevised
            ? set.fits(utilization, factor)
            : set.fits(model.getLimitUtilization(), 1))) {
      double maxNodeCount = set.getDemandCores() / (MIN_SCAN_TO_WRITE_RATIO * set.getWriteCores());
      Map<GroupModel, Membership> targets = new LinkedHashMap<>();
      for (NodeModel node : rankDestinations(set, utilization)) {
        if (set.fits(utilization, factor) || set.getNodeCount() >= maxNodeCount) {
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

  private List<NodeModel> rankDestinations(HotSet set, double utilization) {
    record Destination(NodeModel node, double roomCores) {}
    return model.eligibleNodes.stream()
        .filter(node -> budget.canReceive(Priority.SCALE_OUT, node) && !set.isHeldBy(node))
        .map(node -> new Destination(node, set.computeRoomAfterAdding(node, utilization)))
        .filter(
            destination ->
                destination.roomCores() + set.getWriteCores() >= ClusterModel.MIN_USEFUL_CORES)
        .sorted(
            Comparator.<Destination, Boolean>comparing(
                    destination -> model.nowNanos < destination.node().suspectUntilNanos)
                .thenComparingDouble(destination -> -destination.roomCores()))
        .map(Destination::node)
        .toList();
  }

  private void addReplicas(HotSet set, GroupModel cell, Membership target) {
    cell.provisionedCores = Math.max(cell.provisionedCores, cell.getServableCores());
    cell.surplusTimer.reset();
    if (!cell.isAddingReadReplicas()) {
      cell.scaleOutStartNanos = model.nowNanos;
    }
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
    tracker.reconfigure(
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
    tracker.reconfigure(
        cell,
        new Membership(cell.members.voters(), cell.members.learners().subList(0, keptCount)),
        null,
        EventKind.DROP_READ_REPLICA,
        Priority.OPTIONAL,
        reason);
  }
}
