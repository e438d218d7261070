package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Scripts that destroy a majority of a group during handoffs, and then run {@code coppice recover}
 * until it succeeds, while nodes crash. The old voters return at any time.
 */
final class RepairScripts {
  private static final DurationRange ORDER_INTERVAL = new DurationRange(30, 400);
  private static final DurationRange BURST_INTERVAL = new DurationRange(100, 1000);
  private static final DurationRange STEP_DELAY = new DurationRange(0.05, 30);
  private static final DurationRange FAULT_DURATION = new DurationRange(20, 1500);
  private static final DurationRange FAULT_DELAY = new DurationRange(0.5, 3000);
  private static final List<Fault> FAULTS =
      List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.MESSAGE_LOSS, Fault.HELD_MESSAGES);
  private static final DurationRange CALL_DELAY = new DurationRange(10, 400);
  private static final DurationRange HOLD_DURATION = new DurationRange(3000, 14000);
  private static final List<String> HELD_TYPES =
      List.of("CellWrite", "CellWrite", "CellWrite", "CellWriteReply", "HandoffActivate");
  private static final long RUN_TIMEOUT_NANOS = MINUTES.toNanos(5);
  private static final long HEALTH_DELAY_NANOS = SECONDS.toNanos(5);
  private static final long DEMOTION_NANOS = SECONDS.toNanos(11);
  private static final int MAX_RUN_COUNT = 8;

  private final Simulation simulation;
  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Coverage coverage;
  private final Set<SimulatedMachine> victims = new LinkedHashSet<>();
  private final Map<SimulatedMachine, InMemoryDisk> erasedDisks = new LinkedHashMap<>();
  private final List<Runnable> historyUpdates = new ArrayList<>();
  private @Nullable PermittedLosses losses;
  private long returnNanos;
  private int remainingFaultCount;
  private long extraAbsenceNanos;
  private boolean trustsDisks;
  private boolean isDataAtRisk;
  private boolean isCatalogAtRisk;
  private boolean mayBeEvicted;

  private RepairScripts(Simulation simulation) {
    this.simulation = simulation;
    events = simulation.events;
    random = events.getRandom();
    cluster = simulation.cluster;
    workload = simulation.workload;
    coverage = simulation.environment.coverage();
    remainingFaultCount = random.nextInt(4);
    trustsDisks = random.nextInt(4) == 0;
    for (int count = 0; count < 3; count++) {
      simulation.operator.sendOrder(Order.SPLIT);
      events.runFor(events.drawNanos(ORDER_INTERVAL));
    }
    simulation.convergence.waitUntilConverged();
    if (random.nextBoolean()) {
      // Slow steps leave time for handoffs, requests and faults between them.
      simulation
          .environment
          .network()
          .addRule(
              (_, _, type) -> type.equals("RecoveryRequest") ? events.drawNanos(CALL_DELAY) : 0,
              RUN_TIMEOUT_NANOS);
    }
  }

  static void loseCell(Simulation simulation) {
    var script = new RepairScripts(simulation);
    script.runUntilStep(script::stopMajority);
    script.recoverAndCheck(/* mayLoseWrites= */ true);
  }

  static void loseShardOrDirectory(Simulation simulation) {
    var script = new RepairScripts(simulation);
    script.runUntilStep(_ -> script.stopMajority(script.chooseMetadataGroup()));
    script.recoverAndCheck(/* mayLoseWrites= */ true);
  }

  /** Halts a group as diverged logs would. No node is lost. */
  static void haltGroup(Simulation simulation) {
    var script = new RepairScripts(simulation);
    script.runUntilStep(
        label ->
            script.haltReplica(script.random.nextBoolean() ? label : script.chooseMetadataGroup()));
    script.recoverAndCheck(/* mayLoseWrites= */ false);
  }

  /**
   * Stops most nodes of an idle cluster. The remaining replicas are current, so nothing is lost.
   */
  static void loseMostNodes(Simulation simulation) {
    var script = new RepairScripts(simulation);
    simulation.workload.deleteHalf();
    simulation.workload.requireSuccess("before the first fault");
    simulation.events.runFor(SECONDS.toNanos(5));
    simulation.convergence.waitUntilConverged();
    script.stopMajority(script.chooseMetadataGroup(), /* mayStopAll= */ false);
    if (script.random.nextBoolean()) {
      // A restarted replica has forgotten the commit of its last entries.
      simulation.cluster.getMachines().stream()
          .filter(machine -> !script.victims.contains(machine))
          .forEach(machine -> machine.crash(0, /* isPowerLoss= */ true));
      simulation.events.runFor(SECONDS.toNanos(1));
    }
    script.startTraffic();
    script.recoverAndCheck(/* mayLoseWrites= */ false);
  }

  /**
   * One node is demoted, and returns just after another has stopped. A voter that has kept running
   * has every write, so the recovery often needs no consent, and must then lose nothing.
   */
  static void loseActiveVoter(Simulation simulation) {
    var script = new RepairScripts(simulation);
    var machines = new ArrayList<>(simulation.cluster.getMachines());
    Collections.shuffle(machines, script.random);
    SimulatedMachine demoted = machines.getFirst();
    demoted.crash(DEMOTION_NANOS + SECONDS.toNanos(4), script.random.nextBoolean());
    simulation.events.runFor(DEMOTION_NANOS);
    // A recovery rebuilds nothing if the victim returns before its membership lease has expired.
    script.extraAbsenceNanos = script.random.nextBoolean() ? SECONDS.toNanos(40) : 0;
    script.runUntilStep(_ -> script.stopMachine(machines.get(1), script.random));
    simulation.events.runUntil(demoted::isReady, DEMOTION_NANOS);
    script.recoverAndCheck(/* mayLoseWrites= */ true);
  }

  private void startTraffic() {
    workload.start(BURST_INTERVAL);
    simulation.operator.start(
        List.of(
            Order.SPLIT,
            Order.MERGE,
            Order.MERGE,
            Order.MOVE,
            Order.REBUILD_TREE,
            Order.DROP_UNUSED_BALLS),
        ORDER_INTERVAL);
  }

  /** Passes a cell to {@code fail}, usually right after it has taken a step of a handoff. */
  private void runUntilStep(LongConsumer fail) {
    if (random.nextInt(4) == 0) {
      failDuringWrites(fail);
      return;
    }
    startTraffic();
    Step step = events.chooseElement(List.of(Step.values()));
    var label = new AtomicLong();
    cluster.watchSteps(
        (_, occurrence) -> {
          if (occurrence.step() == step && Ids.isCell(occurrence.groupId()) && label.get() == 0) {
            label.set(occurrence.groupId());
            holdMessages();
            workload.sendBurst(8);
            events.schedule(
                random.nextBoolean() ? 0 : events.drawNanos(STEP_DELAY),
                () -> fail.accept(label.get()));
          }
        });
    boolean isReached = events.runUntil(() -> label.get() != 0, SECONDS.toNanos(3));
    cluster.unwatchSteps();
    if (!isReached) {
      holdMessages();
      workload.sendBurst(16);
      events.runFor(events.drawNanos(ORDER_INTERVAL));
      fail.accept(events.chooseElement(cluster.getCellPlacements()).groupId());
    }
    events.runFor(events.drawNanos(BURST_INTERVAL));
  }

  /** Without handoffs the leaves stay, so the cells would accept the writes that arrive late. */
  private void failDuringWrites(LongConsumer fail) {
    workload.start(BURST_INTERVAL);
    long releaseNanos = events.getNowNanos() + events.drawNanos(HOLD_DURATION);
    simulation.faults.addRule(
        (_, _, type) ->
            type.equals("CellWrite") && random.nextInt(4) > 0
                ? releaseNanos - events.getNowNanos()
                : 0,
        releaseNanos - events.getNowNanos());
    workload.upsertAll();
    events.runFor(events.drawNanos(ORDER_INTERVAL));
    fail.accept(events.chooseElement(cluster.getCellPlacements()).groupId());
    events.runFor(events.drawNanos(BURST_INTERVAL));
  }

  /** Keeps intents and handoffs open at the failure, and delivers their messages late. */
  private void holdMessages() {
    if (random.nextBoolean()) {
      simulation.faults.holdMessages(
          events.chooseElement(HELD_TYPES), events.drawNanos(HOLD_DURATION));
      workload.upsertAll();
    }
  }

  private long chooseMetadataGroup() {
    int shardCount = simulation.environment.parameters().settings().shardCount();
    return random.nextInt(4) == 0 ? Ids.DIRECTORY : Ids.getShardGroupId(random.nextInt(shardCount));
  }

  private void stopMajority(long groupId) {
    stopMajority(groupId, /* mayStopAll= */ true);
  }

  /** Prefers victims whose loss leaves either all cells or all ID shards available. */
  private void stopMajority(long groupId, boolean mayStopAll) {
    Placement placement = cluster.getPlacements().get(groupId);
    if (placement == null) {
      return;
    }
    var voters = new ArrayList<>(cluster.getVoters(placement));
    boolean stopsAll = mayStopAll && Ids.isCell(groupId) && random.nextInt(4) == 0;
    int targetCount = stopsAll ? voters.size() : Math.min(voters.size(), voters.size() / 2 + 1);
    // During a move every node may be a voter, and a recovery needs one node as its coordinator.
    List<SimulatedMachine> targets =
        voters.subList(0, Math.min(targetCount, cluster.getMachines().size() - 1));
    int attemptCount = 0;
    do {
      Collections.shuffle(voters, random);
    } while (mayStopAll && losesBothKinds(targets) && ++attemptCount < 20);
    simulation.environment.writeTrace("lost " + Ids.formatGroup(groupId));
    // Voters that return together can form a majority of the old group.
    boolean areTogether = random.nextBoolean();
    long seed = random.nextLong();
    targets.forEach(
        target -> stopMachine(target, areTogether ? new SplittableRandom(seed) : random));
  }

  private boolean losesBothKinds(List<SimulatedMachine> targets) {
    long[] lostIds =
        cluster.getPlacements().values().stream()
            .filter(
                placement ->
                    2 * cluster.getVoters(placement).stream().filter(targets::contains).count()
                        >= placement.voterNodeIds().length)
            .mapToLong(Placement::groupId)
            .toArray();
    return Arrays.stream(lostIds).anyMatch(Ids::isCell)
        && Arrays.stream(lostIds).anyMatch(Ids::isShard);
  }

  private void stopMachine(SimulatedMachine machine, RandomGenerator faultRandom) {
    victims.add(machine);
    long durationNanos =
        extraAbsenceNanos + MILLISECONDS.toNanos(faultRandom.nextInt(7_000, 45_000));
    Fault fault = List.of(Fault.EMPTY_DISK, Fault.PAUSE, Fault.KILL).get(faultRandom.nextInt(3));
    // An emptied node would wait for the only seed, or become it.
    if (fault == Fault.EMPTY_DISK && cluster.getSeeds().indexOf(machine.getAddress()) != 0) {
      durationNanos = events.drawNanos(FAULT_DURATION);
      machine.crash(durationNanos, /* isPowerLoss= */ false);
      erasedDisks.put(machine, machine.getDisk());
      machine.replaceDisk(new InMemoryDisk());
    } else {
      if (fault == Fault.PAUSE) {
        machine.getProcess().pause(durationNanos);
      } else {
        machine.crash(durationNanos, /* isPowerLoss= */ random.nextBoolean());
      }
      machine.replaceDisk(machine.getDisk());
      delayEviction(machine, durationNanos);
    }
    simulation.environment.writeTrace(
        "victim address=%s fault=%s durationNanos=%d"
            .formatted(machine.getAddress(), fault, durationNanos));
    returnNanos = Math.max(returnNanos, events.getNowNanos() + durationNanos);
  }

  /** A returning victim finds no old message, and hears its clients and fellow victims first. */
  private void delayEviction(SimulatedMachine victim, long absenceNanos) {
    long endNanos = events.getNowNanos() + absenceNanos;
    simulation.faults.addRule(
        (source, destination, _) -> {
          if (!destination.equals(victim.getAddress())
              || cluster.getMachines().stream()
                  .noneMatch(
                      other -> other.getAddress().equals(source) && !victims.contains(other))) {
            return 0;
          }
          return events.getNowNanos() < endNanos ? Rule.DROP : MILLISECONDS.toNanos(400);
        },
        absenceNanos + SECONDS.toNanos(1));
  }

  private void haltReplica(long groupId) {
    SimulatedMachine machine = cluster.findLeader(groupId);
    if (machine != null) {
      simulation.environment.writeTrace("halted " + Ids.formatGroup(groupId));
      var call = new UpdateNode(new long[] {groupId}, List.of());
      simulation.operator.call(machine.getAddress(), new RecoveryRequest(0, 0, call), _ -> {});
    }
  }

  /** {@code mayLoseWrites} has an effect only if the recovery has asked to accept data loss. */
  private void recoverAndCheck(boolean mayLoseWrites) {
    recoverAllGroups();
    for (long endNanos = Math.max(returnNanos, events.getNowNanos()) + SECONDS.toNanos(2);
        events.getNowNanos() < endNanos;
        events.runFor(MILLISECONDS.toNanos(150))) {
      victims.forEach(workload::readAllFrom);
    }
    simulation.operator.stop();
    simulation.faults.waitUntilEnded();
    // A victim that returned in time kept one majority, and its eviction may have broken another.
    recoverAllGroups();
    restoreErasedDisks();
    workload.stop();
    workload.takeFailure();
    simulation.faults.addRule((_, _, _) -> 0, 1);
    if (mayLoseWrites) {
      historyUpdates.forEach(Runnable::run);
    }
    workload.readAll();
    if (isDataAtRisk && mayLoseWrites) {
      // The reads must show what the recovery has kept before the upsert replaces it.
      workload.requireSuccess("after a recovery with data loss");
      workload.upsertAll();
      workload.requireSuccess("after a recovery with data loss");
    }
    workload.takeFailure();
    checkReportedHealth();
  }

  /** The directory must accept the leaders of the rebuilt groups, or it never repairs them. */
  private void checkReportedHealth() {
    simulation.convergence.waitUntilConverged();
    events.runFor(HEALTH_DELAY_NANOS);
    for (SimulatedMachine machine : cluster.getReadyMachines()) {
      ClusterHealth health = machine.getNode().getClusterHealth();
      if (health == null || health.hasProblem(ClusterHealth.Kind.GROUPS_UNAVAILABLE)) {
        throw new AssertionError("after the recovery the cluster reports health=" + health);
      }
    }
  }

  /** An erased node gets its old disk back, once every group has all its voters again. */
  private void restoreErasedDisks() {
    if (erasedDisks.isEmpty() || random.nextBoolean()) {
      return;
    }
    simulation.convergence.waitUntilConverged();
    SimulatedMachine machine = events.chooseElement(List.copyOf(erasedDisks.keySet()));
    simulation.environment.writeTrace("old disk address=" + machine.getAddress());
    coverage.increment("recovery_old_disks_returned");
    machine.crash(0, /* isPowerLoss= */ false);
    machine.replaceDisk(requireNonNull(erasedDisks.get(machine)));
    for (int count = 0; count < 10; count++) {
      workload.readAllFrom(machine);
      events.runFor(events.drawNanos(ORDER_INTERVAL));
    }
  }

  private void recoverAllGroups() {
    RecoveryReport report = null;
    for (int count = 0; count < MAX_RUN_COUNT; count++) {
      report = runRecovery();
      simulation.environment.writeTrace("report=" + report);
      if (report != null && report.state() == State.SUCCEEDED) {
        endLosses();
        return;
      }
      coverage.increment("recovery_runs_repeated");
      events.runFor(SECONDS.toNanos(1));
    }
    throw new AssertionError("the recovery does not succeed: " + report);
  }

  private void endLosses() {
    PermittedLosses ended = losses;
    long endNanos = events.getNowNanos();
    if (ended != null) {
      historyUpdates.add(() -> ended.addWrites(endNanos));
      losses = null;
    }
  }

  /** Records what the nodes that are present in a run which may lose data have of its ID shards. */
  private void recordLosses(RecoveryReport report, long startNanos) {
    if (losses == null) {
      losses = new PermittedLosses(workload.getHistory(), workload::getShardGroupId, startNanos);
    }
    losses.addRun(
        report.groups().stream()
            .filter(group -> group.action() == Action.REBUILD)
            .map(UnavailableGroup::groupId)
            .collect(Collectors.toSet()),
        cluster.getReadyMachines().stream()
            .filter(machine -> !report.absentNodes().contains(machine.getAddress()))
            .flatMap(machine -> ReplicaRows.readAll(machine).stream())
            .toList());
  }

  /** Returns the final report, or null if the coordinator was lost. */
  private @Nullable RecoveryReport runRecovery() {
    List<SimulatedMachine> candidates =
        cluster.getReadyMachines().stream().filter(each -> !victims.contains(each)).toList();
    if (candidates.isEmpty()) {
      return null;
    }
    SimulatedMachine coordinator = events.chooseElement(candidates);
    long runId = random.nextLong();
    simulation.environment.writeTrace("recover address=" + coordinator.getAddress());
    boolean acceptsDataLoss = isDataAtRisk || isCatalogAtRisk || mayBeEvicted;
    Message request = new RecoverRequest(runId, false, trustsDisks, acceptsDataLoss);
    long deadlineNanos = events.getNowNanos() + RUN_TIMEOUT_NANOS;
    long startNanos = events.getNowNanos();
    boolean areLossesRecorded = false;
    watchRecovery(coordinator);
    while (events.getNowNanos() < deadlineNanos) {
      if (!(call(coordinator, request) instanceof RecoverReply(RecoveryReport report))) {
        return null;
      }
      if ((report.isDataAtRisk() || report.mayBeEvicted())
          && !acceptsDataLoss
          && !report.steps().isEmpty()) {
        throw new AssertionError("a recovery risks data without consent: " + report);
      }
      // The refused run before the first such run has seen the disks before any change.
      if (arePointsAtRisk(report) && !areLossesRecorded) {
        areLossesRecorded = true;
        recordLosses(report, startNanos);
      }
      recordPlan(report);
      if (report.state() == State.SUCCEEDED || report.state() == State.FAILED) {
        return report;
      }
      request = new RecoverPoll(runId);
      events.runFor(MILLISECONDS.toNanos(100));
    }
    throw new AssertionError("a recovery does not end");
  }

  /** A risk to the catalog permits no loss of a point. */
  private static boolean arePointsAtRisk(RecoveryReport report) {
    return report.dataRisks().stream().anyMatch(risk -> risk != DataRisk.CATALOG);
  }

  private void recordPlan(RecoveryReport report) {
    isDataAtRisk |= arePointsAtRisk(report);
    isCatalogAtRisk |= report.dataRisks().contains(DataRisk.CATALOG);
    mayBeEvicted |= report.mayBeEvicted();
    for (UnavailableGroup group : report.groups()) {
      boolean isRebuilt = group.action() == Action.REBUILD;
      trustsDisks |= group.action() == Action.TRUST_DISKS;
      if (report.state() == State.SUCCEEDED && group.action() != Action.WAIT) {
        String kind =
            Ids.isCell(group.groupId())
                ? "cells"
                : Ids.isShard(group.groupId()) ? "shards" : "directories";
        coverage.increment(isRebuilt ? "recovered_" + kind : "recovery_groups_released");
      }
    }
    if (report.state() == State.SUCCEEDED && arePointsAtRisk(report)) {
      coverage.increment("recoveries_with_data_at_risk");
    } else if (report.state() == State.SUCCEEDED
        && !mayBeEvicted
        && isRebuilt(report, Ids::isCell)
        && isRebuilt(report, Ids::isShard)) {
      coverage.increment("lossless_recoveries_of_both_kinds");
    }
  }

  private static boolean isRebuilt(RecoveryReport report, LongPredicate isOfKind) {
    return report.groups().stream()
        .anyMatch(group -> group.action() == Action.REBUILD && isOfKind.test(group.groupId()));
  }

  /** Injects a fault shortly after the coordinator has begun a rebuild. */
  private void watchRecovery(SimulatedMachine coordinator) {
    if (remainingFaultCount == 0 || !coordinator.isReady()) {
      return;
    }
    if (!getRecovery(coordinator).isRunning()) {
      events.schedule(MILLISECONDS.toNanos(5), () -> watchRecovery(coordinator));
      return;
    }
    remainingFaultCount--;
    events.schedule(
        events.drawNanos(FAULT_DELAY),
        () -> {
          SimulatedMachine target = random.nextBoolean() ? coordinator : cluster.chooseMachine();
          if (!victims.contains(target)
              && simulation.faults.injectFault(
                  events.chooseElement(FAULTS), target, events.drawNanos(FAULT_DURATION))) {
            coverage.increment("faults_during_recovery");
          }
        });
  }

  private static Recovery getRecovery(SimulatedMachine machine) {
    return machine.getNode().getContext().map().getRecovery();
  }

  private Message call(SimulatedMachine machine, Message request) {
    var reply = new CompletableFuture<Message>();
    simulation.operator.call(machine.getAddress(), request, reply::complete);
    events.runUntil(reply::isDone, RUN_TIMEOUT_NANOS);
    return reply.join();
  }
}
