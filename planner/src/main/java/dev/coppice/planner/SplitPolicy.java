package dev.coppice.planner;

import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.PlanPosition;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits cells that a bulk import planned, that are too large, or that take too many writes. */
final class SplitPolicy {
  /** After this many failures in a row, a split no longer counts as pending. */
  private static final int MAX_PENDING_FAILURE_COUNT = 3;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CacheTracker caches;
  private final CopyBudget budget;
  private final Allocator allocator;
  private final PlanPositionAssigner positionAssigner;
  private int remainingSelections;

  /** The eligible nodes in the order of a plan, or empty until this round needs them. */
  private List<NodeModel> sortedNodes = List.of();

  /** The conflicts among the voters that the allocator chooses; valid with {@link #sortedNodes}. */
  private int minConflictCount;

  SplitPolicy(
      ClusterModel model,
      OperationTracker tracker,
      CacheTracker caches,
      CopyBudget budget,
      Allocator allocator) {
    this.model = model;
    this.tracker = tracker;
    this.caches = caches;
    this.budget = budget;
    this.allocator = allocator;
    positionAssigner = new PlanPositionAssigner(model);
  }

  void planSplits(ClusterView view) {
    remainingSelections = allocator.getSelectionLimit();
    sortedNodes = List.of();
    List<GroupModel> dueCells =
        model.cells.stream()
            .filter(
                cell -> cell.getPlannedCellCount() > 1 || isOversized(cell) || isWriteBound(cell))
            .filter(cell -> cell.isIdle() && cell.members.hasLiveMajority())
            .sorted(
                Comparator.comparingInt(GroupModel::getPlannedCellCount)
                    .thenComparingLong(cell -> cell.pointCount)
                    .reversed())
            .toList();
    for (GroupModel cell : dueCells) {
      boolean isStarted =
          cell.splitBackoff.isElapsed(model.nowNanos)
              && trySplit(cell, Priority.SPLIT, view, describeSplit(cell));
      if (!isStarted && cell.splitBackoff.getFailureCount() < MAX_PENDING_FAILURE_COUNT) {
        tracker.addWaitingOperation();
      }
    }
  }

  /** Starts a split if the cell, the budget and the labels allow it. Returns whether it did. */
  boolean trySplit(GroupModel cell, Priority priority, ClusterView view, String reason) {
    if (remainingSelections <= 0 || cell.isLeaderBusy() || !tracker.ensureLeader(cell)) {
      return false;
    }
    boolean isPlanned = cell.getPlannedCellCount() > 1;
    if (isPlanned && !positionAssigner.prepareSplit(cell)) {
      return false;
    }
    PlanPosition position =
        isPlanned && cell.planPosition != null
            ? cell.planPosition.getSecondHalf(cell.getPlannedCellCount())
            : null;
    double oldWeight = cell.weight;
    double newWeight = model.computeWeight(cell, model.getRelativeSize(cell) / 2);
    cell.setTarget(cell.target, cell.leader, newWeight);
    // The planned splits of a bulk import precede its points, and copy nearly nothing.
    boolean isFree = isPlanned && model.getRelativeSize(cell) <= 1;
    List<ReplicaModel> selected =
        selectNodes(cell, position, node -> isFree || budget.canReceive(priority, node));
    // The first node leads. A striped voter would have to give that up when queries begin.
    NodeModel striped = position == null ? null : position.findStripedNode(sortedNodes);
    List<NodeModel> nodes =
        selected.stream()
            .map(voter -> voter.node)
            .sorted(
                Comparator.comparing((NodeModel node) -> node.equals(striped))
                    .thenComparingInt(node -> node.cellLeaderCount))
            .toList();
    long cellNumber = nodes.isEmpty() ? 0 : view.allocateLabel();
    long label = cellNumber == 0 ? 0 : Ids.createLabel(Ids.getCollectionId(cell.id), cellNumber);
    if (label == 0) {
      cell.setTarget(cell.target, cell.leader, oldWeight);
      return false;
    }
    GroupModel newCell = model.addGroup(label);
    newCell.isPlanned = isPlanned;
    newCell.planPosition = position;
    List<ReplicaModel> voters = nodes.stream().map(node -> node.getOrCreateReplica(label)).toList();
    newCell.setTarget(new Membership(voters, List.of()), nodes.getFirst(), newWeight);
    newCell
        .target
        .streamMembers()
        .forEach(member -> member.markMember(model.round, model.nowNanos));
    var split =
        new Split(
            cell.id,
            isPlanned ? SplitCause.PLANNED : SplitCause.SIZE,
            label,
            Membership.getNodeIds(voters),
            /* learnerNodeIds= */ new long[0]);
    inheritCaches(cell, newCell);
    PendingHandoff.Listener listener = isSuccess -> recordOutcome(cell, newCell, isSuccess);
    tracker.handOff(
        new PendingHandoff(cell, split, newCell, priority, listener, model.nowNanos),
        EventKind.SPLIT,
        reason);
    return true;
  }

  /** A split that moves next to nothing counts as a failure, and backs off. */
  private void recordOutcome(GroupModel donor, GroupModel newCell, boolean isSuccess) {
    donor.writeLoadTimer.reset();
    if (isSuccess) {
      donor.lastSplitNanos = model.nowNanos;
      donor.peakPointCount = donor.pointCount;
      newCell.provisionedCores = donor.provisionedCores / 2;
    }
    if (isSuccess
        && (newCell.isPlanned
            || model.getRelativeSize(newCell) >= ClusterModel.MIN_CELL_WEIGHT / 4)) {
      donor.splitBackoff.reset(model.nowNanos);
    } else {
      donor.unsplittableTimer.reset();
      donor.splitBackoff.recordFailure(
          model.nowNanos, model.options.retryIntervalNanos() / 8, model.options.cooldownNanos());
    }
  }

