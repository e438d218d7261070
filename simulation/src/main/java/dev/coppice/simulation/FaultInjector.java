package dev.coppice.simulation;

import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.SimulatedNetwork.Partition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects faults that overlap and end by themselves. Any number of nodes may fail at once, but at
 * most one disk per run loses synced data: two could hold the only copies of a committed write.
 */
final class FaultInjector {
  static final long MAX_FAULT_MILLIS = 6000;

  private enum Fault {
    KILL,
    POWER_LOSS,
    CLUSTER_POWER_LOSS,
    CRASH_IN_DISK_OPERATION,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    CONNECTION_RESET,
    DISK_WIPE,
    DISK_ROLLBACK
  }

  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<SimulatedMachine> machines;
  private final Coverage coverage;
  private final Consumer<String> trace;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final double maxIntervalMillis;
  private boolean isStopped;

  FaultInjector(
      EventQueue events,
      SimulatedNetwork network,
      List<SimulatedMachine> machines,
      Coverage coverage,
      Consumer<String> trace) {
    this.events = events;
    this.network = network;
    this.machines = machines;
    this.coverage = coverage;
    this.trace = trace;
    random = events.getRandom();
    maxIntervalMillis = random.nextDouble(1000, 6000);
    // A random subset per run reaches states that the full mix masks.
    for (Fault fault : Fault.values()) {
      if (random.nextBoolean()) {
        enabledFaults.add(fault);
      }
    }
  }

  void start() {
    network.setFaultProbability(random.nextBoolean() ? 0 : random.nextDouble(0.02));
    scheduleFault();
  }

  /** Injects no further fault. The active ones end within {@link #MAX_FAULT_MILLIS}. */
  void stop() {
    isStopped = true;
    network.setFaultProbability(0);
  }

  private void scheduleFault() {
    SimulatedMachine machine = machines.get(random.nextInt(machines.size()));
    InMemoryDisk oldDisk = machine.copyDisk();
    events.schedule(
        events.drawDuration(100, maxIntervalMillis),
        () -> {
          if (isStopped || enabledFaults.isEmpty()) {
            return;
          }
          if (machine.isRunning()) {
            injectFault(enabledFaults.get(random.nextInt(enabledFaults.size())), machine, oldDisk);
          }
          scheduleFault();
        });
  }

  private void injectFault(Fault fault, SimulatedMachine machine, InMemoryDisk oldDisk) {
    long durationNanos = events.drawDuration(50, MAX_FAULT_MILLIS);
    coverage.increment("fault_" + fault.name().toLowerCase(Locale.ROOT));
    trace.accept(
        "%s address=%s durationNanos=%d".formatted(fault, machine.getAddress(), durationNanos));
    switch (fault) {
      case KILL, POWER_LOSS -> machine.crash(durationNanos, fault == Fault.POWER_LOSS);
      case CLUSTER_POWER_LOSS -> {
        enabledFaults.remove(fault);
        machines.stream()
            .filter(SimulatedMachine::isRunning)
            .forEach(
                running ->
                    running.crash(
                        events.drawDuration(50, MAX_FAULT_MILLIS), /* isPowerLoss= */ true));
      }
      case CRASH_IN_DISK_OPERATION ->
          machine.crashDuringDiskOperation(durationNanos / 2, durationNanos / 2);
      case PAUSE -> machine.pause(durationNanos);
      case CONNECTION_RESET -> network.closeConnections(machine.getAddress());
      case PARTITION, ONE_WAY_PARTITION ->
          partitionNetwork(durationNanos, fault == Fault.PARTITION);
      case DISK_WIPE, DISK_ROLLBACK -> {
        enabledFaults.removeAll(List.of(Fault.DISK_WIPE, Fault.DISK_ROLLBACK));
        machine.crash(durationNanos, /* isPowerLoss= */ false);
        machine.replaceDisk(fault == Fault.DISK_WIPE ? new InMemoryDisk() : oldDisk);
      }
    }
  }

  /** Separates two random sets of processes. Those in neither set reach both. */
  private void partitionNetwork(long durationNanos, boolean isSymmetric) {
    var addresses = new ArrayList<>(network.getAddresses());
    Collections.shuffle(addresses, random);
    int splitIndex = random.nextInt(1, addresses.size() - 1);
    List<String> sources = addresses.subList(0, splitIndex);
    List<String> destinations = addresses.subList(splitIndex + random.nextInt(2), addresses.size());
    trace.accept("sources=%s destinations=%s".formatted(sources, destinations));
    network.addPartition(new Partition(sources, destinations), durationNanos);
    if (isSymmetric) {
      network.addPartition(new Partition(destinations, sources), durationNanos);
    }
  }
}
