package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule of {@code RollbackDetector}, on three production nodes. */
final class RollbackWitnessTest {
  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(100);

  private Simulation simulation;
  private SimulatedMachine target;
  private SimulatedMachine witness;
  private SimulatedMachine other;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldSnapshotNeverBecomesReady(int seed) {
    startCluster(seed);
    long oldNodeId = target.getNodeId();
    simulation.faults.saveDisk(target);
    writePoints();
    simulation.faults.inject(Fault.OLD_SNAPSHOT, target, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(5))).isTrue();
    assertThat(getDetectionCount()).isOne();
    assertThat(target.getNodeId()).isNotEqualTo(oldNodeId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void intactDiskKeepsItsIdentityAfterPowerLoss(int seed) {
    startCluster(seed);
    long nodeId = target.getNodeId();
    for (int round = 0; round < 10; round++) {
      simulation.workload.upsertAll();
      simulation.events.runFor(MILLISECONDS.toNanos(5L * round));
      simulation.faults.inject(Fault.POWER_LOSS, target, DOWNTIME_NANOS);
      assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(5))).isTrue();
      assertThat(target.getNodeId()).isEqualTo(nodeId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void witnessesRememberAcrossTheirOwnPowerLoss(int seed) {
    startCluster(seed);
    simulation.faults.saveDisk(target);
    writePoints();
    simulation.events.runFor(SECONDS.toNanos(1));
    simulation.faults.inject(Fault.OLD_SNAPSHOT, target, 5 * DOWNTIME_NANOS);
    simulation.faults.inject(Fault.POWER_LOSS, witness, DOWNTIME_NANOS);
    simulation.faults.inject(Fault.POWER_LOSS, other, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(5))).isTrue();
    assertThat(getDetectionCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restartedNodeWaitsWhileNoPeerAnswers(int seed) {
    startCluster(seed);
    simulation.faults.inject(Fault.ISOLATION, target, SECONDS.toNanos(10));
    simulation.faults.inject(Fault.KILL, target, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(9))).isFalse();
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(3))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void silentWitnessRejectsOldSnapshotWhenItReturns(int seed) {
    startCluster(seed);
    long oldNodeId = target.getNodeId();
    // The other node sees nothing newer than the copy, and later forms no majority with the target.
    simulation.faults.inject(Fault.ISOLATION, other, SECONDS.toNanos(3));
    simulation.faults.addRule(
        (source, destination, type) ->
            type.equals("RaftBatch") && List.of(source, destination).contains(other.getAddress())
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(20));
    simulation.events.runFor(DOWNTIME_NANOS);
    simulation.faults.saveDisk(target);
    simulation.workload.upsertAll();
    simulation.events.runFor(MILLISECONDS.toNanos(2900));
    simulation.faults.addRule(
        (_, _, type) -> type.equals("NodeReport") ? Rule.DROP : 0, SECONDS.toNanos(15));
    simulation.faults.inject(Fault.OLD_SNAPSHOT, target, DOWNTIME_NANOS);
    simulation.faults.inject(Fault.ISOLATION, witness, SECONDS.toNanos(5));

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(1))).isFalse();
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(2))).isTrue();
    assertThat(target.getNodeId()).isEqualTo(oldNodeId);
    // The question to the witness has expired by the time it returns, so it must object unasked.
    assertThat(simulation.events.runUntil(() -> getDetectionCount() == 1, SECONDS.toNanos(10)))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS"})
  void restartedNodeServesWhileAPeerIsDown(Fault restart) {
    startCluster(0);
    simulation.faults.inject(Fault.KILL, witness, SECONDS.toNanos(60));
    simulation.faults.inject(restart, target, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(2))).isTrue();
    writePoints();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void movedDiskWaitsForEveryWitnessOnceAndKeepsItsIdentity(int seed) {
    startCluster(seed);
    long nodeId = target.getNodeId();
    simulation.faults.inject(Fault.PAUSE, witness, SECONDS.toNanos(10));
    simulation.faults.inject(Fault.MOVED_DISK, target, DOWNTIME_NANOS);
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(4))).isFalse();
    simulation.faults.inject(Fault.KILL, target, DOWNTIME_NANOS);
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(5))).isFalse();
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(3))).isTrue();
    assertThat(target.getNodeId()).isEqualTo(nodeId);

    simulation.faults.inject(Fault.PAUSE, witness, SECONDS.toNanos(10));
    simulation.faults.inject(Fault.KILL, target, DOWNTIME_NANOS);
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(2))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void allDisksCanMoveAtOnce(int seed) {
    startCluster(seed);
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      simulation.faults.inject(Fault.MOVED_DISK, machine, DOWNTIME_NANOS);
    }
    simulation.convergence.waitUntilConverged();
    simulation.workload.readAll();
    simulation.workload.requireSuccess("after the move");
    simulation.workload.getHistory().check(simulation.environment.coverage());
    assertThat(getDetectionCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acceptedCopyServesWhileAPeerIsDown(int seed) {
    startCluster(seed);
    simulation.faults.inject(Fault.KILL, witness, SECONDS.toNanos(60));
    simulation.faults.inject(Fault.MOVED_DISK, target, DOWNTIME_NANOS);
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(5))).isFalse();
    target.getDisk().create(NodeStore.ACCEPT_COPY_FILE).close();
    simulation.faults.inject(Fault.KILL, target, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(2))).isTrue();
    assertThat(target.getDisk().list()).doesNotContain(NodeStore.ACCEPT_COPY_FILE);
    writePoints();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void movedDiskStopsWaitingForAWitnessThatItsGroupsHaveReplaced(int seed) {
    startCluster(seed);
    for (int count = 0; count < 4; count++) {
      simulation.cluster.addMachine();
    }
    simulation.convergence.waitUntilConverged();
    // One at a time, so that no group loses its majority. The target's map still names the witness.
    simulation.faults.inject(Fault.MOVED_DISK, target, SECONDS.toNanos(60));
    simulation.events.runFor(SECONDS.toNanos(30));
    simulation.faults.inject(Fault.KILL, witness, SECONDS.toNanos(600));
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(33))).isTrue();
  }

  @Test
  void copyFromBeforeTheNodeJoinedNeverBecomesReady() {
    startCluster(0);
    SimulatedMachine added = simulation.cluster.addMachine();
    simulation.faults.inject(Fault.ISOLATION, added, SECONDS.toNanos(1));
    simulation.events.runFor(5 * DOWNTIME_NANOS);
    simulation.faults.saveDisk(added);
    simulation.convergence.waitUntilConverged();
    simulation.faults.inject(Fault.OLD_DISK, added, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(added::isReady, SECONDS.toNanos(5))).isTrue();
    assertThat(getDetectionCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void eachWitnessOfAMoveDetectsAReturnToTheOriginal(int seed) {
    startCluster(seed);
    // The other node hears only the questions of the moved one, and then loses power.
    simulation.faults.addRule(
        (source, destination, type) ->
            source.equals(target.getAddress())
                    && destination.equals(other.getAddress())
                    && !type.equals("WitnessRequest")
                    && !type.equals("SyncRequest")
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(60));
    simulation.events.runFor(DOWNTIME_NANOS);
    simulation.faults.saveDisk(target);
    simulation.faults.inject(Fault.MOVED_DISK, target, DOWNTIME_NANOS);
    assertThat(simulation.events.runUntil(target::isReady, SECONDS.toNanos(2))).isTrue();
    simulation.faults.inject(Fault.POWER_LOSS, other, DOWNTIME_NANOS);
    simulation.faults.inject(Fault.PAUSE, witness, SECONDS.toNanos(20));
    simulation.faults.inject(Fault.OLD_SNAPSHOT, target, DOWNTIME_NANOS);

    assertThat(simulation.events.runUntil(() -> getDetectionCount() == 1, SECONDS.toNanos(1)))
        .isTrue();
  }

  /** The case that the guarantees exclude: nothing tells the snapshot from a restart. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void witnessThatReturnsTooLateHaltsTheDivergedGroupsAndKeepsRunning(int seed) {
    startCluster(seed);
    ReplicaScripts.Voters voters = ReplicaScripts.writeWhileVoterLags(simulation);
    simulation.faults.inject(Fault.PAUSE, voters.witness(), SECONDS.toNanos(8));
    simulation.faults.inject(Fault.OLD_SNAPSHOT, voters.target(), DOWNTIME_NANOS);
    simulation.events.runFor(SECONDS.toNanos(15));
    List<Long> haltedGroupIds = getHaltedGroupIds(voters.witness());
    assertThat(haltedGroupIds).isNotEmpty();
    assertThat(getHaltedGroupIds(voters.lagging())).isEqualTo(haltedGroupIds);

    simulation.faults.inject(Fault.CLUSTER_POWER_LOSS, voters.witness(), DOWNTIME_NANOS);
    simulation.events.runFor(SECONDS.toNanos(5));
    assertThat(getHaltedGroupIds(voters.witness())).isEqualTo(haltedGroupIds);
    simulation.workload.takeFailure();
    simulation.workload.readAll();
    assertThat(simulation.workload.takeFailure()).containsAnyOf("partial result", "is unavailable");
    simulation.workload.getHistory().check(simulation.environment.coverage());
  }

  private static List<Long> getHaltedGroupIds(SimulatedMachine machine) {
    return machine.getReplicas().stream()
        .filter(Replica::isHalted)
        .map(Replica::getGroupId)
        .sorted()
        .toList();
  }

  /** Uses the first seed from {@code 100 * seed} on that gives three nodes. */
  private void startCluster(int seed) {
    long candidateSeed = 100L * seed;
    do {
      simulation = new Simulation(Scenario.LOST_DISK, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() != 3);
    writePoints();
    simulation.convergence.waitUntilConverged();
    target = simulation.cluster.getMachines().get(seed);
    witness = simulation.cluster.getMachines().get((seed + 1) % 3);
    other = simulation.cluster.getMachines().get((seed + 2) % 3);
  }

  private void writePoints() {
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("without a fault");
    simulation.events.runFor(SECONDS.toNanos(1));
  }

  private long getDetectionCount() {
    return simulation.environment.coverage().getCount("rollbacks_detected");
  }
}