  private boolean isOversized(GroupModel cell) {
    // A cell in a rebuild can receive its new points before it has handed off its old ones.
    if (model.getRelativeSize(cell) <= (cell.treeHistory.isAwaitingDrain ? 2 : 1)) {
      return false;
    }
    // A cell that had no predicate is tried again after it has grown by a small cell. Overwrites
    // can make it splittable without growth, so it is also tried once per cooldown.
    long failedPointCount =
        cell.leaderReport == null ? 0 : cell.leaderReport.unsplittablePointCount();
    boolean isUnsplittable =
        cell.pointCount < (1 + ClusterModel.SMALL_CELL_SIZE) * failedPointCount;
    return cell.unsplittableTimer.update(
            isUnsplittable, model.nowNanos, model.options.cooldownNanos())
        || !isUnsplittable;
  }

  private boolean isWriteBound(GroupModel cell) {
    return cell.writeLoadTimer.update(
        model.settings.isBalancerEnabled()
            && cell.leaderWriteCores >= ClusterModel.MAX_WRITE_CORES
            && model.getRelativeSize(cell) >= ClusterModel.SMALL_CELL_SIZE
            && !model.isBeingImported(cell),
        model.nowNanos,
        model.options.settleTimeNanos());
  }

  private String describeSplit(GroupModel cell) {
    if (cell.getPlannedCellCount() > 1) {
      return "A bulk import or a rebuild planned "
          + cell.getPlannedCellCount()
          + " cells for this region.";
    }
    return model.getRelativeSize(cell) > 1
        ? "The cell holds "
            + cell.pointCount
            + (cell.size > cell.pointCount
                ? " points, whose payloads count as " + cell.size
                : " points")
            + "; the limit is "
            + model.settings.maxCellSize()
            + "."
        : String.format(
            Locale.ROOT,
            "The cell's %.0f writes/s cost its leader %.2f cores.",
            cell.writeRate,
            cell.leaderWriteCores);
  }

  /**
   * Most queries need both halves, so the new cell gets caches on the donor's nodes: their load
   * stays as it was, and one node can answer a whole query.
   */
  private void inheritCaches(GroupModel donor, GroupModel newCell) {
    boolean isLight = donor.scanCores <= model.loadMargin * donor.members.sumVoterCores();
    if (donor.caches.isEmpty() || (isLight && donor.hasLostDemand())) {
      return;
    }

    Stream.concat(
            donor.caches.stream(),
            donor.hasIdleVoters() ? Stream.of() : donor.members.voters().stream())
        .map(copy -> copy.node)
        .filter(node -> node.isEligible() && !newCell.hasCopyOn(node))
        .forEach(node -> caches.addCache(newCell, node));
  }

  /** Returns the nodes of {@code position}, unless one has failed or others are more diverse. */
  private List<ReplicaModel> selectNodes(
      GroupModel donor, @Nullable PlanPosition position, Predicate<NodeModel> hasBudget) {
    if (position == null || model.eligibleNodes.size() < donor.getDesiredVoterCount()) {
      return selectByScore(donor, hasBudget);
    }
    if (sortedNodes.isEmpty()) {
      sortedNodes = PlanPosition.sortNodes(model.eligibleNodes);
      minConflictCount = sumConflicts(selectByScore(donor, _ -> true));
    }
    List<ReplicaModel> voters =
        IntStream.range(0, donor.getDesiredVoterCount())
            .mapToObj(index -> position.findNode(sortedNodes, index))
            .filter(node -> model.nowNanos >= node.suspectUntilNanos)
            .distinct()
            .map(ReplicaModel::new)
            .toList();
    return voters.size() == donor.getDesiredVoterCount() && sumConflicts(voters) <= minConflictCount
        ? voters
        : selectByScore(donor, hasBudget);
  }

  private static int sumConflicts(List<ReplicaModel> voters) {
    return voters.stream().mapToInt(voter -> Allocator.countConflicts(voters, voter.node)).sum();
  }

  /** Returns an empty list if some of the best nodes are out of budget. */
  private List<ReplicaModel> selectByScore(GroupModel donor, Predicate<NodeModel> hasBudget) {
    remainingSelections--;
    allocator.prepareAffinities(donor, /* isSplit= */ true);
    List<ReplicaModel> voters = new ArrayList<>();
    int voterCount = countFoundingVoters(donor);
    while (voters.size() < voterCount) {
      NodeModel node = allocator.selectVoter(donor, voters, _ -> true, hasBudget);
      if (node == null) {
        return List.of();
      }
      voters.add(new ReplicaModel(node));
    }
    return voters;
  }

  /**
   * A split waits for a node that is down, because its points would otherwise lose their third
   * copy. The planned split of an empty cell moves none, and later writes reach only the same two
   * disks in the donor too.
   */
  private int countFoundingVoters(GroupModel donor) {
    int fullCount = Math.min(donor.getDesiredVoterCount(), model.memberNodeCount);
    return donor.getPlannedCellCount() > 1 && donor.pointCount == 0
        ? Math.clamp(model.eligibleNodes.size(), fullCount / 2 + 1, fullCount)
        : fullCount;
  }
}
