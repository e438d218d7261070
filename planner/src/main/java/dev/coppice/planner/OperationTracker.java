package dev.coppice.planner;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.PendingHandoff;
import dev.coppice.planner.model.PendingOperation;
import dev.coppice.planner.model.PendingReconfiguration;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations and follows them to their end. Operations can be lost, declined or forgotten, so
 * every outcome is read from placements, reports and the tree. A group is locked while an operation
 * involves it, except against a repair.
 */
final class OperationTracker {
  /** A leader that reports nothing for this many retry intervals has declined or lost a handoff. */
  private static final int DECLINE_RETRY_INTERVALS = 2;

  private final ClusterModel model;
  private final PlannerOptions options;
  private final CopyBudget budget;
  private final LeafOwners leafOwners;
  private final Set<PendingOperation> operations = new LinkedHashSet<>();
  private List<Decision> decisions = new ArrayList<>();
  private int waitingCount;
  private long lastUnsettledNanos = ClusterModel.NEVER;

  OperationTracker(ClusterModel model, CopyBudget budget, LeafOwners leafOwners) {
    this.model = model;
    this.options = model.options;
    this.budget = budget;
    this.leafOwners = leafOwners;
  }

  /** Ends, repeats or cancels the operations in flight, and charges the rest to the budget. */
  void startRound(ClusterView view) {
    waitingCount = 0;
    for (PendingOperation operation : List.copyOf(operations)) {
      switch (operation) {
        case PendingReconfiguration reconfiguration -> updateReconfiguration(reconfiguration);
        case PendingHandoff handoff -> updateHandoff(handoff, view);
      }
    }
    budget.clear();
    for (PendingOperation operation : operations) {
      operation.chargeCopies(budget);
      if (operation instanceof PendingHandoff handoff && handoff.recipient != null) {
        lastUnsettledNanos = model.nowNanos;
      }
    }
  }

  /** Returns whether no split, merge or hotspot copy has run lately. */
  boolean isSettled() {
    return model.nowNanos - lastUnsettledNanos
        >= DECLINE_RETRY_INTERVALS * options.retryIntervalNanos();
  }

  List<Decision> takeDecisions() {
    List<Decision> result = decisions;
    decisions = new ArrayList<>();
    return result;
  }

  /** Counts an operation that is due but could not start in this round. */
  void addWaitingOperation() {
    waitingCount++;
  }

  /** Counts a cache that still copies its cell. */
  void addCacheCopy() {
    waitingCount++;
    lastUnsettledNanos = model.nowNanos;
  }

  void addDecision(Decision decision) {
    decisions.add(decision);
  }

  int getPendingCount() {
    return operations.size() + waitingCount;
  }

  /**
   * Returns whether the leader of a group with a live majority is known. If not, sends a {@code
   * Reconfigure} that changes nothing, which makes the group elect one.
   */
  boolean ensureLeader(GroupModel group) {
    if (group.leader == null
        && model.nowNanos - group.lastProbeNanos >= options.retryIntervalNanos()) {
      group.lastProbeNanos = model.nowNanos;
      sendOrder(group, createReconfigure(group, null), null, "No leader is known.");
    }
    return group.leader != null;
  }

  /**
   * Starts a membership change, which replaces the group's pending one.
   *
   * @param newLeader the voter that must lead afterwards, or null for any
   */
  void orderReconfiguration(
      GroupModel group,
      Membership target,
      @Nullable NodeModel newLeader,
      EventKind kind,
      Priority priority,
      String reason) {
    PendingReconfiguration operation =
        startReconfiguration(group, target, newLeader, kind, priority);
    operation.chargeCopies(budget);
    sendOrder(group, operation.message, kind, reason);
  }

  /** Starts a handoff and locks both cells. The donor's leader must be known. */
  void handOff(PendingHandoff handoff, @Nullable EventKind kind, String reason) {
    handoff.group.handoff = handoff;
    if (handoff.recipient != null) {
      handoff.recipient.handoff = handoff;
    }
    operations.add(handoff);
    handoff.chargeCopies(budget);
    sendOrder(handoff.group, handoff.message, kind, reason);
  }

  private PendingReconfiguration startReconfiguration(
      GroupModel group,
      Membership target,
      @Nullable NodeModel newLeader,
      EventKind kind,
      Priority priority) {
    if (group.reconfiguration != null) {
      operations.remove(group.reconfiguration);
    }
    target.streamMembers().forEach(member -> member.markMember(model.round, model.nowNanos));
    group.setTarget(target, newLeader == null ? group.leader : newLeader, group.weight);
    var operation =
        new PendingReconfiguration(
            group, createReconfigure(group, newLeader), kind, priority, model.nowNanos);
    group.reconfiguration = operation;
    operations.add(operation);
    return operation;
  }

