package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Scripts that make one replica stale and then read from it. */
final class ReplicaScripts {

  /** The last one outlasts the demotion of the lagging voter. */
  private static final List<Duration> LAG_DURATIONS =
      List.of(Duration.ofMillis(2500), Duration.ofSeconds(4), Duration.ofSeconds(9));

  private static final long DEMOTION_NANOS = SECONDS.toNanos(12);
  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(50);
  private static final DurationRange OUTAGE_DURATION = new DurationRange(3000, 12_000);
  private static final DurationRange BURST_INTERVAL = new DurationRange(50, 600);
  private static final DurationRange ORDER_INTERVAL = new DurationRange(50, 1000);
  private static final DurationRange ABSENCE_DURATION = new DurationRange(700, 5000);
  private static final DurationRange READ_INTERVAL = new DurationRange(20, 600);
  private static final DurationRange LINK_DELAY = new DurationRange(10, 400);
  private static final List<Order> HANDOFF_ORDERS = List.of(Order.SPLIT, Order.MERGE);

  /** The roles of a cell's voters in the loss of the target's disk. */
  record Voters(SimulatedMachine target, SimulatedMachine lagging, SimulatedMachine current) {}

  private ReplicaScripts() {}

  /**
   * Cuts off a leader or follower that has just served a read, and perhaps pauses it. The others
   * hand its leaves away and overwrite its points, while a client keeps asking it.
   */
  static void cutOffReplica(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(BURST_INTERVAL);
    events.runFor(events.drawNanos(ORDER_INTERVAL));
    Placement cell = events.chooseElement(simulation.cluster.getCellPlacements());
    SimulatedMachine leader = simulation.cluster.findLeader(cell.groupId());
    SimulatedMachine target =
        leader != null && events.getRandom().nextBoolean()
            ? leader
            : events.chooseElement(simulation.cluster.getVoters(cell));
    simulation.workload.readAllFrom(target);
    events.runFor(MILLISECONDS.toNanos(30));
    long durationNanos = events.drawNanos(ABSENCE_DURATION);
    simulation.faults.injectFault(Fault.ISOLATION, target, durationNanos);
    if (events.getRandom().nextBoolean()) {
      simulation.faults.injectFault(
          Fault.PAUSE, target, events.getRandom().nextLong(durationNanos));
    }
    simulation.operator.start(HANDOFF_ORDERS, ORDER_INTERVAL);
    readUntilFaultsEnd(simulation, target);
  }

  /** Delays what each node receives from the others, in turn, and reads from it after writes. */
  static void delayEachReplica(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(BURST_INTERVAL);
    simulation.operator.start(List.of(Order.values()), ORDER_INTERVAL);
    for (SimulatedMachine target : simulation.cluster.getMachines()) {
      long delayNanos = events.drawNanos(LINK_DELAY);
      simulation.faults.addRule(
          (_, destination, type) ->
              destination.equals(target.getAddress()) && type.equals("RaftBatch") ? delayNanos : 0,
          2 * delayNanos);
      simulation.workload.sendBurst(12);
      readUntilFaultsEnd(simulation, target);
    }
  }

  /** Deletes, compacts and splits while a node is down. It must not revive a point. */
  static void restartStaleReplica(Simulation simulation) {
    EventQueue events = simulation.events;
    SimulatedMachine target = simulation.cluster.chooseMachine();
    events.runFor(events.drawNanos(ORDER_INTERVAL));
    simulation.faults.injectFault(Fault.KILL, target, events.drawNanos(ABSENCE_DURATION));
    simulation.workload.deleteHalf();
    simulation.operator.start(HANDOFF_ORDERS, ORDER_INTERVAL);
    simulation.faults.waitUntilEnded();
    events.runUntil(target::isReady, SECONDS.toNanos(5));
    simulation.workload.readAllFrom(target);
    simulation.operator.sendOrder(Order.TRANSFER_LEADER);
    events.runFor(events.drawNanos(READ_INTERVAL));
    simulation.workload.readAllFrom(target);
  }

  /**
   * Two voters of a cell acknowledge writes that the third misses. One of the two then returns with
   * an empty or old disk, and Raft messages reach only it and the lagging voter: as its old self it
   * would elect a leader that lacks the writes.
   */
  static void loseDiskWhileReplicaLags(Simulation simulation) {
    Voters voters = writeWhileVoterLags(simulation);
    simulation.faults.injectFault(
        simulation.events.chooseElement(List.of(Fault.EMPTY_DISK, Fault.OLD_DISK)),
        voters.target(),
        DOWNTIME_NANOS);
    dropRaftMessages(simulation, voters.current());
    readUntilFaultsEnd(simulation, voters.lagging());
  }

  static void dropRaftMessages(Simulation simulation, SimulatedMachine machine) {
    String address = machine.getAddress();
    simulation.faults.addRule(
        (source, destination, type) ->
            type.equals("RaftBatch") && (source.equals(address) || destination.equals(address))
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(3));
  }

