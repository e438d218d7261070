package dev.coppice.planner;

import dev.coppice.geometry.partition.MergePartners;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.Priority;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Merges small cells with little load into a neighbor. */
final class MergePolicy {
  /** The largest relative size that a merge may produce. */
  private static final double MAX_MERGED_SIZE = 0.7;

  /**
   * Finding the neighbors of a cell reads the whole tree, so the searches per round are limited.
   */
  private static final int MAX_TREE_NODES_READ_PER_ROUND = 40_000;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;

  MergePolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  void planMerges(ClusterView view) {
    List<GroupModel> donors = new ArrayList<>();
    for (GroupModel cell : model.cells) {
      boolean isSmallAndCold =
          model.getRelativeSize(cell) < ClusterModel.SMALL_CELL_SIZE
              && cell.caches.isEmpty()
              && !cell.treeHistory.isInRebuild;
      if (cell.mergeTimer.update(isSmallAndCold, model.nowNanos, model.options.settleTimeNanos())
          && !model.isRecentlySplit(cell)
          && cell.mergeBackoff.isElapsed(model.nowNanos)) {
        donors.add(cell);
      }
    }
    donors.sort(Comparator.comparingLong(cell -> cell.pointCount));
    int readNodeCount = 0;
    for (GroupModel donor : donors) {
      RoutingTree tree = view.getTree(Ids.getCollectionId(donor.id));
      if ((readNodeCount == 0
              || readNodeCount + tree.getNodeCount() <= MAX_TREE_NODES_READ_PER_ROUND)
          && donor.isReadyAndHealthy()
          && budget.canStartOptionalCopy()) {
        readNodeCount += tree.getNodeCount();
        planMerge(donor, tree);
      }
    }
  }

  /** Starts a merge of two cells that are ready. The donor's leader must be known. */
  void startMerge(GroupModel donor, GroupModel recipient, String reason) {
    double mergedSize = model.getRelativeSize(donor) + model.getRelativeSize(recipient);
    donor.setTarget(donor.target, null, 0);
    recipient.setTarget(
        recipient.target, recipient.leader, model.computeWeight(recipient, mergedSize));
    PendingHandoff.Listener listener =
        isSuccess -> {
          if (isSuccess) {
            // The recipient's reported size lags behind the retirement of the donor.
            recipient.mergeBackoff.reset(model.nowNanos + model.options.retryIntervalNanos());
          } else {
            donor.mergeBackoff.recordFailure(
                model.nowNanos, model.options.retryIntervalNanos(), model.options.cooldownNanos());
          }
        };
    tracker.handOff(
        new PendingHandoff(
            donor,
            new Merge(donor.id, recipient.id),
            recipient,
            Priority.OPTIONAL,
            listener,
            model.nowNanos),
        EventKind.MERGE,
        reason);
  }

  /** Returns the tree neighbors of {@code cell}, best first. */
  List<GroupModel> findNeighbors(GroupModel cell, RoutingTree tree) {
    List<GroupModel> neighbors = new ArrayList<>();
    for (long label : MergePartners.findNeighbors(tree, cell.id)) {
      GroupModel neighbor = model.findGroup(label);
      if (neighbor != null && neighbor.lastPlacedRound == model.round) {
        neighbors.add(neighbor);
      }
    }
    return neighbors;
  }

  private void planMerge(GroupModel donor, RoutingTree tree) {
    List<GroupModel> partners =
        findNeighbors(donor, tree).stream()
            .filter(neighbor -> isSuitable(donor, neighbor))
            .toList();
    if (partners.isEmpty()) {
      donor.mergeBackoff.recordFailure(
          model.nowNanos, model.options.settleTimeNanos() / 4, model.options.settleTimeNanos());
      return;
    }
    // A busy neighbor is worth waiting for: a more distant one would raise the fan-out permanently.
    GroupModel recipient =
        partners.stream().limit(2).filter(this::canReceive).findFirst().orElse(null);
    if (recipient == null || !tracker.ensureLeader(donor)) {
      donor.mergeBackoff.reset(model.nowNanos + model.options.retryIntervalNanos() / 2);
      return;
    }
    startMerge(
        donor,
        recipient,
        String.format(
            Locale.ROOT,
            "The cell holds %d points and joins cell %d, which holds %d.",
            donor.pointCount,
            recipient.id,
            recipient.pointCount));
  }

  private boolean isSuitable(GroupModel donor, GroupModel recipient) {
    return model.getRelativeSize(donor) + recipient.weight <= MAX_MERGED_SIZE
        && model.canCombine(List.of(donor, recipient), recipient)
        && recipient.members.hasLiveMajority()
        && recipient.getPlannedCellCount() == 1;
  }

  private boolean canReceive(GroupModel recipient) {
    return recipient.isReadyAndHealthy()
        && recipient.members.voters().stream()
            .allMatch(voter -> budget.canReceive(Priority.OPTIONAL, voter.node));
  }
}