  private static Reconfigure createReconfigure(GroupModel group, @Nullable NodeModel newLeader) {
    return new Reconfigure(
        group.id,
        Membership.getNodeIds(group.target.voters()),
        Membership.getNodeIds(group.target.learners()),
        newLeader == null ? 0 : newLeader.id);
  }

  private void updateReconfiguration(PendingReconfiguration operation) {
    GroupModel group = operation.group;
    long timeoutNanos =
        operation.kind == EventKind.TRANSFER_LEADER
            ? options.settleTimeNanos() / 4 + options.retryIntervalNanos()
            : options.operationTimeoutNanos();
    List<ReplicaModel> failedMembers =
        operation.addedMembers.stream().filter(member -> hasFailed(operation, member)).toList();
    if (operation.isComplete() || group.lastPlacedRound < model.round) {
      if (operation.priority == Priority.REPAIR) {
        group.repairBackoff.reset(model.nowNanos);
      }
      group.reconfigureBackoff.reset(model.nowNanos);
      endOperation(operation);
    } else if (operation.isRepairObsolete()) {
      endOperation(operation);
      rollBack(operation, "The voter has returned.");
    } else if (!failedMembers.isEmpty()
        || operation.wouldRemoveRecoveredVoter()
        || model.nowNanos - operation.getLastProgressNanos() > timeoutNanos) {
      cancelOperation(operation);
    } else if (model.nowNanos - operation.lastSendNanos >= options.retryIntervalNanos()
        && group.members.hasLiveMajority()) {
      operation.lastSendNanos = model.nowNanos;
      sendOrder(group, operation.message, null, "The membership change is not complete.");
    }
  }

  /** A live node that has not even created its replica is cut off from the group's leader. */
  private boolean hasFailed(PendingReconfiguration operation, ReplicaModel member) {
    NodeModel node = member.node;
    return !node.isLive
        || (member.report == null
            && operation.group.members.includes(node)
            && node.lastReportNanos - Math.max(operation.startNanos, member.lastHealthyNanos)
                > options.repairDelayNanos());
  }

  /** Cancels a membership change, and orders the leader to stop the copies that it started. */
  private void cancelOperation(PendingReconfiguration operation) {
    GroupModel group = operation.group;
    endOperation(operation);
    group.reconfigureBackoff.recordFailure(
        model.nowNanos, options.retryIntervalNanos(), options.operationTimeoutNanos());
    if (operation.priority == Priority.REPAIR) {
      group.repairBackoff.recordFailure(
          model.nowNanos, options.retryIntervalNanos(), options.repairDelayNanos());
    }
    if (operation.addedMembers.isEmpty() || !group.members.hasLiveMajority()) {
      return;
    }
    for (ReplicaModel member : operation.addedMembers) {
      if (!member.isServing()) {
        member.node.suspectUntilNanos = model.nowNanos + options.operationTimeoutNanos();
      }
    }
    rollBack(operation, "The copy did not finish.");
  }

  private void rollBack(PendingReconfiguration operation, String reason) {
    GroupModel group = operation.group;
    Membership rollback = operation.computeRollback();
    if (rollback.hasSameMembers(group.members)) {
      sendOrder(group, createReconfigure(group, null), null, reason);
    } else {
      sendOrder(
          group,
          startReconfiguration(group, rollback, null, EventKind.REPAIR, Priority.OPTIONAL).message,
          null,
          reason);
    }
  }

  private void updateHandoff(PendingHandoff handoff, ClusterView view) {
    GroupModel donor = handoff.group;
    GroupModel recipient = handoff.recipient;
    boolean isDonorRetired = donor.lastPlacedRound < model.round;
    boolean isOver =
        isDonorRetired
            || handoff.updateIdleTime(model.nowNanos)
                >= DECLINE_RETRY_INTERVALS * options.retryIntervalNanos()
            || model.nowNanos - handoff.startNanos
                > options.operationTimeoutNanos() * (1 + model.getRelativeSize(donor));
    boolean isSuccess =
        (handoff.message instanceof Split && recipient != null)
            ? (isOver || handoff.areReportsCurrent()) && leafOwners.ownsLeaf(recipient, view)
            : isDonorRetired;
    if (isOver || isSuccess) {
      endOperation(handoff);
      handoff.listener.onEnd(isSuccess);
    }
  }

  private void endOperation(PendingOperation operation) {
    operations.remove(operation);
    operation.release();
  }

  private void sendOrder(
      GroupModel group, Operation message, @Nullable EventKind kind, String reason) {
    NodeModel recipient = group.leader;
    if (recipient == null) {
      List<ReplicaModel> liveVoters =
          group.members.voters().stream().filter(voter -> voter.node.isLive).toList();
      recipient = liveVoters.get(model.random.nextInt(liveVoters.size())).node;
    }
    decisions.add(new Decision(message, recipient.id, kind, reason));
  }
}
