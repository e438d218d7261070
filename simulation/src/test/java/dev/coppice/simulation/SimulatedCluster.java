package dev.coppice.simulation;

import dev.coppice.backup.store.Targets;
import dev.coppice.node.NodeConfig;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The machines of a run, and a global view of their state that no node has. */
final class SimulatedCluster {
  private static final int MAX_SEED_COUNT = 9;

  private final Environment environment;
  private final List<String> seeds;
  private final List<SimulatedMachine> machines = new ArrayList<>();

  SimulatedCluster(Environment environment) {
    this.environment = environment;
    seeds =
        IntStream.range(0, Math.min(MAX_SEED_COUNT, environment.parameters().nodeCount()))
            .mapToObj(SimulatedCluster::createAddress)
            .toList();
    while (machines.size() < environment.parameters().nodeCount()) {
      addMachine();
    }
    permitFounding();
  }

  /** Runs {@code init} on the first seed, as an operator does again after its power loss. */
  void permitFounding() {
    machines.getFirst().getDisk().permitFounding();
  }

  SimulatedMachine addMachine() {
    RunParameters parameters = environment.parameters();
    var config =
        new NodeConfig(
            createAddress(machines.size()),
            "",
            "",
            seeds,
            parameters.settings(),
            parameters.tuning(),
            parameters.planner(),
            Double.POSITIVE_INFINITY,
            "",
            /* socketId= */ machines.size() + 1,
            Targets::openStore);
    machines.add(new SimulatedMachine(environment, config));
    return machines.getLast();
  }

  List<String> getSeeds() {
    return seeds;
  }

  List<SimulatedMachine> getMachines() {
    return Collections.unmodifiableList(machines);
  }

  List<SimulatedMachine> getReadyMachines() {
    return machines.stream().filter(SimulatedMachine::isReady).toList();
  }

  SimulatedMachine chooseMachine() {
    return environment.events().chooseElement(machines);
  }

  /** Returns the newest placement of each group that a ready node knows and that is not retired. */
  Map<Long, Placement> getPlacements() {
    var placements = new TreeMap<Long, Placement>();
    List<SimulatedMachine> readyMachines = getReadyMachines();
    for (SimulatedMachine machine : readyMachines) {
      for (Placement placement : machine.getNode().getContext().map().getActivePlacements()) {
        placements.merge(
            placement.groupId(),
            placement,
            (first, second) -> second.version() > first.version() ? second : first);
      }
    }
    for (SimulatedMachine machine : readyMachines) {
      placements
          .keySet()
          .removeIf(
              groupId -> {
                Placement placement = machine.getNode().getContext().map().getPlacement(groupId);
                return placement != null && placement.isRetired();
              });
    }
    return placements;
  }

  List<Placement> getCellPlacements() {
    return getPlacements().values().stream()
        .filter(placement -> Ids.isCell(placement.groupId()))
        .toList();
  }

  /** Returns the ready machines among the voters. */
  List<SimulatedMachine> getVoters(Placement placement) {
    return getReadyMachines().stream()
        .filter(
            machine ->
                Arrays.stream(placement.voterNodeIds())
                    .anyMatch(nodeId -> nodeId == machine.getNodeId()))
        .toList();
  }

  /** Returns the machine that leads the group in the highest term, if any. */
  @Nullable SimulatedMachine findLeader(long groupId) {
    SimulatedMachine leader = null;
    long leaderTerm = 0;
    for (SimulatedMachine machine : machines) {
      Replica replica = machine.findReplica(groupId);
      if (replica != null && replica.getLeaderRole() != null && replica.getTerm() > leaderTerm) {
        leader = machine;
        leaderTerm = replica.getTerm();
      }
    }
    return leader;
  }

  /** Passes each later step of each machine to {@code listener}, after the turn that took it. */
  void watchSteps(BiConsumer<SimulatedMachine, StepDetector.Occurrence> listener) {
    machines.forEach(
        machine -> machine.setStepListener(occurrence -> listener.accept(machine, occurrence)));
  }

  void unwatchSteps() {
    machines.forEach(machine -> machine.setStepListener(null));
  }

  /** Traces every replica, and the placement that its node knows. */
  void traceState() {
    for (SimulatedMachine machine : getReadyMachines()) {
      environment.writeTrace(machine.getAddress() + " nodeId=" + machine.getNodeId());
      for (Replica replica : machine.getReplicas()) {
        Placement placement =
            machine.getNode().getContext().map().getPlacement(replica.getGroupId());
        environment.writeTrace(
            "  %s isLeader=%b isServing=%b isReconfiguring=%b hasUnfinishedWork=%b %s"
                .formatted(
                    replica,
                    replica.getLeaderRole() != null,
                    replica.isServing(),
                    replica.isReconfiguring(),
                    replica.getMachine().hasUnfinishedWork(),
                    placement == null ? "" : describePlacement(placement)));
      }
    }
    getPlacements()
        .forEach(
            (groupId, placement) ->
                environment.writeTrace(
                    Ids.formatGroup(groupId) + " " + describePlacement(placement)));
  }

  private static String describePlacement(Placement placement) {
    return "version=%d voters=%s learners=%s"
        .formatted(
            placement.version(),
            Arrays.toString(placement.voterNodeIds()),
            Arrays.toString(placement.learnerNodeIds()));
  }

  private static String createAddress(int index) {
    return "server" + index + ":1";
  }
}
