package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.ReplicationMessage.PrepareGroup;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.ReplicaScripts.Voters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Scripts with a fault during the creation of a group, or a disk from before it. */
final class NewGroupScripts {
  private static final DurationRange FAULT_DELAY = new DurationRange(0.05, 60);
  private static final DurationRange LINK_DELAY = new DurationRange(1, 60);

  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(50);
  private static final long ABSENCE_NANOS = SECONDS.toNanos(20);
  private static final long SPLIT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private NewGroupScripts() {}

  /**
   * One voter of a new cell loses its disk or stays down, while another may be slow. No group may
   * wait for it.
   */
  static void failVoterOfNewCell(Simulation simulation) {
    EventQueue events = simulation.events;
    RandomGenerator random = events.getRandom();
    simulation.convergence.waitUntilConverged();
    if (random.nextBoolean()) {
      String slowAddress = simulation.cluster.chooseMachine().getAddress();
      long delayNanos = events.drawNanos(LINK_DELAY);
      simulation.faults.addRule(
          (_, destination, _) -> destination.equals(slowAddress) ? delayNanos : 0,
          SPLIT_TIMEOUT_NANOS);
    }
    Placement cell = splitCell(simulation);
    events.runFor(events.drawNanos(FAULT_DELAY));
    boolean isAbsent = simulation.cluster.getMachines().size() > 2 && random.nextInt(4) == 0;
    simulation.faults.injectFault(
        events.chooseElement(
            isAbsent
                ? List.of(Fault.KILL, Fault.POWER_LOSS)
                : List.of(Fault.EMPTY_DISK, Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.CORRUPT_LOG)),
        events.chooseElement(simulation.cluster.getVoters(cell)),
        isAbsent ? ABSENCE_NANOS : DOWNTIME_NANOS);
    if (isAbsent) {
      events.runFor(ABSENCE_NANOS - SECONDS.toNanos(1));
      if (simulation.cluster.getReadyMachines().stream()
          .flatMap(machine -> machine.getReplicas().stream())
          .anyMatch(Replica::isRecovering)) {
        throw new AssertionError("a replica waits for the only node that is down");
      }
    }
  }

  /** A new cell starts, and gains a member, without one voter. Then all nodes restart. */
  static void restartAfterVoterMissedCreation(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    Placement cell = splitCell(simulation);
    SimulatedMachine absent = events.chooseElement(simulation.cluster.getVoters(cell));
    simulation.faults.injectFault(Fault.POWER_LOSS, absent, SECONDS.toNanos(3));
    events.runFor(SECONDS.toNanos(1));
    simulation.operator.sendOrder(Order.ADD_LEARNER, cell);
    events.runFor(SECONDS.toNanos(1));
    simulation.faults.injectFault(
        Fault.CLUSTER_POWER_LOSS,
        simulation.cluster.getReadyMachines().getFirst(),
        SECONDS.toNanos(2));
  }

  /**
   * As {@link ReplicaScripts#loseDiskWhileReplicaLags}, but the old disk precedes the cell, and
   * receives the order that prepared its creation once more.
   */
  static void restoreDiskFromBeforeCell(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    boolean isFirstCell = events.getRandom().nextInt(3) == 0;
    Map<SimulatedMachine, InMemoryDisk> oldDisks = new HashMap<>();
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      oldDisks.put(
          machine,
          isFirstCell ? machine.getDiskHistory().getEarlySnapshot() : machine.getDisk().copy());
    }
    Placement created = isFirstCell ? null : splitCell(simulation);
    simulation.convergence.waitUntilConverged();
    List<Placement> cells = simulation.cluster.getCellPlacements();
    long label = created == null ? Ids.FIRST_LABEL : created.groupId();
    Placement cell =
        cells.stream().filter(each -> each.groupId() == label).findAny().orElse(cells.getFirst());
    Voters voters = ReplicaScripts.writeWhileVoterLags(simulation, cell);
    SimulatedMachine target = voters.target();
    simulation.faults.saveDisk(target, oldDisks.getOrDefault(target, new InMemoryDisk()));
    simulation.faults.injectFault(Fault.OLD_DISK, target, DOWNTIME_NANOS);
    ReplicaScripts.dropRaftMessages(simulation, voters.current());
    if (created != null && events.runUntil(target::isReady, SECONDS.toNanos(1))) {
      simulation.operator.call(target.getAddress(), new PrepareGroup(created), _ -> {});
    }
    ReplicaScripts.readUntilFaultsEnd(simulation, voters.lagging());
  }

  /** Returns the first placement of a new cell as soon as a node knows it, or else an old cell. */
  private static Placement splitCell(Simulation simulation) {
    SimulatedCluster cluster = simulation.cluster;
    Set<Long> oldGroupIds = cluster.getPlacements().keySet();
    Placement donor = simulation.events.chooseElement(cluster.getCellPlacements());
    simulation.operator.sendOrder(Order.SPLIT, donor);
    simulation.events.runUntil(
        () -> !oldGroupIds.containsAll(cluster.getPlacements().keySet()), SPLIT_TIMEOUT_NANOS);
    for (Placement cell : cluster.getCellPlacements()) {
      if (!oldGroupIds.contains(cell.groupId())) {
        simulation.environment.coverage().increment("new_cells_disturbed");
        return cell;
      }
    }
    return simulation.events.chooseElement(cluster.getCellPlacements());
  }
}
