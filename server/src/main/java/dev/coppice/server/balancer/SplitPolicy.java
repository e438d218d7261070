package dev.coppice.server.balancer;

import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.server.message.Operation.Split;
import dev.coppice.server.message.Operation.SplitCause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Splits cells that a bulk import planned, that are too large, or that carry too much load. */
final class SplitPolicy {
  /** The writes per second from which a cell is split, if its leader is short of CPU. */
  static final double MAX_WRITE_RATE = 10_000;

  private static final double BUSY_LEADER_UTILIZATION = 0.7;

  /** The relative sizes below which load does not split a cell. They end any split loop. */
  private static final double MIN_WRITE_SPLIT_SIZE = 0.25;

  private static final double MIN_QUERY_SPLIT_SIZE = 0.5;

  /** Planning a split takes a busy leader a second or two, and most are declined. */
  private static final double MIN_QUERY_SPLIT_NODE_COUNT = 2;

  /** The growth after which a cell that had no predicate is tried again. */
  private static final double UNSPLITTABLE_GROWTH = 1.25;

  /** A split that moves less than this relative size counts as a failure, and backs off. */
  private static final double MIN_USEFUL_SPLIT_SIZE = 1.0 / 64;

  /** After this many failures in a row, a split no longer counts as pending. */
  private static final int MAX_PENDING_FAILURE_COUNT = 3;

  private final ClusterModel model;
  private final LoadModel loadModel;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final NodeSelector selector;
  private int remainingSelections;
  private boolean isGrowing;

