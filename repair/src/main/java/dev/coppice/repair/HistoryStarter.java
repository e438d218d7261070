package dev.coppice.repair;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterHistory.OpenSwitch;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.repair.eviction.SwitchResolver;
import dev.coppice.server.message.RecoveryCall.CommitHistory;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RecoveryCall.SwitchHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Evicts the absent nodes of a {@link Survey}, by moving all others to a new history. */
final class HistoryStarter {

  private final RepairCaller caller;
  private final Survey survey;
  private final AbsenceMonitor absences;
  private final SwitchResolver resolver;
  private final ClusterHistory history;

  /** The nodes that have stored {@link #history} as pending, or are asked to. */
  private final List<NodeRecord> members = new ArrayList<>();

  HistoryStarter(
      RepairCaller caller, Survey survey, AbsenceMonitor absences, SwitchResolver resolver) {
    this.resolver = resolver;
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
    resolver.beginSwitch(history.getId());
    return prepareNodes(List.copyOf(survey.getPresentNodes()))
        .thenRun(this::checkAbsentNodes)
        .thenCompose(_ -> switchNodes())
        .whenComplete((_, _) -> resolver.endSwitch(history.getId()))
        .thenApply(_ -> members);
  }

  /** Goes on with the nodes that have joined since the survey, which may have replicas by now. */
  private CompletableFuture<Void> prepareNodes(List<NodeRecord> nodes) {
    if (nodes.isEmpty()) {
      return Futures.createCompleted();
    }
    members.addAll(nodes);
    var open =
        new OpenSwitch(
            caller.context.nodeId(),
            members.stream().mapToLong(NodeRecord::nodeId).toArray(),
            /* isCommitted= */ false);
    return caller
        .applyOnNodes(nodes, new PrepareHistory(history.withOpenSwitch(open)))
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

  /** No node switches before the decision is durable, so the coordinator always knows it. */
  private CompletableFuture<Void> switchNodes() {
    List<NodeRecord> coordinator =
        members.stream().filter(node -> node.nodeId() == caller.context.nodeId()).toList();
    return caller
        .applyOnNodes(coordinator, new CommitHistory(history.getId()))
        .thenCompose(_ -> caller.applyOnNodes(members, new SwitchHistory(history.getId())));
  }
}
