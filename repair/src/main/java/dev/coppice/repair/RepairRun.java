package dev.coppice.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.rpc.AddressProbe;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.repair.eviction.EvictionNotifier;
import dev.coppice.repair.eviction.SwitchResolver;
import dev.coppice.server.message.RecoveryCall.SkipDemotedVoterCheck;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of {@code coppice recover}: plans, checks the operator's consent, and reports. */
final class RepairRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairRun.class);

  private static final int MAX_LEASE_WAIT_COUNT = 3;
  private static final int POLL_TIMEOUT_SECONDS = 5;

  private final RepairCaller caller;
  private final AbsenceMonitor absences;
  private final EvictionNotifier notifier;
  private final SwitchResolver switchResolver;
  private final RecoverRequest request;
  private final @Nullable PlanApproval approval;
  private final List<String> steps = new ArrayList<>();
  private RecoveryReport.State state = RecoveryReport.State.PLANNING;
  private @Nullable Survey plan;
  private String error = "";
  private int leaseWaitCount;
  private CompletableFuture<Void> nextPoll = Futures.createCompleted();

  RepairRun(
      NodeContext context,
      EvictionNotifier notifier,
      SwitchResolver switchResolver,
      RecoverRequest request,
      @Nullable PlanApproval approval) {
    this.approval = approval;
    this.notifier = notifier;
    this.switchResolver = switchResolver;
    caller = new RepairCaller(context);
    absences = new AbsenceMonitor(caller);
    this.request = request;
  }

  void start() {
    var _ = planAndExecute().whenComplete((_, cause) -> endRun(cause));
  }

  private CompletableFuture<Void> planAndExecute() {
    return Survey.takeSurvey(caller, absences)
        .thenCompose(this::confirmPlan)
        .thenCompose(this::executeSteps);
  }

  /** Call it after each report that was sent to the client. */
  void recordPoll() {
    nextPoll.complete(null);
  }

  /** Completes once the client has polled the plan, so that an abandoned run changes nothing. */
  private CompletableFuture<Survey> confirmPlan(Survey survey) {
    String extension = plan == null ? null : findPlanExtension(plan, survey);
    if (extension != null) {
      throw RepairCaller.createFailure(
          "the plan has changed: it now %s; review it without --yes. Nothing was changed"
              .formatted(extension));
    }
    boolean isFirstPlan = plan == null;
    plan = survey;
    if (request.isDryRun()) {
      return CompletableFuture.completedFuture(survey);
    }
    if (isFirstPlan && approval != null) {
      checkApproval(approval, getReport());
    }
    var poll = new CompletableFuture<Void>();
    nextPoll = poll;
    caller.scheduler.schedule(
        SECONDS.toNanos(POLL_TIMEOUT_SECONDS),
        () ->
            poll.completeExceptionally(
                RepairCaller.createFailure(
                    "the client has not polled the plan for %d s. Nothing was changed"
                        .formatted(POLL_TIMEOUT_SECONDS))));
    return poll.thenApply(_ -> survey);
  }

  private static void checkApproval(PlanApproval approval, RecoveryReport plan) {
    if (plan.planDigest().isEmpty()) {
      return;
    }
    if (!plan.planDigest().equals(approval.planDigest())) {
      throw RepairCaller.createFailure(
          (approval.planDigest().isEmpty()
                  ? "--yes needs the --plan that a dry run has printed"
                  : "the plan has changed since the dry run that printed --plan "
                      + approval.planDigest())
              + ". Nothing was changed");
    }
    if (!Set.copyOf(plan.evictedNodes()).equals(Set.copyOf(approval.evictedNodes()))) {
      throw RepairCaller.createFailure(
          "the plan evicts the nodes %s, but --evict names %s. Nothing was changed"
              .formatted(plan.evictedNodes(), approval.evictedNodes()));
    }
  }

  /** Describes an eviction, action or risk of {@code next} that {@code previous} lacks, if any. */
  private static @Nullable String findPlanExtension(Survey previous, Survey next) {

    for (NodeRecord node : next.getAbsentNodes()) {
      if (next.evictsNodes()
          && previous.getAbsentNodes().stream().noneMatch(old -> old.nodeId() == node.nodeId())) {
        return "evicts " + node.address();
      }
    }
    for (UnavailableGroup group : next.getGroups()) {
      if ((group.action() != Action.WAIT || group.isWaiting())
          && previous.getGroups().stream().noneMatch(old -> coversAction(old, group))) {
        return "has another action for " + Ids.formatGroup(group.groupId());
      }
    }
    if (next.mayBeEvicted() && !previous.mayBeEvicted()) {
      return "uses nodes that may have been evicted";
    }
    if (!next.isDataAtRisk()) {
      return null;
    }
    for (long groupId : next.getLostGroupIds()) {
      if ((previous.getCompleteGroupIds().contains(groupId)
              || !LongArrayList.wrap(previous.getLostGroupIds()).contains(groupId))
          && !next.getCompleteGroupIds().contains(groupId)) {
        return "risks the data of " + Ids.formatGroup(groupId);
      }
    }
    return previous.getDataRisks().containsAll(next.getDataRisks()) ? null : "risks other data";
  }

  /** Consent to rebuild or release a group covers resuming it. */
  private static boolean coversAction(UnavailableGroup previous, UnavailableGroup next) {
    return previous.groupId() == next.groupId()
        && (next.action() == Action.WAIT
            ? previous.action() != Action.WAIT || previous.isWaiting()
            : previous.action() == next.action());
  }

  RecoveryReport getReport() {
    if (plan == null) {
      return new RecoveryReport(state, List.of(), List.of(), false, List.of(), error);
    }
    return new RecoveryReport(
        state,
        plan.getAbsentAddresses(),
        plan.getGroups(),
        plan.isDataAtRisk(),
        List.copyOf(steps),
        error,
        plan.mayBeEvicted(),
        List.copyOf(plan.getDataRisks()),
        PlanDigest.compute(plan),
        plan.evictsNodes() ? plan.getAbsentAddresses() : List.of());
  }

  private CompletableFuture<Void> executeSteps(Survey survey) {
    if (request.isDryRun()) {
      return Futures.createCompleted();
    }
    if (!survey.getConflictingAddresses().isEmpty()) {
      throw RepairCaller.createFailure(
          ("two histories of an ID shard have used the same versions, so a merge would drop points"
                  + " of both. The replicas on %s conflict with other voters. Stop the nodes that"
                  + " were absent during the restore to keep the later history, or the restored"
                  + " ones to keep the earlier, and run the command again. If cells have split or"
                  + " merged in the stopped history, points of the kept one can still be lost, so"
                  + " copy every data directory first. Nothing was changed")
              .formatted(String.join(", ", survey.getConflictingAddresses())));
    }
    if (survey.evictsNodes() && !survey.findOutdatedAddresses().isEmpty()) {
      throw RepairCaller.createFailure(
          ("the plan evicts nodes, which needs the new release on every present node; restart %s"
                  + " with it, without waiting for /readyz, and run the command again. Nothing was"
                  + " changed")
              .formatted(String.join(", ", survey.findOutdatedAddresses())));
    }
    long[] waitingIds = survey.getGroupIds(Action.TRUST_DISKS);
    if (waitingIds.length > 0 && !request.trustsDisks()) {
      throw RepairCaller.createFailure(
          "%s waits for its absent voters; start them, or pass --trust-disks. Nothing was changed"
              .formatted(Ids.formatGroup(waitingIds[0])));
    }
    if (survey.mayBeEvicted() && !request.acceptsDataLoss()) {
      throw RepairCaller.createFailure(
          "a recovery on an absent node may have evicted the present nodes; start the absent nodes,"
              + " or, if no recovery has run on them, pass --accept-data-loss. Nothing was"
              + " changed");
    }

    if (survey.isDataAtRisk() && !request.acceptsDataLoss()) {
      throw RepairCaller.createFailure(
          describeRisk(survey.getDataRisks().iterator().next())
              + " pass --accept-data-loss. Nothing was changed");
    }
    return AddressProbe.checkStopped(
            caller.context.rpc(), getReport().evictedNodes(), /* allowsMembers= */ true)
        .thenCompose(_ -> executeAfterLeases(survey));
  }

  private static String describeRisk(DataRisk risk) {
    return switch (risk) {
      case CELL_AND_SHARD -> "a cell and an ID shard are both lost; start the absent nodes, or";
      case DIFFERING_SHARD ->
          "a halted ID shard may have writes that the cells lack; to discard them,";
      case CATALOG ->
          "the lost directory may have changed collections, aliases or fields; start the absent"
              + " nodes, or";
      case IMPORT ->
          "a lost ID shard has rows of a committed import that the cells lack; start the absent"
              + " nodes, or";
    };
  }

  private CompletableFuture<Void> executeAfterLeases(Survey survey) {
    if (survey.evictsNodes() && !absences.areLeasesExpired(survey.getAbsentNodes())) {
      if (++leaseWaitCount > MAX_LEASE_WAIT_COUNT) {
        throw RepairCaller.createFailure(
            "nodes keep starting and stopping; keep each one running or stopped. Nothing was"
                + " changed");
      }
      LOGGER.info("Recovery: waiting for the membership leases of the absent nodes to expire");
      return absences.waitForLeases(survey.getAbsentNodes()).thenCompose(_ -> planAndExecute());
    }
    state = RecoveryReport.State.RUNNING;
    if (survey.isBlockedByOpenSwitch()) {
      return evictAndRebuild(survey).thenCompose(_ -> waitAfterEviction(survey));
    }
    return resumeGroups(survey)
        .thenCompose(_ -> waitForGroups(survey))
        .thenCompose(
            _ -> survey.evictsNodes() ? evictAndRebuild(survey) : Futures.createCompleted());
  }

  private CompletableFuture<Void> waitForGroups(Survey survey) {
    return caller.forEach(
        LongArrayList.wrap(survey.getGroupIds(Action.WAIT)), caller::waitForQuorum);
  }

  /** Ends the run if a group needs a rebuild, because that needs a new plan. */
  private CompletableFuture<Void> waitAfterEviction(Survey survey) {
    for (long groupId : survey.getLostGroupIds()) {
      if (!survey.hasUsableMajority(groupId)) {
        throw RepairCaller.createFailure(
            "the absent nodes are evicted, and %s must be rebuilt"
                .formatted(Ids.formatGroup(groupId)));
      }
    }
    return waitForGroups(survey);
  }

  private CompletableFuture<Void> evictAndRebuild(Survey survey) {
    return new HistoryStarter(caller, survey, absences, switchResolver)
        .run()
        .thenCompose(
            members -> new Rebuild(caller, survey, members, notifier, this::recordStep).run());
  }

  private CompletableFuture<Void> resumeGroups(Survey survey) {
    long[] groupIds = survey.getResumableGroupIds();
    if (groupIds.length == 0) {
      return Futures.createCompleted();
    }
    return caller
        .applyOnNodes(survey.getPresentNodes(), new SkipDemotedVoterCheck(groupIds))
        .thenCompose(_ -> caller.forEach(LongArrayList.wrap(groupIds), caller::waitForQuorum))
        .thenRun(() -> recordStep("Waiting groups resumed: " + groupIds.length));
  }

  private void recordStep(String step) {
    LOGGER.info("Recovery: {}", step);
    steps.add(step);
  }

  private void endRun(@Nullable Throwable failure) {
    absences.close();
    if (failure == null) {
      state = RecoveryReport.State.SUCCEEDED;
      return;
    }
    Throwable cause = CoppiceException.unwrapFailure(failure);
    state = RecoveryReport.State.FAILED;
    error = String.valueOf(cause.getMessage());
    LOGGER.warn("The recovery has failed: {}", error);
    if (!(cause instanceof CoppiceException)) {
      // A future would hide the violated invariant.
      caller.scheduler.defer(
          () -> {
            throw new IllegalStateException("the recovery has failed unexpectedly", cause);
          });
    }
  }
}
