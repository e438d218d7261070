package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.ClusterHealth.Level;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When three production nodes serve after restarts, when they wait, and what they report. */
final class RestartRuleTest {
  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(100);
  private static final long OUTAGE_NANOS = SECONDS.toNanos(60);

  private Simulation simulation;
  private SimulatedMachine target;
  private SimulatedMachine absent;
  private SimulatedMachine other;

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS", "OLD_DISK"})
  void restartedNodeKeepsItsIdentityAndRecovers(Fault fault) {
    startCluster(Scenario.LOST_DISK, 0);
    long nodeId = target.getNodeId();
    for (int round = 0; round < 5; round++) {
      simulation.faults.saveDisk(target);
      writePoints();
      assertThat(simulation.faults.injectFault(fault, target, DOWNTIME_NANOS)).isTrue();
      assertThat(simulation.events.runUntil(target::isRecovered, SECONDS.toNanos(3))).isTrue();
      assertThat(target.getNodeId()).isEqualTo(nodeId);
    }
    simulation.faults.injectFault(Fault.KILL, absent, OUTAGE_NANOS);
    checkService();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restartSoonAfterAnotherFailureWaitsAndNamesTheAbsentNode(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    simulation.faults.injectFault(Fault.KILL, absent, OUTAGE_NANOS);
    reboot(target);
    simulation.events.runFor(SECONDS.toNanos(10));

    assertThat(target.isReady()).isTrue();
    assertThat(target.isRecovered()).isFalse();
    List<Problem> outages = fetchOutages(other);
    assertThat(outages.stream().mapToLong(Problem::count).sum())
        .isEqualTo(other.getReplicas().size());
    assertThat(outages)
        .allSatisfy(
            outage -> assertThat(outage.message()).contains(absent.getAddress(), "--trust-disks"));
    simulation.workload.upsertAll();
    assertThat(simulation.workload.takeFailure()).contains(absent.getAddress(), "coppice recover");

    simulation.faults.waitUntilEnded();
    simulation.convergence.waitUntilConverged();
    assertThat(fetchOutages(other)).isEmpty();
    checkService();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restartOfAllButOneWaitsUntilTheDisksAreTrusted(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    restartAllButOne();
    simulation.workload.readAll();
    assertThat(simulation.workload.takeFailure()).isNotNull();

    for (SimulatedMachine machine : List.of(target, other)) {
      machine.getProcess().execute(() -> machine.getReplicas().forEach(Replica::trustDisk));
    }
    checkService();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldAndEmptyDiskTogetherStopTheirGroups(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    simulation.faults.injectFault(Fault.ISOLATION, other, SECONDS.toNanos(3));
    InMemoryDisk oldDisk = target.getDisk().copy();
    simulation.workload.upsertAll();
    simulation.faults.waitUntilEnded();
    List.of(target, absent).forEach(machine -> machine.crash(DOWNTIME_NANOS, false));
    target.replaceDisk(oldDisk);
    absent.replaceDisk(new InMemoryDisk());
    simulation.events.runFor(SECONDS.toNanos(20));
    assertThat(readAndGetFailure()).isNotNull();
  }

  /** The third node lags and keeps running, so no disk has the last writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoOldDisksStopTheirGroupsUntilTheyAreTrusted(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    simulation.faults.injectFault(Fault.ISOLATION, other, SECONDS.toNanos(3));
    InMemoryDisk targetDisk = target.getDisk().copy();
    InMemoryDisk absentDisk = absent.getDisk().copy();
    writePoints();
    restoreWithoutReboot(target, targetDisk);
    restoreWithoutReboot(absent, absentDisk);
    simulation.events.runFor(SECONDS.toNanos(20));
    assertThat(readAndGetFailure()).isNotNull();
    assertThat(fetchOutages(target)).isNotEmpty();

    for (SimulatedMachine machine : List.of(target, absent)) {
      machine.getProcess().execute(() -> machine.getReplicas().forEach(Replica::trustDisk));
    }
    simulation.events.runFor(SECONDS.toNanos(10));
    writePoints();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneOldDiskWithoutARebootServesAfterAllRestart(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    InMemoryDisk oldDisk = target.getDisk().copy();
    writePoints();
    restoreWithoutReboot(target, oldDisk);
    List.of(absent, other).forEach(machine -> machine.crash(DOWNTIME_NANOS, false));
    simulation.events.runFor(SECONDS.toNanos(3));
    checkService();
  }

  private void restoreWithoutReboot(SimulatedMachine machine, InMemoryDisk oldDisk) {
    oldDisk.adoptCommitPositions(machine.getDisk());
    machine.crash(DOWNTIME_NANOS, false);
    machine.replaceDisk(oldDisk);
  }

  /** The price of trusting disks: nothing tells the snapshot from a restart. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void divergedGroupsHaltAndTheirNodesKeepRunning(int seed) {
    startCluster(Scenario.LOST_DISK, seed);
    ReplicaScripts.Voters voters = ReplicaScripts.writeWhileVoterLags(simulation);
    simulation.faults.injectFault(Fault.PAUSE, voters.current(), SECONDS.toNanos(8));
    simulation.faults.injectFault(Fault.OLD_DISK, voters.target(), DOWNTIME_NANOS);
    SimulatedMachine restored = voters.target();
    assertThat(simulation.events.runUntil(restored::isReady, SECONDS.toNanos(3))).isTrue();
    restored.getProcess().execute(() -> restored.getReplicas().forEach(Replica::trustDisk));
    simulation.events.runFor(SECONDS.toNanos(15));
    List<Long> haltedGroupIds = getHaltedGroupIds(voters.current());
    assertThat(haltedGroupIds).isNotEmpty();
    assertThat(getHaltedGroupIds(voters.lagging())).isEqualTo(haltedGroupIds);

    simulation.faults.injectFault(Fault.CLUSTER_POWER_LOSS, voters.current(), DOWNTIME_NANOS);
    simulation.events.runFor(SECONDS.toNanos(5));
    assertThat(getHaltedGroupIds(voters.current())).isEqualTo(haltedGroupIds);
    assertThat(readAndGetFailure())
        .containsAnyOf("partial result", "is unavailable", "did not answer");
  }

  private static List<Long> getHaltedGroupIds(SimulatedMachine machine) {
    return machine.getReplicas().stream()
        .filter(Replica::isHalted)
        .map(Replica::getGroupId)
        .sorted()
        .toList();
  }

  /** Uses the first seed from {@code 100 * seed} on that gives three nodes. */
  private void startCluster(Scenario scenario, int seed) {
    long candidateSeed = 100L * seed;
    do {
      simulation = new Simulation(scenario, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() != 3);
    writePoints();
    simulation.convergence.waitUntilConverged();
    target = simulation.cluster.getMachines().get(seed);
    absent = simulation.cluster.getMachines().get((seed + 1) % 3);
    other = simulation.cluster.getMachines().get((seed + 2) % 3);
  }

  private void restartAllButOne() {
    simulation.faults.injectFault(Fault.KILL, absent, OUTAGE_NANOS);
    reboot(target);
    reboot(other);
    simulation.events.runFor(SECONDS.toNanos(3));
  }

  private void reboot(SimulatedMachine machine) {
    simulation.faults.injectFault(Fault.KILL, machine, DOWNTIME_NANOS);
    machine.getDisk().eraseCommitPositions();
  }

  private List<Problem> fetchOutages(SimulatedMachine machine) {
    var replies = new ArrayList<Message>();
    simulation.operator.call(machine.getAddress(), new StatusRequest(true), replies::add);
    simulation.events.runUntil(() -> !replies.isEmpty(), SECONDS.toNanos(5));
    return StatusReplies.decode((StatusReply) replies.getFirst()).health().problems().stream()
        .filter(problem -> problem.kind().getLevel() == Level.UNAVAILABLE)
        .toList();
  }

  private void writePoints() {
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("although every group has a quorum");
  }

  private void checkService() {
    simulation.events.runFor(SECONDS.toNanos(2));
    simulation.workload.readAll();
    simulation.workload.requireSuccess("although every group has a quorum");
    writePoints();
    simulation.workload.getHistory().checkEvents(simulation.environment.coverage());
  }

  private @Nullable String readAndGetFailure() {
    simulation.workload.takeFailure();
    simulation.workload.readAll();
    String failure = simulation.workload.takeFailure();
    simulation.workload.getHistory().checkEvents(simulation.environment.coverage());
    return failure;
  }
}
