package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Locale;

/** Evens out the number of cells, and separately of ID shards, that each node leads. */
final class LeaderPolicy {
  /** A transfer needs the two counts to differ by 2, and by this share of the larger one. */
  private static final double MIN_RELATIVE_DIFFERENCE = 0.25;

  /** A transfer delays the group's writes briefly, so few start together. */
  private static final int MAX_TRANSFERS_PER_ROUND = 8;

  private final ClusterModel model;
  private final OperationTracker tracker;

  LeaderPolicy(ClusterModel model, OperationTracker tracker) {
    this.model = model;
    this.tracker = tracker;
  }

  void plan() {
    int transferCount = 0;
    for (GroupModel group : model.groups) {
      if (transferCount < MAX_TRANSFERS_PER_ROUND && isTransferable(group) && tryTransfer(group)) {
        transferCount++;
      }
    }
  }

  private boolean isTransferable(GroupModel group) {
    return group.id != Ids.DIRECTORY
        && group.isReadyAndHealthy()
        && group.members.learners().isEmpty()
        && group.reconfigureBackoff.isElapsed(model.nowNanos);
  }

  private boolean mayLead(NodeModel node, GroupModel group) {
    boolean wouldUndo =
        node.id == group.previousLeaderNodeId
            && model.nowNanos - group.lastLeaderTransferNanos < model.options.cooldownNanos();
    return node.isEligible() && model.nowNanos >= node.suspectUntilNanos && !wouldUndo;
  }

  private boolean tryTransfer(GroupModel group) {
    NodeModel leader = group.leader;
    if (leader == null) {
      return false;
    }
    NodeModel best = leader;
    for (ReplicaModel voter : group.members.voters()) {
      NodeModel node = voter.node;
      if (node.getLeaderCount(group) < best.getLeaderCount(group) && mayLead(node, group)) {
        best = node;
      }
    }
    int leaderCount = leader.getLeaderCount(group);
    if (leaderCount - best.getLeaderCount(group)
        < Math.max(2, MIN_RELATIVE_DIFFERENCE * leaderCount)) {
      return false;
    }
    group.previousLeaderNodeId = leader.id;
    group.lastLeaderTransferNanos = model.nowNanos;
    String reason =
        String.format(
            Locale.ROOT,
            "%s leads %d %s and %s leads %d.",
            leader.address,
            leaderCount,
            group.isCell() ? "cells" : "ID shards",
            best.address,
            best.getLeaderCount(group));
    tracker.reconfigure(
        group, group.members, best, EventKind.TRANSFER_LEADER, CopyPriority.BACKGROUND, reason);
    return true;
  }
}
