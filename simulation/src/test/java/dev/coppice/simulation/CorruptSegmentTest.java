package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.storage.InMemoryDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to all open segments of a node. An exception that would stop the node fails the run. */
final class CorruptSegmentTest {
  private static final int DAMAGE_STRIDE_BYTES = 16;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void requestsSucceedWhilePeersReplaceReplicas(int seed) {
    Simulation simulation = startCluster(seed, 5);
    SimulatedMachine machine =
        simulation.cluster.getMachines().stream()
            .filter(candidate -> !listFiles(candidate, ".seg").isEmpty())
            .findFirst()
            .orElseThrow();
    corruptSegments(machine);

    sendRequests(simulation, seed);
    simulation.workload.requireSuccess("while one node had corrupt segments");

    assertThat(machine.isReady()).isTrue();
    assertThat(listFiles(machine, ".dropped")).isEmpty();
    simulation.convergence.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyVoterKeepsRunningAndPreservesItsFiles(int seed) {
    Simulation simulation = startCluster(seed, 1);
    SimulatedMachine machine = simulation.cluster.getMachines().getFirst();
    corruptSegments(machine);

    sendRequests(simulation, seed);
    simulation.events.runFor(SECONDS.toNanos(5));

    assertThat(machine.isReady()).isTrue();
    assertThat(listFiles(machine, ".dropped")).isNotEmpty();
  }

  /** With an even {@code seed} a write reads the damage first, and otherwise a get or a search. */
  private static void sendRequests(Simulation simulation, int seed) {
    if (seed % 2 == 0) {
      simulation.workload.upsertAll();
    } else {
      simulation.workload.readAll();
    }
  }

  private static Simulation startCluster(int seed, int nodeCount) {
    long candidateSeed = 1000L * seed;
    Simulation simulation;
    do {
      simulation = new Simulation(Scenario.RANDOM_FAULTS, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() != nodeCount);
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("before the damage");
    simulation.convergence.waitUntilConverged();
    simulation.events.runFor(SECONDS.toNanos(5));
    return simulation;
  }

  private static void corruptSegments(SimulatedMachine machine) {
    InMemoryDisk disk = machine.getDisk();
    for (String name : listFiles(machine, ".seg")) {
      for (int offset = 0; offset < disk.getSize(name); offset += DAMAGE_STRIDE_BYTES) {
        disk.corruptByte(name, offset);
      }
    }
  }

  private static List<String> listFiles(SimulatedMachine machine, String suffix) {
    return machine.getDisk().list().stream().filter(name -> name.endsWith(suffix)).toList();
  }
}
