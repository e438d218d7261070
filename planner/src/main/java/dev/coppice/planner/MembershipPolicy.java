package dev.coppice.planner;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every group at its voter count, on live nodes and in distinct zones and machines: repair,
 * drain, and growth of a small cluster. A change replaces the group's pending one and runs beside
 * its handoff. A group that lacks a live majority is never changed.
 */
final class MembershipPolicy {
  /** Why a member has to leave its group. The text completes a sentence about its node. */
  private enum Defect {
    DOWN("is down"),
    STALLED("has a stalled disk"),
    REPLACED("was replaced"),
    DRAINING("is draining"),
    BROKEN("has no working replica");

    final String description;

    Defect(String description) {
      this.description = description;
    }
  }

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final Allocator allocator;

  MembershipPolicy(
      ClusterModel model, OperationTracker tracker, CopyBudget budget, Allocator allocator) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
    this.allocator = allocator;
  }

  void planRepairs() {
    // The groups that are closest to losing their majority go first, and ID shards before cells.
    List<GroupModel> dueGroups =
        model.groups.stream()
            .filter(
                group ->
                    group.lastPlacedRound == model.round
                        && (group.isRepairing() ? hasLostAnotherVoter(group) : needsChange(group))
                        && group.members.hasLiveMajority())
            .sorted(
                Comparator.comparing((GroupModel group) -> !group.members.hasWritableMajority())
                    .thenComparingInt(
                        group -> group.servingCount - group.members.voters().size() / 2)
                    .thenComparing(GroupModel::isCell))
            .toList();
    int remainingSelections = allocator.getSelectionLimit();
    boolean isWritableGroupWaiting = false;
    for (GroupModel group : dueGroups) {
      // A stalled majority may never commit the change, which holds copy budget until it times out.
      boolean isWritable = group.members.hasWritableMajority();
      boolean canStart =
          (isWritable || !isWritableGroupWaiting)
              && remainingSelections > 0
              && group.repairBackoff.isElapsed(model.nowNanos);
      if (canStart) {
        remainingSelections--;
      }
      if (!canStart || !tryChange(group)) {
        tracker.addWaitingOperation();
        isWritableGroupWaiting |= isWritable;
      }
    }
  }

  /**
   * Removes the learners that no operation needs: those of a lost move, or of a hot cell in 0.6.0.
   */
  void planLearnerRemovals() {
    for (GroupModel group : model.groups) {
      Membership members = group.members;
      if (group.learnerTimer.update(
              !members.learners().isEmpty() && group.isReady(),
              model.nowNanos,
              model.options.settleTimeNanos() / 4)
          && group.reconfigureBackoff.isElapsed(model.nowNanos)) {
        tracker.orderReconfiguration(
            group,
            new Membership(members.voters(), List.of()),
            null,
            EventKind.DROP_READ_REPLICA,
            Priority.OPTIONAL,
            "No operation needs the group's %d learners.".formatted(members.learners().size()));
      }
    }
  }

  /** A second loss does not wait for the copy of the first, which can take minutes. */
  private boolean hasLostAnotherVoter(GroupModel group) {
    return group.target.voters().stream()
            .anyMatch(voter -> !voter.node.isWritable() && findDefect(voter) != null)
        && model.eligibleNodes.stream()
            .anyMatch(node -> !group.members.includes(node) && !group.target.includes(node));
  }

  /** Returns whether a change is both needed and possible with the nodes that are live. */
  private boolean needsChange(GroupModel group) {
    Membership members = group.members;
    int voterCount = members.voters().size();
    for (int index = 0; index < members.getSize(); index++) {
      Defect defect = findDefect(members.getMember(index));
      if (defect != null
          && !(index >= voterCount && group.reconfiguration != null)
          && (index >= voterCount
              || canLeaveUnreplaced(defect, members.getMember(index), members)
              || hasCandidate(members))) {
        return true;
      }
    }
    int desiredCount = group.getDesiredVoterCount();
    return (voterCount > desiredCount && group.reconfiguration == null)
        || (voterCount < desiredCount && hasCandidate(members))
        || lacksDiversity(group);
  }

  private @Nullable Defect findDefect(ReplicaModel member) {
    NodeModel node = member.node;
    if (node.state == NodeState.REPLACED) {
      return Defect.REPLACED;
    }
    if (node.state == NodeState.DRAINING) {
      return Defect.DRAINING;
    }
    long delayNanos = model.options.repairDelayNanos();
    if (!node.isWritable()) {
      // After a mass failure most nodes return, and copying all their data would not help.
      long limitNanos =
          model.isMassFailure() ? Math.max(delayNanos, model.options.cooldownNanos()) : delayNanos;
      Defect defect = node.isLive ? Defect.STALLED : Defect.DOWN;
      return model.nowNanos - node.lastLiveNanos > limitNanos ? defect : null;
    }
    if (member.isServing() || !node.hasCompleteReport) {
      return null;
    }
    // A node that stops reporting a replica has dropped it.
    long absenceNanos = member.hasServed ? 2 * model.options.retryIntervalNanos() : delayNanos;
    long limitNanos = member.report == null ? absenceNanos : model.options.operationTimeoutNanos();
    long sinceNanos = Math.max(member.lastHealthyNanos, node.reportingSinceNanos);
    return node.lastReportNanos - sinceNanos > limitNanos ? Defect.BROKEN : null;
  }

  /**
   * Returns whether a voter is removed even if no node can take over. One that is down or stalled
   * stays, since it may return. So does one that exists but is not serving: a slow or cut link may
   * be the cause. One that its node lacks goes if the others serve, so that the node can rejoin.
   * One that is draining goes if three that are not draining or stopping serve.
   */
  private boolean canLeaveUnreplaced(Defect defect, ReplicaModel member, Membership members) {
    return switch (defect) {
      case DOWN, STALLED -> false;
      case DRAINING ->
          members.voters().stream()
                  .filter(
                      voter ->
                          voter.node.state == NodeState.UP
                              && !voter.node.isStopping
                              && voter.isHealthy())
                  .count()
              >= CELL_VOTER_COUNT;
      case BROKEN ->
          member.report == null
              && members.voters().stream()
                  .allMatch(voter -> voter.equals(member) || voter.isHealthy());
      case REPLACED -> true;
    };
  }

  private boolean hasCandidate(Membership members) {
    return model.eligibleNodes.stream()
        .anyMatch(node -> !Membership.includesNode(members.voters(), node));
  }

  /** Returns whether a voter could move to a zone or machine that fewer of the others share. */
  private boolean lacksDiversity(GroupModel group) {
    List<ReplicaModel> voters = group.members.voters();
    if (!group.isReadyAndHealthy()
        || (isSpreadEvenly(voters, node -> node.zoneIndex, model.eligibleZoneCount)
            && isSpreadEvenly(voters, node -> node.machineIndex, model.eligibleMachineCount))) {
      return false;
    }
    ReplicaModel crowded = findLeastUsefulVoter(group.members);
    List<ReplicaModel> others = Membership.removeReplica(voters, crowded);
    int conflictCount = Allocator.countConflicts(others, crowded.node);
    return model.eligibleNodes.stream()
        .anyMatch(
            node ->
                !Membership.includesNode(voters, node)
                    && Allocator.countConflicts(others, node) < conflictCount);
  }

  private static boolean isSpreadEvenly(
      List<ReplicaModel> voters, ToIntFunction<NodeModel> getDomain, int domainCount) {
    int maxCount = Math.ceilDiv(voters.size(), Math.max(1, domainCount));
    for (int first = 0; first + maxCount < voters.size(); first++) {
      int domain = getDomain.applyAsInt(voters.get(first).node);
      int count = 0;
      for (int index = first; index < voters.size(); index++) {
        count += getDomain.applyAsInt(voters.get(index).node) == domain ? 1 : 0;
      }
      if (count > maxCount) {
        return false;
      }
    }
    return true;
  }

  private static String describeVoters(List<ReplicaModel> voters) {
    return String.format(
        Locale.ROOT,
        "%d voters on %d machines in %d zones",
        voters.size(),
        voters.stream().mapToInt(voter -> voter.node.machineIndex).distinct().count(),
        voters.stream().mapToInt(voter -> voter.node.zoneIndex).distinct().count());
  }

  /** Returns false if the change has to wait for copy budget or for a majority of live nodes. */
  private boolean tryChange(GroupModel group) {
    Membership members = group.isRepairing() ? group.target : group.members;
    int desiredCount = group.getDesiredVoterCount();
    List<ReplicaModel> defective =
        members.streamMembers().filter(member -> findDefect(member) != null).toList();
    Membership target = members;
    for (ReplicaModel member : defective) {
      target = target.remove(member);
    }
    if (defective.isEmpty() && members.voters().size() == desiredCount) {
      target = target.remove(findLeastUsefulVoter(target)); // The voters lack diversity.
    }
    while (target.voters().size() > desiredCount) {
      target = target.remove(findLeastUsefulVoter(target));
    }
    allocator.prepareAffinities(group, /* isSplit= */ false);
    Predicate<NodeModel> isCandidate =
        node ->
            !Membership.includesNode(group.members.voters(), node)
                && !Membership.includesNode(defective, node);
    while (target.voters().size() < desiredCount
        && allocator.selectVoter(group, target.voters(), isCandidate, _ -> true) != null) {
      NodeModel node =
          allocator.selectVoter(
              group,
              target.voters(),
              isCandidate,
              candidate -> budget.canReceive(Priority.REPAIR, candidate));
      if (node == null) {
        return false;
      }
      target = target.addVoter(node.getOrCreateReplica(group.id));
    }
    for (ReplicaModel voter : members.voters()) {
      Defect defect = findDefect(voter);
      if (target.voters().size() < desiredCount
          && !target.includes(voter.node)
          && (defect == null || !canLeaveUnreplaced(defect, voter, members))) {
        target = target.addVoter(voter);
      }
    }
    if (!target.hasLiveMajority() || target.hasSameMembers(members)) {
      return false;
    }
    Defect firstDefect = defective.isEmpty() ? null : findDefect(defective.getFirst());
    String cause =
        firstDefect == null
            ? ""
            : "%s %s. ".formatted(defective.getFirst().node.address, firstDefect.description);
    String reason =
        "%sThe group goes from %s to %s."
            .formatted(cause, describeVoters(members.voters()), describeVoters(target.voters()));
    EventKind kind =
        firstDefect == null || firstDefect == Defect.DRAINING ? EventKind.MOVE : EventKind.REPAIR;
    tracker.orderReconfiguration(group, target, null, kind, Priority.REPAIR, reason);
    return true;
  }

  /**
   * Prefers a voter that is not serving, then one in the most crowded zone or machine, then the
   * fullest node.
   */
  private static ReplicaModel findLeastUsefulVoter(Membership members) {
    return Collections.max(
        members.voters(),
        Comparator.<ReplicaModel, Boolean>comparing(voter -> !voter.isHealthy())
            .thenComparingInt(voter -> Allocator.countConflicts(members.voters(), voter.node))
            .thenComparingDouble(voter -> voter.node.cellWeight + voter.node.shardCount));
  }
}
