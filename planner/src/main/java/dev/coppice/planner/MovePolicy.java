package dev.coppice.planner;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Moves a voter, or a leadership, where that raises the score by {@link Allocator#MIN_GAIN}. Load
 * only caps a destination: caches follow it faster than moves could. No voter returns within the
 * cooldown to a node that it left.
 */
final class MovePolicy {
  /** A move of one voter. {@code storageGain} is the part of {@code gain} that balance gives. */
  private record Move(
      GroupModel group,
      ReplicaModel source,
      NodeModel destination,
      double gain,
      double storageGain) {}

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final Allocator allocator;
  private int nextGroupIndex;
  private long nextLocalitySearchNanos;

  MovePolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget, Allocator allocator) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
    this.allocator = allocator;
  }

  /** Examines the groups in rotation, and starts the best of the moves that it finds. */
  void planMoves() {
    if (!tracker.isSettled()) {
      tracker.addWaitingOperation();
    }
    if (!budget.canStartOptionalCopy()) {
      return;
    }
    boolean seeksLocality =
        model.settings.isBalancerEnabled()
            && budget.canOptimize()
            && model.nowNanos >= nextLocalitySearchNanos;
    NodeModel fewestCells =
        Collections.min(model.eligibleNodes, Comparator.comparingDouble(node -> node.cellWeight));
    NodeModel fewestShards =
        Collections.min(model.eligibleNodes, Comparator.comparingInt(node -> node.shardCount));
    List<Move> moves = new ArrayList<>();
    int remainingSelections = allocator.getSelectionLimit();
    for (int count = 0; count < model.groups.size() && remainingSelections > 0; count++) {
      nextGroupIndex = (nextGroupIndex + 1) % model.groups.size();
      GroupModel group = model.groups.get(nextGroupIndex);
      if (isMovable(group)
          && ((seeksLocality && !group.coVisits.getShares().isEmpty())
              || isUnbalanced(group, group.isCell() ? fewestCells : fewestShards))) {
        remainingSelections--;
        findBestMove(group).ifPresent(moves::add);
      }
    }
    if (seeksLocality && moves.isEmpty()) {
      nextLocalitySearchNanos = model.nowNanos + model.options.retryIntervalNanos();
    }
    // Balance comes first, and then the locality that saves the most messages.
    moves.sort(
        Comparator.<Move>comparingDouble(move -> -Math.max(Allocator.MIN_GAIN, move.storageGain()))
            .thenComparingDouble(move -> -move.gain() * move.group().steadyCores));
    for (Move move : moves) {
      if (budget.canStartOptionalCopy()
          && (move.storageGain() >= Allocator.MIN_GAIN || budget.canOptimize())) {
        findBestMove(move.group()).ifPresent(this::startMove); // Earlier moves change the scores.
      }
    }
  }

  /**
   * Evens out the number of cells, and separately of ID shards, that each node leads. A striped
   * voter does not lead: followers probe the leader, and each would have to probe many nodes.
   */
  void planLeaderTransfers(ClusterView view) {
    if (model.isImporting) {
      return; // Saturated nodes lose elections, which would undo the transfers.
    }
    // A transfer delays the group's writes briefly, so a node takes part in one per round.
    Set<NodeModel> involvedNodes = new HashSet<>();
    for (GroupModel group : model.groups) {
      NodeModel leader = group.leader;
      if (leader == null || !isChangeable(group) || involvedNodes.contains(leader)) {
        continue;
      }
      // Only queries and the plan of an import show which voters belong in blocks.
      long stripedNodeId =
          group.steadyCores > 0 || group.isPlanned ? view.findStripedNodeId(group.id) : 0;
      // Only queries cause probes.
      boolean isStriped = leader.id == stripedNodeId && group.steadyCores > 0;
      NodeModel best = leader;
      for (ReplicaModel voter : group.members.voters()) {
        if ((best.id == stripedNodeId
                || voter.node.getLeaderCount(group) < best.getLeaderCount(group))
            && voter.node.id != stripedNodeId
            && isDestination(voter.node)
            && !involvedNodes.contains(voter.node)) {
          best = voter.node;
        }
      }
      double mean = group.isCell() ? model.meanCellLeaderCount : model.meanShardLeaderCount;
      double gain =
          Allocator.computePressure(leader.getLeaderCount(group) - 0.5, mean)
              - Allocator.computePressure(best.getLeaderCount(group) + 0.5, mean);
      if (best.id != leader.id && (isStriped || gain >= Allocator.MIN_GAIN)) {
        involvedNodes.addAll(List.of(leader, best));
        String reason =
            isStriped
                ? leader.address + " has the striped voter."
                : describeTransfer(group, leader, best);
        tracker.orderReconfiguration(
            group, group.members, best, EventKind.TRANSFER_LEADER, Priority.OPTIONAL, reason);
      }
    }
  }

  /**
   * A cell with caches stays as it is, so that it can react to its load at any time. During an
   * import, the sizes are not final, and a new leader would repeat work.
   */
  private boolean isChangeable(GroupModel group) {
    return group.id != Ids.DIRECTORY
        && group.isReadyAndHealthy()
        && group.caches.isEmpty()
        && !group.hasRunningImport
        && group.reconfigureBackoff.isElapsed(model.nowNanos);
  }

  /** Splits and merges change the nodes' storage by themselves, and hotspots need the CPU. */
  private boolean isMovable(GroupModel group) {
    return isChangeable(group) && (!group.isCell() || tracker.isSettled());
  }

  private boolean isDestination(NodeModel node) {
    return node.isEligible() && model.nowNanos >= node.suspectUntilNanos;
  }

  private boolean isUnbalanced(GroupModel group, NodeModel emptiestNode) {
    for (ReplicaModel voter : group.members.voters()) {
      if (computeStorageGain(group, voter.node, emptiestNode) >= Allocator.MIN_GAIN) {
        return true;
      }
    }
    return false;
  }

  private double computeStorageGain(GroupModel group, NodeModel source, NodeModel destination) {
    return (source.isDedicatedToDirectory
            ? Integer.MAX_VALUE
            : allocator.computeStoragePressure(group, source, true))
        - allocator.computeStoragePressure(group, destination, false);
  }

  private Optional<Move> findBestMove(GroupModel group) {
    allocator.prepareAffinities(group, /* isSplit= */ false);
    Move best = null;
    for (ReplicaModel source : group.members.voters()) {
      List<ReplicaModel> others = Membership.removeReplica(group.members.voters(), source);
      int maxConflictCount = Allocator.countConflicts(others, source.node);
      NodeModel destination =
          allocator.selectVoter(
              group,
              others,
              node ->
                  node.id != source.node.id
                      && isDestination(node)
                      && !group.departureNanosByNodeId.containsKey(node.id),
              node -> budget.canReceive(Priority.OPTIONAL, node));
      if (destination == null || Allocator.countConflicts(others, destination) > maxConflictCount) {
        continue;
      }
      double storageGain = computeStorageGain(group, source.node, destination);
      double gain =
          storageGain
              + allocator.computeScore(group, destination)
              + allocator.computeStoragePressure(group, destination, false)
              - allocator.getAffinity(source.node)
              + allocator.computeStripeCost(others, source.node)
              - allocator.computeStripeCost(others, destination);
      if (gain >= (best == null ? Allocator.MIN_GAIN : best.gain())) {
        best = new Move(group, source, destination, gain, storageGain);
      }
    }
    return Optional.ofNullable(best);
  }

  private void startMove(Move move) {
    GroupModel group = move.group();
    if (move.storageGain() < Allocator.MIN_GAIN) {
      if (!model.settings.isBalancerEnabled() || !budget.canOptimize()) {
        return;
      }
      budget.chargeOptimization();
    }
    tracker.orderReconfiguration(
        group,
        group
            .members
            .remove(move.source())
            .addVoter(move.destination().getOrCreateReplica(group.id)),
        null,
        EventKind.MOVE,
        Priority.OPTIONAL,
        describeMove(move));
  }

  private String describeMove(Move move) {
    NodeModel source = move.source().node;
    NodeModel destination = move.destination();
    if (source.isDedicatedToDirectory) {
      return "%s is dedicated to the directory; %s takes over."
          .formatted(source.address, destination.address);
    }
    if (move.storageGain() < Allocator.MIN_GAIN) {
      return String.format(
          Locale.ROOT,
          "%sThe cell's affinity is %.2f for %s and %.2f for %s.",
          allocator.getAffinity(destination) < allocator.getAffinity(source)
              ? "One voter is striped, to spread hotspots. "
              : "",
          allocator.getAffinity(source),
          source.address,
          allocator.getAffinity(destination),
          destination.address);
    }
    boolean isCell = move.group().isCell();
    ToDoubleFunction<NodeModel> getAmount =
        node -> isCell ? node.cellWeight * model.settings.maxCellSize() : node.shardCount;
    return String.format(
        Locale.ROOT,
        "%s holds %.0f %s and %s holds %.0f.",
        source.address,
        getAmount.applyAsDouble(source),
        isCell ? "points" : "ID shards",
        destination.address,
        getAmount.applyAsDouble(destination));
  }

  private static String describeTransfer(GroupModel group, NodeModel leader, NodeModel successor) {
    return String.format(
        Locale.ROOT,
        "%s leads %d %s and %s leads %d.",
        leader.address,
        leader.getLeaderCount(group),
        group.isCell() ? "cells" : "ID shards",
        successor.address,
        successor.getLeaderCount(group));
  }
}
