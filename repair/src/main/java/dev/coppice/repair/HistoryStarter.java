package dev.coppice.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RecoveryCall.SwitchHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Evicts the absent nodes of a {@link Survey}, by moving all others to a new history. */
final class HistoryStarter {
  private static final long SWITCH_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final RepairCaller caller;
  private final Survey survey;
  private final AbsenceMonitor absences;
  private final ClusterHistory history;

  /** The nodes that have stored {@link #history} as pending, or are asked to. */
  private final List<NodeRecord> members = new ArrayList<>();

  HistoryStarter(RepairCaller caller, Survey survey, AbsenceMonitor absences) {
    this.caller = caller;
    this.survey = survey;
    this.absences = absences;
    boolean trustsDisks = survey.getGroupIds(Action.TRUST_DISKS).length > 0;
    history =
        ClusterHistory.createDescendant(
            survey.getHistories(), trustsDisks, caller.scheduler.getRandom());
  }

  /** Yields the nodes of the new history, once all have switched durably. */
  CompletableFuture<List<NodeRecord>> run() {
    checkAbsentNodes();
    return prepareNodes(List.copyOf(survey.getPresentNodes()))
        .thenRun(this::checkAbsentNodes)
        .thenCompose(_ -> switchNodes())
        .thenApply(_ -> members);
  }

  /** Goes on with the nodes that have joined since the survey, which may have replicas by now. */
  private CompletableFuture<Void> prepareNodes(List<NodeRecord> nodes) {
    if (nodes.isEmpty()) {
      return Futures.createCompleted();
    }
    members.addAll(nodes);
    return caller
        .applyOnNodes(nodes, new PrepareHistory(history))
        .thenCompose(_ -> survey.findJoinedNodes(members))
        .thenCompose(this::prepareNodes);
  }

  /** The earlier steps wait for quorums and nodes, during which an absent node can return. */
  private void checkAbsentNodes() {
    survey.checkVotersAreKnown();
    if (!absences.areLeasesExpired(survey.getAbsentNodes())) {
      throw RepairCaller.createFailure(
          "an absent node may have returned, so no node was evicted and no group was rebuilt");
    }
  }

  /**
   * The coordinator switches after one attempt on each other node, whatever its result. No single
   * crash then leaves the switch known only to a stopped node, while the others go on with the
   * absent ones.
   */
  private CompletableFuture<Void> switchNodes() {
    var call = new SwitchHistory(history.getId());
    List<NodeRecord> otherNodes =
        members.stream().filter(node -> node.nodeId() != caller.context.nodeId()).toList();
    return caller
        .forEach(otherNodes, node -> caller.callOnce(node.address(), 0, call, SWITCH_TIMEOUT_NANOS))
        .thenCompose(_ -> caller.applyOnNodes(members, call));
  }
}
