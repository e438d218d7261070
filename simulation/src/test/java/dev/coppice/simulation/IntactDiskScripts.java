package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.simulation.ReplicaScripts.Voters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Scripts that restart nodes without a reboot, so that their machines remember the last sync. */
final class IntactDiskScripts {
  private static final long DOWNTIME_NANOS = MILLISECONDS.toNanos(50);
  private static final long RECOVERY_NANOS = SECONDS.toNanos(8);
  private static final DurationRange BURST_INTERVAL = new DurationRange(20, 300);
  private static final DurationRange RESTART_INTERVAL = new DurationRange(1, 600);
  private static final DurationRange OUTAGE_DURATION = new DurationRange(3000, 12_000);
  private static final DurationRange FAULT_INTERVAL = new DurationRange(50, 4000);
  private static final DurationRange FAULT_DURATION = new DurationRange(20, 6000);

  private IntactDiskScripts() {}

  /**
   * One node fails or loses its disk, and any others restart before its demotion. The cluster must
   * serve again without the first, and without an operator.
   */
  static void restartBeforeDemotion(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    simulation.workload.start(BURST_INTERVAL);
    events.runFor(events.drawNanos(RESTART_INTERVAL));
    var machines = new ArrayList<>(simulation.cluster.getMachines());
    Collections.shuffle(machines, events.getRandom());
    Fault fault =
        events.chooseElement(List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.EMPTY_DISK));
    simulation.faults.injectFault(
        fault,
        machines.removeFirst(),
        fault == Fault.EMPTY_DISK ? DOWNTIME_NANOS : 4 * RECOVERY_NANOS);
    for (int round = events.getRandom().nextInt(2); round >= 0; round--) {
      events.runFor(events.drawNanos(RESTART_INTERVAL));
      for (SimulatedMachine target :
          machines.subList(0, events.getRandom().nextInt(machines.size()) + 1)) {
        simulation.faults.injectFault(Fault.KILL, target, DOWNTIME_NANOS);
      }
    }
    events.runFor(RECOVERY_NANOS);
    simulation.workload.stop();
    simulation.workload.takeFailure();
    simulation.workload.upsertAll();
    simulation.workload.readAll();
    simulation.workload.requireSuccess("after " + fault + " and restarts with intact disks");
  }

  /**
   * As {@link ReplicaScripts#restoreDiskWhileVoterIsAbsent}, but the old disk is on a machine that
   * remembers a sync: a later one, or the disk's last one before a copy ran elsewhere.
   */
  static void startOldDiskWithoutReboot(Simulation simulation) {
    EventQueue events = simulation.events;
    boolean isCopied = events.getRandom().nextBoolean();
    if (isCopied) {
      simulation.convergence.waitUntilConverged();
      for (SimulatedMachine machine : simulation.cluster.getMachines()) {
        simulation.faults.moveToCopy(machine, DOWNTIME_NANOS);
        events.runUntil(machine::isRecovered, RECOVERY_NANOS);
      }
    }
    Voters voters = ReplicaScripts.writeWhileVoterLags(simulation);
    simulation.faults.injectFault(
        events.chooseElement(List.of(Fault.PAUSE, Fault.ISOLATION, Fault.KILL)),
        voters.current(),
        events.drawNanos(OUTAGE_DURATION));
    if (isCopied) {
      simulation.faults.returnToLeftMachine(voters.target(), DOWNTIME_NANOS);
    } else {
      simulation.faults.restoreWithoutReboot(voters.target(), DOWNTIME_NANOS);
    }
    for (int restartCount = events.getRandom().nextInt(3); restartCount > 0; restartCount--) {
      events.runFor(events.drawNanos(RESTART_INTERVAL));
      simulation.faults.injectFault(
          Fault.KILL,
          events.chooseElement(List.of(voters.target(), voters.lagging())),
          DOWNTIME_NANOS);
    }
    ReplicaScripts.readUntilFaultsEnd(simulation, voters.lagging());
  }

  /** Mixes restarts, restores and moves between machines with traffic and rebalancing. */
  static void changeMachines(Simulation simulation) {
    changeMachines(simulation, /* orderlyStopWeight= */ 0);
  }

  /** Adds orderly stops, whose tickets need five nodes. */
  static void changeMachinesWithTickets(Simulation simulation) {
    changeMachines(simulation, /* orderlyStopWeight= */ 3);
  }

  private static void changeMachines(Simulation simulation, int orderlyStopWeight) {
    EventQueue events = simulation.events;
    FaultInjector faults = simulation.faults;
    RandomFaultScripts.startActivity(simulation);
    for (int count = events.getRandom().nextInt(5, 25); count > 0; count--) {
      events.runFor(events.drawNanos(FAULT_INTERVAL));
      SimulatedMachine target = simulation.cluster.chooseMachine();
      long durationNanos = events.drawNanos(FAULT_DURATION);
      switch (events.getRandom().nextInt(8 + orderlyStopWeight)) {
        case 0, 1 -> faults.moveToCopy(target, durationNanos);
        case 2, 3 -> faults.returnToLeftMachine(target, durationNanos);
        case 4 -> faults.restoreWithoutReboot(target, durationNanos);
        case 5 -> faults.injectFault(Fault.ISOLATION, target, durationNanos);
        case 6, 7 -> faults.injectFault(Fault.KILL, target, durationNanos);
        default -> faults.stopOrderly(target, durationNanos);
      }
    }
  }
}