  SplitPolicy(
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

  /** Returns whether cells are splitting for size, which fills the emptiest nodes without moves. */
  boolean isGrowing() {
    return isGrowing;
  }

  void plan(ClusterView view) {
    remainingSelections = selector.getSelectionLimit();
    isGrowing = false;
    List<GroupModel> dueCells = new ArrayList<>();
    for (GroupModel cell : model.cells) {
      if (cell.handoff != null && cell.handoff.priority == CopyPriority.GROWTH) {
        isGrowing = true;
      } else if (cell.getPlannedCellCount() > 1 || isOversized(cell)) {
        dueCells.add(cell);
      } else if (model.settings.isBalancerEnabled()) {
        planLoadSplit(cell, view);
      }
    }
    dueCells.sort(
        Comparator.comparingInt(GroupModel::getPlannedCellCount)
            .thenComparingLong(cell -> cell.pointCount)
            .reversed());
    for (GroupModel cell : dueCells) {
      if (!(cell.isIdle() || isOnlyAddingReadReplicas(cell)) || !cell.members.hasLiveMajority()) {
        continue;
      }
      boolean isStarted = cell.splitBackoff.isElapsed(model.nowNanos) && trySizeSplit(cell, view);
      isGrowing |= isStarted;
      if (!isStarted && cell.splitBackoff.getFailureCount() < MAX_PENDING_FAILURE_COUNT) {
        tracker.addWaitingOperation();
      }
    }
  }

  /** Starts a split if the cell, the budget and the labels allow it. Returns whether it did. */
  boolean trySplit(
      GroupModel cell,
      SplitCause cause,
      CopyPriority priority,
      ClusterView view,
      Consumer<GroupModel> onSuccess,
      Runnable onFailure,
      String reason) {
    // The planned splits of a bulk import precede its points, and copy nearly nothing.
    boolean isBudgeted = cause != SplitCause.PLANNED || model.getRelativeSize(cell) > 1;
    if (remainingSelections == 0
        || !(cell.isReady() || (isOnlyAddingReadReplicas(cell) && cell.members.hasLiveMajority()))
        || !tracker.ensureLeader(cell)
        || (isBudgeted && !budget.canSend(priority, cell))) {
      return false;
    }
    remainingSelections--;
    double oldWeight = cell.weight;
    double newWeight = model.computeWeight(cell, model.getRelativeSize(cell) / 2);
    cell.setTarget(cell.target, cell.leader, newWeight);
    List<NodeModel> nodes =
        selectNodes(cell, isBudgeted ? budget.createReceiverFilter(priority) : _ -> true);
    long label = nodes.isEmpty() ? 0 : view.allocateLabel();
    if (label == 0) {
      cell.setTarget(cell.target, cell.leader, oldWeight);
      return false;
    }
    GroupModel newCell = model.addGroup(label);
    newCell.isPlanned = cause == SplitCause.PLANNED;
    List<ReplicaModel> voters = nodes.stream().map(node -> node.getOrCreateReplica(label)).toList();

    List<ReplicaModel> learners =
        selectLearners(cell, nodes).stream().map(node -> node.getOrCreateReplica(label)).toList();
    newCell.setTarget(new Membership(voters, learners), nodes.getFirst(), newWeight);
    newCell
        .target
        .streamMembers()
        .forEach(member -> member.markMember(model.round, model.nowNanos));
    PendingHandoff.Listener listener =
        isSuccess -> {
          if (isSuccess) {
            cell.lastSplitNanos = model.nowNanos;
            cell.peakPointCount = cell.pointCount;
            newCell.readReplicaHistory.inherit(cell.readReplicaHistory);
            onSuccess.accept(newCell);
          } else {
            onFailure.run();
          }
        };
    Split split =
        new Split(
            cell.id, cause, label, Membership.getNodeIds(voters), Membership.getNodeIds(learners));
    tracker.handOff(
        new PendingHandoff(cell, split, newCell, priority, listener, model.nowNanos),
        EventKind.SPLIT,
        reason);
    return true;
  }

  private boolean isOversized(GroupModel cell) {
    double size = model.getRelativeSize(cell);
    if (size <= 1) {
      return false;
    }
    // Overwrites can make a cell splittable without growth, so it is also tried once per cooldown.
    boolean isUnsplittable =
        cell.leaderReport != null
            && cell.pointCount < UNSPLITTABLE_GROWTH * cell.leaderReport.unsplittablePointCount();
    return cell.unsplittableTimer.update(
            isUnsplittable, model.nowNanos, model.options.cooldownNanos())
        || !isUnsplittable;
  }

  private static boolean isOnlyAddingReadReplicas(GroupModel cell) {
    return cell.handoff == null && cell.isAddingReadReplicas();
  }

  /**
   * Returns the nodes of the new cell's read replicas. Most queries need both halves, so these are
   * the donor's nodes: their load stays as it was, and one node can answer a whole query.
   */
  private List<NodeModel> selectLearners(GroupModel donor, List<NodeModel> voterNodes) {
    boolean isNeeded =
        !donor.target.learners().isEmpty()
            && !model.isFarOversized(donor)
            && (model.options.churnIntervalNanos() > 0 || !canAbsorbHalfOfDemand(donor));
    return donor
        .target
        .streamMembers()
        .map(member -> member.node)
        .filter(node -> isNeeded && node.isEligible() && !voterNodes.contains(node))
        .toList();
  }

  private boolean trySizeSplit(GroupModel cell, ClusterView view) {
    boolean isPlanned = cell.getPlannedCellCount() > 1;
    String reason =
        isPlanned
            ? String.format(
                Locale.ROOT,
                "A bulk import or a rebuild planned %d cells for this region.",
                cell.getPlannedCellCount())
            : String.format(
                Locale.ROOT,
                "The cell holds %d points; the limit is %d.",
                cell.pointCount,
                model.settings.maxCellSize());
    Runnable onFailure =
        () -> {
          cell.unsplittableTimer.reset();
          cell.splitBackoff.recordFailure(
              model.nowNanos,
              model.options.retryIntervalNanos() / 2,
              model.options.cooldownNanos());
        };
    Consumer<GroupModel> onSuccess =
        newCell -> {
          if (isPlanned || model.getRelativeSize(newCell) >= MIN_USEFUL_SPLIT_SIZE) {
            cell.splitBackoff.reset(model.nowNanos);
          } else {
            onFailure.run();
          }
        };
    return trySplit(
        cell,
        isPlanned ? SplitCause.PLANNED : SplitCause.SIZE,
        CopyPriority.GROWTH,
        view,
        onSuccess,
        onFailure,
        reason);
  }

  private void planLoadSplit(GroupModel cell, ClusterView view) {
    long settleNanos = model.options.settleTimeNanos();
    double size = model.getRelativeSize(cell);
    boolean hasWriteLoad =
        cell.writeRate >= MAX_WRITE_RATE
            && cell.leader != null
            && cell.leader.getCpuCores() >= BUSY_LEADER_UTILIZATION * cell.leader.getCores();
    boolean hasQueryLoad =
        !cell.members.learners().isEmpty()
            && loadModel.getDemandCores(cell)
                >= MIN_QUERY_SPLIT_NODE_COUNT * cell.members.voters().getFirst().node.getCapacity()
            && canAbsorbHalfOfDemand(cell);
    boolean isWriteSplitDue =
        cell.writeLoadTimer.update(hasWriteLoad, model.nowNanos, settleNanos / 2)
            && size >= MIN_WRITE_SPLIT_SIZE;
    boolean isQuerySplitDue =
        cell.queryLoadTimer.update(hasQueryLoad, model.nowNanos, settleNanos)
            && size >= MIN_QUERY_SPLIT_SIZE;
    if (!(isWriteSplitDue || isQuerySplitDue)
        || !cell.loadSplitBackoff.isElapsed(model.nowNanos)
        || !cell.isReadyAndHealthy()) {
      return;
    }
    String reason =
        isWriteSplitDue
            ? String.format(
                Locale.ROOT, "The cell takes %.0f writes/s and its leader is busy.", cell.writeRate)
            : String.format(
                Locale.ROOT,
                "The cell's queries need %.2f cores on %d replicas.",
                loadModel.getDemandCores(cell),
                cell.members.getSize());
    long cooldownNanos = model.options.cooldownNanos();
    trySplit(
        cell,
        isWriteSplitDue ? SplitCause.SIZE : SplitCause.QUERY_LOAD,
        CopyPriority.BACKGROUND,
        view,
        _ -> cell.loadSplitBackoff.reset(model.nowNanos + settleNanos),
        () ->
            cell.loadSplitBackoff.recordFailure(
                model.nowNanos, 2 * cooldownNanos, 16 * cooldownNanos),
        reason);
  }

  /** Returns whether average nodes, as the voters of a new cell, would stay below the trigger. */
  private boolean canAbsorbHalfOfDemand(GroupModel cell) {
    double spareUtilization = loadModel.getThresholds().trigger() - loadModel.getMeanUtilization();

    return loadModel.getDemandCores(cell) / 2
        <= Math.max(spareUtilization, 0.1) * cell.members.sumVoterCapacities();
  }

  /** Returns the new cell's nodes, its leader first, or an empty list if some are out of budget. */
  private List<NodeModel> selectNodes(GroupModel donor, Predicate<NodeModel> hasBudget) {
    List<ReplicaModel> voters = new ArrayList<>();
    // A node that is down counts: a cell founded on two voters would not survive one lost disk.
    int nodeCount = model.eligibleNodes.size() + model.downNodeCount;
    while (voters.size() < Math.min(donor.getDesiredVoterCount(), nodeCount)) {
      NodeModel node = selector.selectVoter(donor, voters, _ -> true, hasBudget);
      if (node == null) {
        return List.of();
      }
      voters.add(new ReplicaModel(node));
    }
    return voters.stream()
        .map(voter -> voter.node)
        .sorted(Comparator.comparingInt(node -> node.cellLeaderCount))
        .toList();
  }
}
