package dev.coppice.planner.model;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.List;

/**
 * A {@code Reconfigure} in flight. It is idempotent, and is repeated until the group matches it.
 */
public final class PendingReconfiguration extends PendingOperation {
  public final Reconfigure message;
  public final EventKind kind;
  public long lastSendNanos;

  /** The members that the operation adds. */
  public final List<ReplicaModel> addedMembers;

  /** The voters that the operation replaces because their nodes are down or stalled. */
  private final List<ReplicaModel> downVoters;

  public PendingReconfiguration(
      GroupModel group, Reconfigure message, EventKind kind, Priority priority, long nowNanos) {
    super(group, priority, nowNanos);
    this.message = message;
    this.kind = kind;
    lastSendNanos = nowNanos;
    downVoters =
        group.members.voters().stream()
            .filter(voter -> !voter.node.isWritable() && !group.target.includes(voter.node))
            .toList();
    addedMembers =
        group
            .target
            .streamMembers()
            .filter(
                member ->
                    !group.members.includes(member.node)
                        || (member.node.isLive && !member.isServing()))
            .toList();
  }

  public boolean isComplete() {
    return group.members.hasSameMembers(group.target)
        && addedMembers.stream().allMatch(ReplicaModel::isServing)
        && (message.leaderNodeId() == 0
            || (group.leader != null && group.leader.id == message.leaderNodeId()));
  }

  /** Returns whether a repair would leave too few voters, although all of them serve again. */
  public boolean wouldRemoveRecoveredVoter() {
    List<ReplicaModel> voters = group.members.voters();
    return group.target.voters().size() < Math.min(voters.size(), group.getDesiredVoterCount())
        && voters.stream().allMatch(voter -> voter.isHealthy() && voter.node.state == NodeState.UP);
  }

  /** Returns whether the replaced voters have returned before any copy has finished. */
  public boolean isRepairObsolete() {
    return !downVoters.isEmpty()
        && !addedMembers.isEmpty()
        && group.members.voters().containsAll(downVoters)
        && group.members.voters().stream()
            .allMatch(voter -> voter.isHealthy() && voter.node.state == NodeState.UP)
        && addedMembers.stream().noneMatch(ReplicaModel::isServing);
  }

  /** Returns when the operation started, or when a new member last received data. */
  public long getLastProgressNanos() {
    return addedMembers.stream()
        .filter(member -> !member.isServing())
        .mapToLong(member -> member.lastHealthyNanos)
        .reduce(startNanos, Math::max);
  }

  /** Returns the current members without the learners whose copy has not finished. */
  public Membership computeRollback() {
    Membership members = group.members;
    return new Membership(
        members.voters(),
        members.learners().stream()
            .filter(learner -> learner.isServing() || !addedMembers.contains(learner))
            .toList());
  }

  @Override
  public void release() {
    group.reconfiguration = null;
    group.setTarget(group.members, group.leader, group.weight);
  }

  @Override
  public void chargeCopies(CopyBudget budget) {
    addedMembers.stream()
        .filter(member -> !member.isServing())
        .forEach(member -> budget.chargeCopy(priority, group, member.node));
  }
}
