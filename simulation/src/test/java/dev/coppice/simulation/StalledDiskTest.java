package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of a node stops completing writes, while the node answers its peers. */
final class StalledDiskTest {
  private static final long STALL_NANOS = SECONDS.toNanos(60);

  private Simulation simulation;
  private SimulatedMachine stalled;
  private List<SimulatedMachine> others;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeGivesUpLeadershipsAndVotesUntilItsDiskWorks(int seed) {
    stallShardLeader(seed);

    assertThat(stalled.getReplicas()).allMatch(replica -> replica.getLeaderRole() == null);
    assertThat(stalled.getNode().isRecovered()).isFalse();
    assertThat(getPlacements())
        .allSatisfy(
            placement ->
                assertThat(placement.getActiveVoterNodeIds()).doesNotContain(stalled.getNodeId()));
    assertThat(requireNonNull(others.getFirst().getNode().getClusterHealth()).problems())
        .filteredOn(problem -> problem.kind() == Kind.NODES_DOWN)
        .singleElement()
        .matches(problem -> problem.message().endsWith("stalled disk: " + stalled.getAddress()));

    simulation.events.runFor(STALL_NANOS);
    assertThat(stalled.getNode().isRecovered()).isTrue();
    assertThat(getPlacements()).allMatch(placement -> placement.demotedNodeIds().length == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void groupsServeAfterAnotherNodeRestarts(int seed) {
    stallShardLeader(seed);
    others.getFirst().crash(SECONDS.toNanos(1), /* isPowerLoss= */ false);
    simulation.events.runFor(SECONDS.toNanos(8));

    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("with a stalled disk, after a restart");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicasMoveToOtherNodesWhileTheDiskIsStalled(int seed) {
    stallShardLeader(seed, 6);
    simulation.events.runFor(SECONDS.toNanos(30));

    assertThat(getPlacements())
        .allSatisfy(
            placement ->
                assertThat(placement.voterNodeIds())
                    .hasSizeGreaterThanOrEqualTo(3)
                    .doesNotContain(stalled.getNodeId()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writesResumeWhenTheFirstOfTwoStalledDisksWorks(int seed) {
    startCluster(seed, 3);
    others.getFirst().getWorkers().stallLane(Lane.LOG, SECONDS.toNanos(13));
    simulation.workload.upsertAll();
    simulation.events.runFor(SECONDS.toNanos(2));
    stalled.getWorkers().stallLane(Lane.LOG, 10 * STALL_NANOS);
    simulation.events.runFor(SECONDS.toNanos(30));

    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("after one of two stalls has ended");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void writesResumeWhenANodeReturnsThatStoppedBeforeTheStall(int seed) {
    startCluster(seed, 3);
    simulation.events.runFor(SECONDS.toNanos(10));
    others.getFirst().crash(SECONDS.toNanos(13), /* isPowerLoss= */ false);
    simulation.workload.upsertAll();
    simulation.events.runFor(SECONDS.toNanos(2));
    stalled.getWorkers().stallLane(Lane.LOG, 10 * STALL_NANOS);
    simulation.events.runFor(SECONDS.toNanos(30));

    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("with a stalled disk, after another node's return");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsContinueWhileTwoDisksAreStalled(int seed) {
    startCluster(seed, 3);
    stalled.getWorkers().stallLane(Lane.LOG, 10 * STALL_NANOS);
    simulation.workload.upsertAll();
    simulation.events.runFor(SECONDS.toNanos(3));
    others.getFirst().getWorkers().stallLane(Lane.LOG, 10 * STALL_NANOS);
    simulation.events.runFor(SECONDS.toNanos(15));

    simulation.workload.readAll();
    simulation.workload.requireSuccess("with two stalled disks");
  }

  /** The second disk stalls directly after the leader has appended the demotion. */
  @Test
  void statusReportsAGroupWhoseDemotionCannotCommit() {
    startCluster(0, 3);
    others.getFirst().getWorkers().stallLane(Lane.LOG, SECONDS.toNanos(13));
    simulation.workload.upsertAll();
    for (int step = 0; step < 1_000_000 && !leadsGroupOfTwoVoters(); step++) {
      simulation.events.runFor(MICROSECONDS.toNanos(10));
    }
    others.getLast().getWorkers().stallLane(Lane.LOG, 10 * STALL_NANOS);
    simulation.events.runFor(SECONDS.toNanos(30));
    assertThat(leadsGroupOfTwoVoters()).isTrue();

    ClusterHealth health = requireNonNull(stalled.getNode().getClusterHealth());
    assertThat(health.problems())
        .filteredOn(problem -> problem.kind() == Kind.GROUPS_UNAVAILABLE)
        .singleElement()
        .matches(
            problem ->
                problem.message().contains("stalled disk of " + others.getLast().getAddress()));
  }

  private boolean leadsGroupOfTwoVoters() {
    return stalled.getReplicas().stream()
        .anyMatch(
            replica ->
                replica.getGroupId() == Ids.getShardGroupId(0)
                    && replica.getLeaderRole() != null
                    && replica.getVoterNodeIds().length == 2);
  }

  private void stallShardLeader(int seed) {
    stallShardLeader(seed, 3);
  }

  private void stallShardLeader(int seed, int nodeCount) {
    startCluster(seed, nodeCount);
    stalled.getWorkers().stallLane(Lane.LOG, STALL_NANOS);
    simulation.workload.upsertAll();
    simulation.events.runFor(SECONDS.toNanos(15));
  }

  private void startCluster(int seed, int nodeCount) {
    long candidateSeed = 1000L * seed;
    do {
      simulation = new Simulation(Scenario.STEADY_STATE, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() != nodeCount);
    simulation.convergence.waitUntilConverged();
    simulation.events.runUntil(
        () -> simulation.cluster.getMachines().stream().anyMatch(StalledDiskTest::leadsFirstShard),
        SECONDS.toNanos(5));
    stalled =
        simulation.cluster.getMachines().stream()
            .filter(StalledDiskTest::leadsFirstShard)
            .findFirst()
            .orElseThrow();
    others = simulation.cluster.getMachines().stream().filter(other -> other != stalled).toList();
  }

  private static boolean leadsFirstShard(SimulatedMachine machine) {
    return machine.getReplicas().stream()
        .anyMatch(
            replica ->
                replica.getGroupId() == Ids.getShardGroupId(0) && replica.getLeaderRole() != null);
  }

  private List<Placement> getPlacements() {
    return List.copyOf(others.getFirst().getNode().getContext().map().getActivePlacements());
  }
}
