package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every group at its voter count, on live nodes and in distinct zones: repair, drain, and
 * growth of a small cluster. It never changes a group that lacks a live majority.
 */
final class MembershipPolicy {
  /** During a mass failure, repair waits this many times longer than for a single node. */
  private static final int MASS_FAILURE_DELAY_FACTOR = 20;

  /** A node that stops reporting a replica has dropped it, so repair waits this much less. */
  private static final int DROPPED_REPLICA_DELAY_DIVISOR = 8;

  /** Why a member has to leave its group. The text completes a sentence about its node. */
  private enum Defect {
    DOWN("is down"),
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
  private final NodeSelector selector;

  MembershipPolicy(
      ClusterModel model, OperationTracker tracker, CopyBudget budget, NodeSelector selector) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
    this.selector = selector;
  }

  void plan() {
    // The groups that are closest to losing their majority go first, and ID shards before cells.
    List<GroupModel> dueGroups =
        model.groups.stream()
            .filter(
                group -> group.isIdle() && needsChange(group) && group.members.hasLiveMajority())
            .sorted(
                Comparator.<GroupModel>comparingInt(
                        group -> group.servingCount - group.members.voters().size() / 2)
                    .thenComparing(GroupModel::isCell))
            .toList();
    int remainingSelections = selector.getSelectionLimit();
    for (GroupModel group : dueGroups) {
      boolean canStart =
          remainingSelections > 0
              && group.reconfigureBackoff.isElapsed(model.nowNanos)
              && budget.canSend(CopyPriority.REPAIR, group);
      if (canStart) {
        remainingSelections--;
      }
      if (!canStart || !tryChange(group)) {
        tracker.addWaitingOperation();
      }
    }
  }

  /** Returns whether a change is both needed and possible with the nodes that are live. */
  private boolean needsChange(GroupModel group) {
    Membership members = group.members;
    int voterCount = members.voters().size();
    for (int index = 0; index < members.getSize(); index++) {
      Defect defect = findDefect(group, members.getMember(index));
      if (defect != null
          && (index >= voterCount
              || canLeaveUnreplaced(defect, members)
              || hasCandidate(members))) {
        return true;
      }
    }
    int desiredCount = group.getDesiredVoterCount();
    return voterCount > desiredCount
        || (voterCount < desiredCount && hasCandidate(members))
        || lacksZone(group);
  }

  private @Nullable Defect findDefect(GroupModel group, ReplicaModel member) {
    NodeModel node = member.node;
    if (node.state == NodeState.REPLACED) {
      return Defect.REPLACED;
    }
    if (node.state == NodeState.DRAINING) {
      return Defect.DRAINING;
    }
    long delayNanos = model.options.repairDelayNanos();
    if (!node.isLive) {
      int factor = model.isMassFailure() ? MASS_FAILURE_DELAY_FACTOR : 1;
      return model.nowNanos - node.lastLiveNanos > factor * delayNanos ? Defect.DOWN : null;
    }
    if (member.isServing() || !node.hasCompleteReport) {
      return null;
    }
    long absenceNanos = member.hasServed ? delayNanos / DROPPED_REPLICA_DELAY_DIVISOR : delayNanos;
    long limitNanos = member.report == null ? absenceNanos : model.getCopyTimeoutNanos(group);
    long sinceNanos = Math.max(member.lastHealthyNanos, node.reportingSinceNanos);
    return node.lastReportNanos - sinceNanos > limitNanos ? Defect.BROKEN : null;
  }

  /**
   * Returns whether a voter is removed even if no node can take over. One that is down stays, since
   * it may return. A broken one goes, so that its node can rejoin as a new member.
   */
  private boolean canLeaveUnreplaced(Defect defect, Membership members) {
    return switch (defect) {
      case DOWN -> false;
      case DRAINING ->
          model.downNodeCount == 0
              && members.voters().stream()
                  .anyMatch(voter -> voter.node.isEligible() && voter.isServing());
      case REPLACED, BROKEN -> true;
    };
  }

  private boolean hasCandidate(Membership members) {
    return model.eligibleNodes.stream()
        .anyMatch(node -> !Membership.includesNode(members.voters(), node));
  }

  private boolean lacksZone(GroupModel group) {
    List<ReplicaModel> voters = group.members.voters();
    return model.eligibleZoneCount > 1
        && group.isReadyAndHealthy()
        && countZones(voters) < Math.min(voters.size(), model.eligibleZoneCount);
  }

  private static int countZones(List<ReplicaModel> voters) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      if (NodeSelector.countInZone(voters.subList(0, index), voters.get(index).node) == 0) {
        count++;
      }
    }
    return count;
  }

  /** Returns false if the change has to wait for copy budget or for a majority of live nodes. */
  private boolean tryChange(GroupModel group) {
    Membership members = group.members;
    int desiredCount = group.getDesiredVoterCount();
    List<ReplicaModel> defective =
        members.streamMembers().filter(member -> findDefect(group, member) != null).toList();
    Membership target = members;
    for (ReplicaModel member : defective) {
      target = target.remove(member);
    }
    if (defective.isEmpty() && members.voters().size() == desiredCount) {
      target = target.remove(findLeastUsefulVoter(target)); // The voters share a zone.
    }
    while (target.voters().size() > desiredCount) {
      target = target.remove(findLeastUsefulVoter(target));
    }
    Predicate<NodeModel> isCandidate =
        node ->
            !Membership.includesNode(members.voters(), node)
                && !Membership.includesNode(defective, node);
    while (target.voters().size() < desiredCount
        && selector.selectVoter(group, target.voters(), isCandidate, _ -> true) != null) {
      NodeModel node =
          selector.selectVoter(
              group,
              target.voters(),
              isCandidate,
              budget.createReceiverFilter(CopyPriority.REPAIR));
      if (node == null) {
        return false;
      }
      target = target.addVoter(node.getOrCreateReplica(group.id));
    }
    for (ReplicaModel voter : members.voters()) {
      Defect defect = findDefect(group, voter);
      if (target.voters().size() < desiredCount
          && !target.includes(voter.node)
          && (defect == null || !canLeaveUnreplaced(defect, members))) {
        target = target.addVoter(voter);
      }
    }
    if (!target.hasLiveMajority() || target.hasSameMembers(members)) {
      return false;
    }
    Defect firstDefect = defective.isEmpty() ? null : findDefect(group, defective.getFirst());
    String cause =
        firstDefect == null
            ? ""
            : "%s %s. ".formatted(defective.getFirst().node.address, firstDefect.description);
    String reason =
        String.format(
            Locale.ROOT,
            "%sThe group goes from %d voters in %d zones to %d in %d.",
            cause,
            members.voters().size(),
            countZones(members.voters()),
            target.voters().size(),
            countZones(target.voters()));
    EventKind kind =
        firstDefect == null || firstDefect == Defect.DRAINING ? EventKind.MOVE : EventKind.REPAIR;
    tracker.reconfigure(group, target, null, kind, CopyPriority.REPAIR, reason);
    return true;
  }

  /**
   * Prefers a voter that is not serving, then one in the most crowded zone, then the fullest node.
   */
  private static ReplicaModel findLeastUsefulVoter(Membership members) {
    return Collections.max(
        members.voters(),
        Comparator.<ReplicaModel, Boolean>comparing(voter -> !voter.isServing())
            .thenComparingInt(voter -> NodeSelector.countInZone(members.voters(), voter.node))
            .thenComparingDouble(voter -> voter.node.cellWeight + voter.node.shardCount));
  }
}
