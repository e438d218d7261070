package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test fails once its {@link KnownWait} no longer occurs, which must then be removed. */
final class KnownWaitTest {
  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(50);

  private Simulation simulation;

  @Test
  void recoversAfterOneVoterIsEmptiedAndAnotherReboots() {
    List<SimulatedMachine> voters = startCluster();

    simulation.faults.injectFault(Fault.EMPTY_DISK, voters.get(0), DOWNTIME_NANOS);
    simulation.faults.injectFault(Fault.POWER_LOSS, voters.get(1), DOWNTIME_NANOS);

    expectWait(KnownWait.REBOOT_BESIDE_LOST_VOTER);
  }

  @Test
  void recoversAfterOneOfTwoActiveVotersIsEmptiedAndTheOtherRestarts() {
    List<SimulatedMachine> voters = startCluster();
    simulation.faults.injectFault(Fault.KILL, voters.get(2), SECONDS.toNanos(13));
    simulation.events.runFor(SECONDS.toNanos(12));

    simulation.faults.injectFault(Fault.EMPTY_DISK, voters.get(0), DOWNTIME_NANOS);
    simulation.faults.injectFault(Fault.KILL, voters.get(1), DOWNTIME_NANOS);

    expectWait(KnownWait.RESTART_BESIDE_LOST_SECOND_VOTER);
  }

  @Test
  void recoversAfterOneVoterOfANewCellIsEmptiedAndAnotherRestarts() {
    injectFaultsIntoNewCell();

    expectWait(KnownWait.RESTART_BEFORE_FIRST_COMMIT);
  }

  @Test
  void recoversAfterOneNodeOfANewClusterIsEmptiedAndBothOthersRestart() {
    List<SimulatedMachine> voters = foundCluster();
    simulation.events.runFor(DOWNTIME_NANOS);

    simulation.faults.injectFault(Fault.KILL, voters.get(0), DOWNTIME_NANOS);
    simulation.faults.injectFault(Fault.EMPTY_DISK, voters.get(1), DOWNTIME_NANOS);
    simulation.faults.injectFault(Fault.KILL, voters.get(2), DOWNTIME_NANOS);

    expectWait(KnownWait.RESTARTS_BEFORE_FIRST_LEASE);
  }

  @Test
  void recoveryRebuildsAWaitingNewCellWithoutFlags() {
    SimulatedMachine coordinator = injectFaultsIntoNewCell().getLast();
    // DiskLosses trusts no disk while a fault is active.
    simulation.faults.addRule((_, _, _) -> 0, SECONDS.toNanos(600));
    simulation.events.runFor(SECONDS.toNanos(5));

    for (int second = 0; second < 60; second++) {
      requestRecovery(coordinator);
      simulation.events.runFor(SECONDS.toNanos(1));
    }
    RecoveryReport report = requestRecovery(coordinator);

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).anyMatch(UnavailableGroup::isWaiting);
    simulation.convergence.waitUntilConverged();
    simulation.workload.readAll();
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("after the recovery");
    Coverage coverage = simulation.environment.coverage();
    simulation.workload.getHistory().checkEvents(coverage);
    assertThat(KnownWait.values()).noneMatch(wait -> wait.hasOccurred(coverage));
  }

  @Test
  void recoversAfterAllActiveVotersRebootBesideADemotedOne() {
    OptionalLong waitingSeed =
        LongStream.range(0, 200)
            .filter(
                seed ->
                    KnownWait.REBOOTS_BESIDE_DEMOTED_VOTER.hasOccurred(
                        Simulation.run(
                            Scenario.ABSENT_VOTER, seed, /* hasPayloads= */ false, _ -> {})))
            .findFirst();

    expectFailure(() -> assertThat(waitingSeed.isEmpty()).isTrue());
  }

  private List<SimulatedMachine> injectFaultsIntoNewCell() {
    List<SimulatedMachine> voters = startCluster();
    simulation.faults.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? DOWNTIME_NANOS : 0, SECONDS.toNanos(5));
    simulation.operator.start(List.of(Operator.Order.SPLIT), new DurationRange(200, 400));
    simulation.events.waitUntilResolved(
        () -> voters.stream().allMatch(KnownWaitTest::hasNewGroup) ? null : "no split has started",
        SECONDS.toNanos(5));
    simulation.operator.stop();
    simulation.events.runFor(DOWNTIME_NANOS / 2);

    simulation.faults.injectFault(Fault.EMPTY_DISK, voters.get(0), DOWNTIME_NANOS);
    simulation.faults.injectFault(Fault.KILL, voters.get(1), DOWNTIME_NANOS);
    return voters;
  }

  private RecoveryReport requestRecovery(SimulatedMachine coordinator) {
    var reply = new CompletableFuture<Message>();
    simulation.operator.call(
        coordinator.getAddress(), new RecoverRequest(1, false, false, false), reply::complete);
    simulation.events.runUntil(reply::isDone, SECONDS.toNanos(60));
    return ((RecoverReply) reply.resultNow()).report();
  }

  private static boolean hasNewGroup(SimulatedMachine machine) {
    return machine.getReplicas().stream().anyMatch(replica -> replica.getCommitIndex() == 1);
  }

  /** Starts the first seed that has no spare node, and points that a split can separate. */
  private List<SimulatedMachine> foundCluster() {
    simulation =
        LongStream.range(0, 200)
            .mapToObj(seed -> new Simulation(Scenario.ABSENT_VOTER, seed, _ -> {}))
            .filter(candidate -> candidate.cluster.getMachines().size() == 3)
            .filter(
                candidate ->
                    candidate.environment.parameters().distribution() == VectorDistribution.UNIFORM)
            .findFirst()
            .orElseThrow();
    return simulation.cluster.getMachines();
  }

  private List<SimulatedMachine> startCluster() {
    foundCluster();
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("before the first fault");
    simulation.convergence.waitUntilConverged();
    return simulation.cluster.getMachines();
  }

  private void expectWait(KnownWait knownWait) {
    simulation.faults.waitUntilEnded();
    simulation.convergence.waitUntilConverged();
    expectFailure(
        () -> assertThat(knownWait.hasOccurred(simulation.environment.coverage())).isFalse());
  }
}
