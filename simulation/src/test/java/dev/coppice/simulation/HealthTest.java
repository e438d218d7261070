package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * How soon the nodes of a cluster of five or more report a fault, and that they report no other.
 */
final class HealthTest {
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(5);
  private static final long OUTAGE_NANOS = SECONDS.toNanos(12);

  private Simulation simulation;
  private final List<SimulatedMachine> survivors = new ArrayList<>();

  static Stream<Arguments> listFaults() {
    return IntStream.range(0, Integer.getInteger("coppice.healthSeedCount", 4))
        .boxed()
        .flatMap(
            seed -> Stream.of(Fault.KILL, Fault.PAUSE).map(fault -> Arguments.of(fault, seed)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void reportsLostMajorityOfCell(Fault fault, int seed) {
    startCluster(seed);
    stopVoters(simulation.events.chooseElement(simulation.cluster.getCellPlacements()), 2, fault);
    checkReport(Kind.GROUPS_UNAVAILABLE);
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void reportsLostMajorityOfDirectory(Fault fault, int seed) {
    startCluster(seed);
    stopVoters(simulation.cluster.getPlacements().get(Ids.DIRECTORY), 3, fault);
    checkReport(Kind.DIRECTORY_UNAVAILABLE);
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void reportsNoUnavailableCellForOneAbsentNode(Fault fault, int seed) {
    startCluster(seed);
    stopVoters(simulation.cluster.getPlacements().get(Ids.DIRECTORY), 1, fault);
    for (long nanos = 0; nanos < 2 * OUTAGE_NANOS; nanos += MILLISECONDS.toNanos(100)) {
      simulation.events.runFor(MILLISECONDS.toNanos(100));
      assertThat(listHealths()).noneMatch(health -> health.hasProblem(Kind.GROUPS_UNAVAILABLE));
      if (nanos == MAX_DELAY_NANOS) {
        assertThat(listHealths())
            .allMatch(health -> health.hasProblem(Kind.NODES_DOWN))
            .allMatch(health -> health.getLevel() == Level.DEGRADED);
      }
    }
  }

  private void startCluster(int seed) {
    long candidateSeed = 100L * seed;
    do {
      simulation = new Simulation(Scenario.LOST_DISK, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() < 5
        || simulation.environment.parameters().planner().churnIntervalNanos() > 0);
    simulation.workload.upsertAll();
    simulation.convergence.waitUntilConverged();
    survivors.addAll(simulation.cluster.getMachines());
    simulation.events.runFor(SECONDS.toNanos(10) + MILLISECONDS.toNanos(130) * seed);
    assertThat(listHealths()).allMatch(health -> health.getLevel() == Level.HEALTHY);
  }

  private void stopVoters(Placement group, int voterCount, Fault fault) {
    var voters = new ArrayList<>(simulation.cluster.getVoters(group));
    Collections.shuffle(voters, simulation.events.getRandom());
    for (SimulatedMachine voter : voters.subList(0, voterCount)) {
      assertThat(simulation.faults.injectFault(fault, voter, OUTAGE_NANOS)).isTrue();
      survivors.remove(voter);
    }
  }

  private void checkReport(Kind kind) {
    simulation.events.runFor(MAX_DELAY_NANOS);
    assertThat(listHealths()).allMatch(health -> health.hasProblem(kind));
    var replies = new ArrayList<Message>();
    simulation.operator.call(
        survivors.getFirst().getAddress(), new StatusRequest(true), replies::add);
    simulation.events.runUntil(() -> !replies.isEmpty(), MAX_DELAY_NANOS);
    assertThat(StatusReplies.decode((StatusReply) replies.getFirst()).health().hasProblem(kind))
        .isTrue();

    simulation.faults.waitUntilEnded();
    simulation.convergence.waitUntilConverged();
    simulation.events.runFor(MAX_DELAY_NANOS);
    assertThat(listHealths()).allMatch(health -> health.getLevel() == Level.HEALTHY);
  }

  private List<ClusterHealth> listHealths() {
    return survivors.stream().map(machine -> machine.getNode().getClusterHealth()).toList();
  }
}
