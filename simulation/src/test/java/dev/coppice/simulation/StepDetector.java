package dev.coppice.simulation;

import dev.coppice.geometry.TreeNode;
import dev.coppice.node.Node;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.OutgoingHandoff;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives steps from the state of a node's replicas after each turn, so that the production code
 * needs no hooks.
 */
final class StepDetector {
  /** A step of the group {@code groupId}. */
  record Occurrence(Step step, long groupId) {}

  private record ReplicaState(
      StateMachine machine,
      boolean isLeader,
      int voterCount,
      int learnerCount,
      long epoch,
      int leafCount,
      long successorId,
      long forwardedLeafCount,
      @Nullable OutgoingHandoff outgoing,
      Cell.@Nullable IncomingHandoff incoming) {}

  private final Node node;
  private final Map<Replica, ReplicaState> states = new LinkedHashMap<>();
  private long rebuildCount;
  private long lastRecipientLabel;

  StepDetector(Node node) {
    this.node = node;
    node.getReplicas().forEach(replica -> states.put(replica, readState(replica)));
    rebuildCount = readRebuildCount();
  }

  /** Returns the steps since the previous call. */
  List<Occurrence> detectSteps() {
    var occurrences = new ArrayList<Occurrence>(0);
    List<Replica> replicas = node.getReplicas();
    for (Replica replica : replicas) {
      ReplicaState state = readState(replica);
      ReplicaState previous = states.put(replica, state);
      if (!state.equals(previous)) {
        findSteps(replica.getGroupId(), previous, state)
            .forEach(step -> occurrences.add(new Occurrence(step, replica.getGroupId())));
      }
    }
    if (readRebuildCount() > rebuildCount) {
      rebuildCount = readRebuildCount();
      occurrences.add(new Occurrence(Step.COLLAPSE_PROPOSED, lastRecipientLabel));
    }
    if (states.size() > replicas.size()) {
      states.keySet().stream()
          .filter(Replica::isClosed)
          .forEach(
              replica ->
                  occurrences.add(new Occurrence(Step.REPLICA_REMOVED, replica.getGroupId())));
      states.keySet().removeIf(Replica::isClosed);
    }
    return occurrences;
  }

  private List<Step> findSteps(long groupId, @Nullable ReplicaState previous, ReplicaState state) {
    if (previous == null) {
      return List.of(Step.REPLICA_CREATED);
    }
    if (!state.machine().equals(previous.machine())) {
      return List.of(Step.SNAPSHOT_INSTALLED);
    }
    var steps = new ArrayList<Step>();
    if (state.isLeader() && !previous.isLeader()) {
      steps.add(Step.LEADER_ELECTED);
    }
    if (state.learnerCount() > previous.learnerCount()) {
      steps.add(Step.LEARNER_ADDED);
    }
    if (state.voterCount() != previous.voterCount()) {
      steps.add(state.voterCount() > previous.voterCount() ? Step.VOTER_ADDED : Step.VOTER_REMOVED);
    }
    if (state.successorId() != previous.successorId()) {
      steps.add(state.successorId() == 0 ? Step.SUCCESSOR_PROMOTED : Step.SUCCESSOR_ADDED);
    }
    if (state.forwardedLeafCount() > previous.forwardedLeafCount()) {
      steps.add(Step.LEAVES_FORWARDED);
    }
    Step cellStep = findCellStep(previous, state);
    if (cellStep != null) {
      steps.add(cellStep);
    }
    if (cellStep == Step.MERGE_ACTIVATED && state.isLeader()) {
      lastRecipientLabel = groupId;
    }
    return steps;
  }

  private static @Nullable Step findCellStep(ReplicaState previous, ReplicaState state) {
    OutgoingHandoff outgoing = state.outgoing();
    if (outgoing != null && !outgoing.equals(previous.outgoing())) {
      if (outgoing.isSealed()) {
        return state.leafCount() == 0 ? Step.MERGE_SEALED : Step.SPLIT_SEALED;
      }
      boolean movesAllLeaves = outgoing.movedLeafIds().length == state.leafCount();
      if (outgoing.isFrozen()) {
        return movesAllLeaves ? Step.MERGE_FROZEN : Step.SPLIT_FROZEN;
      }
      return movesAllLeaves ? Step.MERGE_BEGUN : Step.SPLIT_BEGUN;
    }
    if (outgoing == null && previous.outgoing() != null) {
      return previous.outgoing().isSealed() && state.leafCount() > 0 ? Step.SPLIT_FINISHED : null;
    }
    boolean isMerge = previous.leafCount() > 0;
    Cell.IncomingHandoff incoming = state.incoming();
    if (incoming != null && !incoming.isActivated() && !incoming.equals(previous.incoming())) {
      if (incoming.chunkCount() == 0) {
        return isMerge ? Step.MERGE_STAGED : Step.SPLIT_STAGED;
      }
      return isMerge ? Step.MERGE_CHUNK_STAGED : Step.SPLIT_CHUNK_STAGED;
    }
    if (state.epoch() == previous.epoch()) {
      return null;
    }
    if (previous.incoming() == null || previous.incoming().isActivated()) {
      return Step.RESHAPE_APPLIED;
    }
    return isMerge ? Step.MERGE_ACTIVATED : Step.SPLIT_ACTIVATED;
  }

  private ReplicaState readState(Replica replica) {
    Placement placement = node.getContext().map().getPlacement(replica.getGroupId());
    Cell cell = replica.getMachine() instanceof Cell machine ? machine : null;
    return new ReplicaState(
        replica.getMachine(),
        replica.getLeaderRole() != null,
        placement == null ? 0 : placement.voterNodeIds().length,
        placement == null ? 0 : placement.learnerNodeIds().length,
        cell == null ? 0 : cell.getRegions().epoch(),
        cell == null ? 0 : cell.getRegions().leafIds().length,
        cell == null ? 0 : cell.getRegions().getPaths().getSuccessorId(),
        cell == null
            ? 0
            : cell.getRegions().pathNodes().stream().filter(TreeNode::isForwarded).count(),
        cell == null ? null : cell.getOutgoing(),
        cell == null ? null : cell.getIncoming());
  }

  private long readRebuildCount() {
    return node.getContext().counters().get(Counter.SUBTREES_REBUILT);
  }
}
