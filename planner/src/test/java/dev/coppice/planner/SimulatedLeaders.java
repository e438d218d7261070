package dev.coppice.planner;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.planner.SimulatedGroup.Replica;
import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Executes operations as group leaders do: one handoff and one membership change at a time, with
 * copies that take time.
 */
final class SimulatedLeaders {
  private static final long MIN_COPY_NANOS = 100_000_000;
  private static final double COPY_NANOS_PER_POINT = 3000;

  private final SimulatedCluster cluster;
  private final Set<SimulatedGroup> busyGroups = new LinkedHashSet<>();
  private long nextTreeNodeId = 1;

  /** The share of splits that are aborted after the new cell has been created. */
  double splitAbortShare;

  double copiedPointCount;

  SimulatedLeaders(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the most cell copies that any node is receiving for membership changes. */
  long findMaxInboundCellCopyCount() {
    return busyGroups.stream()
        .filter(SimulatedGroup::isCell)
        .flatMap(group -> group.replicas.stream())
        .filter(replica -> replica.copyEndNanos > cluster.nowNanos)
        .collect(Collectors.groupingBy(replica -> replica.node.id, Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  void deliver(Decision decision) {
    SimulatedGroup group = cluster.groups.get(decision.operation().groupId());
    SimulatedNode node = cluster.nodes.get(decision.targetNodeId());
    if (group == null || !node.isRunning || !group.hasMajority(cluster.nowNanos)) {
      return;
    }
    if (group.leader == null || !group.leader.isRunning) {
      setLeader(
          group,
          group.replicas.stream()
              .filter(replica -> replica.isVoter && replica.isServing(cluster.nowNanos))
              .findFirst()
              .orElseThrow()
              .node);
    } else if (group.leader == node
        && (group.handoff == null || decision.operation() instanceof Reconfigure)) {
      start(group, decision.operation());
    }
  }

  void advance() {
    for (SimulatedGroup group : List.copyOf(busyGroups)) {
      boolean hasFailed = !group.leader.isRunning || !group.hasMajority(cluster.nowNanos);
      if (group.reconfiguration != null
          && (hasFailed || tryReconfigure(group, group.reconfiguration))) {
        group.reconfiguration = null;
        reportProgress(group);
      }
      if (group.handoff != null && (hasFailed || cluster.nowNanos >= group.handoffEndNanos)) {
        if (!hasFailed) {
          completeHandoff(group);
        }
        group.handoff = null;
        reportProgress(group);
      }
    }
  }

  /** Hands half of the donor's leaves to the recipient, after refining a single leaf. */
  void divideLeaves(SimulatedGroup donor, SimulatedGroup recipient) {
    if (donor.leafIds.size() == 1) {
      TreeNode leaf = cluster.tree.getNode(donor.leafIds.removeFirst());
      long childId = nextTreeNodeId;
      nextTreeNodeId += 2;
      Division division = new Division.NearestCenter(new float[] {0, 1}, 2);
      cluster.tree.merge(
          List.of(
              new TreeNode(leaf.id(), leaf.version() + 1, donor.id, division, childId),
              TreeNode.createLeaf(childId, donor.id),
              TreeNode.createLeaf(childId + 1, donor.id)));
      donor.leafIds.addAll(List.of(childId, childId + 1));
    }
    moveLeaves(donor, recipient, donor.leafIds.size() / 2);
  }

  private void start(SimulatedGroup group, Operation operation) {
    if (operation instanceof Split split) {
      if (group.hasIdenticalPoints) {
        group.unsplittablePointCount = (long) group.pointCount;
        return;
      }
      cluster.addGroup(
          split.newLabel(),
          Arrays.stream(split.voterNodeIds()).mapToObj(cluster.nodes::get).toList());
    }
    if (operation instanceof Reconfigure reconfigure) {
      group.reconfiguration = reconfigure;
    } else {
      group.handoff = operation;
      group.handoffEndNanos = computeCopyEnd(group);
    }
    busyGroups.add(group);
  }

  private boolean tryReconfigure(SimulatedGroup group, Reconfigure order) {
    List<Long> voterIds = Arrays.stream(order.voterNodeIds()).boxed().toList();
    List<Long> memberIds =
        LongStream.concat(
                Arrays.stream(order.voterNodeIds()), Arrays.stream(order.learnerNodeIds()))
            .boxed()
            .toList();
    for (long nodeId : memberIds) {
      SimulatedNode node = cluster.nodes.get(nodeId);
      if (group.findReplica(node) == null) {
        group.addReplica(node, false, node.isStalled ? Long.MAX_VALUE : computeCopyEnd(group));
        copiedPointCount += group.pointCount;
        cluster.publish(group);
      }
    }
    boolean isWaiting =
        group.replicas.stream()
            .anyMatch(
                replica ->
                    memberIds.contains(replica.node.id) && replica.copyEndNanos > cluster.nowNanos);
    if (isWaiting) {
      return false;
    }
    for (Replica replica : List.copyOf(group.replicas)) {
      replica.isVoter = voterIds.contains(replica.node.id);
      if (!memberIds.contains(replica.node.id)) {
        group.removeReplica(replica);
      }
    }
    cluster.publish(group);
    if (order.leaderNodeId() != 0) {
      setLeader(group, cluster.nodes.get(order.leaderNodeId()));
    } else if (!voterIds.contains(group.leader.id)) {
      setLeader(group, cluster.nodes.get(voterIds.getFirst()));
    }
    return true;
  }

  private void completeHandoff(SimulatedGroup donor) {
    if (donor.handoff instanceof Split split && cluster.random.nextDouble() >= splitAbortShare) {
      SimulatedGroup recipient = cluster.groups.get(split.newLabel());
      cluster.publish(recipient);
      divideLeaves(donor, recipient);
      recipient.plannedCellCount = Math.max(1, donor.plannedCellCount / 2);
      donor.plannedCellCount -= donor.plannedCellCount / 2;
      recipient.planIndex =
          donor.planIndex + (split.cause() == SplitCause.PLANNED ? donor.plannedCellCount : 0);
      moveLoad(
          donor,
          recipient,
          split.cause() == SplitCause.PLANNED ? 0.5 : cluster.random.nextDouble(0.35, 0.5));
    } else if (donor.handoff instanceof Split split) {
      cluster.retire(cluster.groups.get(split.newLabel()));
    } else if (donor.handoff instanceof Merge merge
        && cluster.groups.containsKey(merge.recipientLabel())) {
      SimulatedGroup recipient = cluster.groups.get(merge.recipientLabel());
      moveLeaves(donor, recipient, donor.leafIds.size());
      moveLoad(donor, recipient, 1);
      cluster.retire(donor);
    }
  }

  private void moveLeaves(SimulatedGroup donor, SimulatedGroup recipient, int leafCount) {
    for (int index = 0; index < leafCount; index++) {
      long leafId = donor.leafIds.removeLast();
      recipient.leafIds.add(leafId);
      cluster.tree.merge(List.of(cluster.tree.getNode(leafId).withOwner(recipient.id)));
    }
  }

  private static void moveLoad(SimulatedGroup donor, SimulatedGroup recipient, double share) {
    recipient.pointCount += share * donor.pointCount;
    recipient.popularity += share * donor.popularity;
    recipient.hotspotPopularity += share * donor.hotspotPopularity;
    recipient.writeRate += share * donor.writeRate;
    donor.pointCount *= 1 - share;
    donor.popularity *= 1 - share;
    donor.hotspotPopularity *= 1 - share;
    donor.writeRate *= 1 - share;
  }

  long computeCopyEnd(SimulatedGroup group) {
    return cluster.nowNanos
        + MIN_COPY_NANOS
        + (long) (group.pointCount * COPY_NANOS_PER_POINT * cluster.random.nextDouble(0.8, 1.3));
  }

  private static void setLeader(SimulatedGroup group, SimulatedNode node) {
    group.leader = node;
    group.term++;
  }

  private void reportProgress(SimulatedGroup group) {
    if (group.handoff == null && group.reconfiguration == null) {
      busyGroups.remove(group);
    }
    group.leader.nextReportNanos = cluster.nowNanos;
  }
}