  /**
   * As {@link #loseDiskWhileReplicaLags}, but the only voter that has the writes is paused, cut off
   * or down while the other returns with an old disk, perhaps several times.
   */
  static void restoreDiskWhileVoterIsAbsent(Simulation simulation) {
    EventQueue events = simulation.events;
    Voters voters = writeWhileVoterLags(simulation);
    long outageNanos = events.drawNanos(OUTAGE_DURATION);
    simulation.faults.injectFault(
        events.chooseElement(List.of(Fault.PAUSE, Fault.ISOLATION, Fault.KILL, Fault.POWER_LOSS)),
        voters.current(),
        outageNanos);
    simulation.faults.injectFault(Fault.OLD_DISK, voters.target(), DOWNTIME_NANOS);
    for (int restartCount = events.getRandom().nextInt(3); restartCount > 0; restartCount--) {
      events.runFor(events.drawNanos(READ_INTERVAL));
      simulation.faults.injectFault(
          events.chooseElement(List.of(Fault.KILL, Fault.POWER_LOSS)),
          voters.target(),
          DOWNTIME_NANOS);
    }
    readUntilFaultsEnd(simulation, voters.lagging());
  }

  /**
   * One node stays down for long, and another restarts from its own, an old or an empty disk. The
   * cluster must serve again without the first, and without an operator. If all others reboot, the
   * seed can meet {@link KnownWait#REBOOTS_BESIDE_DEMOTED_VOTER}.
   */
  static void restartWhileNodeIsDown(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    var machines = new ArrayList<>(simulation.cluster.getMachines());
    Collections.shuffle(machines, events.getRandom());
    simulation.faults.injectFault(
        events.chooseElement(List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE)),
        machines.get(0),
        3 * DEMOTION_NANOS);
    if (events.getRandom().nextBoolean()) {
      simulation.workload.upsertAll();
    }
    events.runFor(DEMOTION_NANOS);
    Fault fault =
        events.chooseElement(
            List.of(Fault.KILL, Fault.CLUSTER_POWER_LOSS, Fault.OLD_DISK, Fault.EMPTY_DISK));
    for (SimulatedMachine target :
        machines.subList(1, fault == Fault.CLUSTER_POWER_LOSS ? machines.size() : 2)) {
      simulation.faults.injectFault(
          fault == Fault.CLUSTER_POWER_LOSS ? Fault.POWER_LOSS : fault, target, DOWNTIME_NANOS);
    }
    if (fault == Fault.CLUSTER_POWER_LOSS) {
      events.schedule(DEMOTION_NANOS / 2, () -> releaseGroupsThatAwaitDemotedVoters(simulation));
    }
    events.runFor(DEMOTION_NANOS);
    simulation.workload.takeFailure();
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("after " + fault + " while one node was down");
    simulation.workload.readAll();
    simulation.workload.requireSuccess("after " + fault + " while one node was down");
  }

  private static void releaseGroupsThatAwaitDemotedVoters(Simulation simulation) {
    for (SimulatedMachine machine : simulation.cluster.getReadyMachines()) {
      machine.getReplicas().stream()
          .filter(Replica::awaitsDemotedVoters)
          .forEach(
              replica ->
                  KnownWait.REBOOTS_BESIDE_DEMOTED_VOTER.releaseReplica(
                      simulation.environment, machine, replica));
    }
  }

  /** Saves the target's disk, and then writes all points while the lagging voter is cut off. */
  static Voters writeWhileVoterLags(Simulation simulation) {
    simulation.convergence.waitUntilConverged();
    return writeWhileVoterLags(
        simulation, simulation.events.chooseElement(simulation.cluster.getCellPlacements()));
  }

  static Voters writeWhileVoterLags(Simulation simulation, Placement cell) {
    EventQueue events = simulation.events;
    long lagNanos = events.chooseElement(LAG_DURATIONS).toNanos();
    var machines = new ArrayList<>(simulation.cluster.getVoters(cell));
    Collections.shuffle(machines, events.getRandom());
    var voters = new Voters(machines.get(0), machines.get(1), machines.get(2));

    simulation.faults.injectFault(Fault.ISOLATION, voters.lagging(), lagNanos);
    events.runFor(DOWNTIME_NANOS);
    simulation.faults.saveDisk(voters.target());
    simulation.workload.upsertAll();
    events.runFor(lagNanos - 2 * DOWNTIME_NANOS);
    return voters;
  }

  static void readUntilFaultsEnd(Simulation simulation, SimulatedMachine machine) {
    EventQueue events = simulation.events;
    while (events.getNowNanos() < simulation.faults.getEndNanos()) {
      simulation.workload.readAllFrom(machine);
      events.runFor(events.drawNanos(READ_INTERVAL));
    }
  }
}
