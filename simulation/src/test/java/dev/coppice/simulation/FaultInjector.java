package dev.coppice.simulation;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.node.Node;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Injects faults, which may overlap. Any number of nodes may fail at once, but {@link DiskLosses}
 * bounds the loss of synced data.
 */
final class FaultInjector {
  private static final DurationRange REORDERING_DELAY = new DurationRange(1, 2000);
  private static final DurationRange RELEASE_DELAY = new DurationRange(0.1, 1000);
  private static final long MAX_LATE_DELIVERY_NANOS = SECONDS.toNanos(2);
  private static final double MAX_CLOCK_RATE = 100;
  private static final int MAX_HANDOVER_POLL_COUNT = 60;

  private final Environment environment;
  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Map<String, InMemoryDisk> oldDisksByAddress = new HashMap<>();
  private final Map<String, InMemoryDisk> leftDisksByAddress = new HashMap<>();
  private final DiskLosses diskLosses;
  private long endNanos;

  FaultInjector(Environment environment, SimulatedCluster cluster, Workload workload) {
    this.environment = environment;
    this.cluster = cluster;
    this.workload = workload;
    events = environment.events();
    random = events.getRandom();
    network = environment.network();
    diskLosses = new DiskLosses(environment, cluster, this::getEndNanos);
  }

  /** Returns the time by which every fault so far has ended. */
  long getEndNanos() {
    return endNanos;
  }

  void waitUntilEnded() {
    events.runFor(endNanos - events.getNowNanos());
  }

  /** Takes the snapshot that the next {@link Fault#OLD_DISK} restores, instead of a random one. */
  void saveDisk(SimulatedMachine machine) {
    saveDisk(machine, machine.getDisk().copy());
  }

  void saveDisk(SimulatedMachine machine, InMemoryDisk snapshot) {
    oldDisksByAddress.put(machine.getAddress(), snapshot);
  }

  void addRule(Rule rule, long durationNanos) {
    network.addRule(rule, durationNanos);
    extendEnd(durationNanos);
  }

  /** Injects {@code fault}, unless it is impossible now. Returns whether it did. */
  boolean injectFault(Fault fault, SimulatedMachine target, long durationNanos) {
    long nodeId = target.isReady() ? target.getNodeId() : 0;
    if (!target.isRunning()
        || (fault.isDestructive() && !diskLosses.mayLoseData(target))
        || !tryInject(fault, target, durationNanos)) {
      return false;
    }
    extendEnd(durationNanos);
    if (fault.isDestructive()) {
      diskLosses.recordLoss(fault, target, nodeId);
    }
    environment.coverage().increment("fault", fault);
    environment.writeTrace(
        fault + " address=" + target.getAddress() + " durationNanos=" + durationNanos);
    return true;
  }

  /** Injects {@link Fault#OLD_DISK} on a machine that keeps its memory. */
  void restoreWithoutReboot(SimulatedMachine target, long downtimeNanos) {
    InMemoryDisk replaced = target.getDisk();
    if (injectFault(Fault.OLD_DISK, target, downtimeNanos)) {
      target.getDisk().adoptCommitPositions(replaced);
      environment.coverage().increment("restores_without_reboot");
    }
  }

  /** Kills the node, and starts it on a new machine with a copy of its disk. */
  void moveToCopy(SimulatedMachine target, long downtimeNanos) {
    if (injectFault(Fault.KILL, target, downtimeNanos)) {
      leftDisksByAddress.put(target.getAddress(), copyWithMemory(target.getDisk()));
      target.eraseCommitPositions();
    }
  }

  /**
   * Stops the node as SIGTERM does. Its next start has the stopped disk or a copy, and {@link
   * #returnToLeftMachine} brings the other one back.
   */
  void stopOrderly(SimulatedMachine target, long downtimeNanos) {
    if (!target.isReady()) {
      return;
    }
    Node node = target.getNode();
    SimulatedProcess process = target.getProcess();
    var isDone = new AtomicBoolean();
    for (int count = 0; count < MAX_HANDOVER_POLL_COUNT && !isDone.get(); count++) {
      process.execute(() -> isDone.set(node.handOverLeadership()));
      events.runFor(MILLISECONDS.toNanos(50));
    }
    if (process.isAlive() && injectFault(Fault.KILL, target, downtimeNanos)) {
      node.storeStopTicket();
      boolean isMoved = random.nextBoolean();
      InMemoryDisk disk = target.getDisk();
      leftDisksByAddress.put(target.getAddress(), isMoved ? copyWithMemory(disk) : disk.copy());
      if (isMoved) {
        target.eraseCommitPositions();
      }
    }
  }

  /** Kills the node, and starts it on the machine that it has last left, if there is one. */
  void returnToLeftMachine(SimulatedMachine target, long downtimeNanos) {
    InMemoryDisk original = leftDisksByAddress.get(target.getAddress());
    InMemoryDisk current = target.getDisk();
    if (original != null && injectFault(Fault.OLD_DISK, target, downtimeNanos)) {
      leftDisksByAddress.put(target.getAddress(), copyWithMemory(current));
      original.setCapacityBytes(Long.MAX_VALUE);
      target.replaceDisk(original);
      environment.coverage().increment("returns_to_left_machine");
    }
  }

  private static InMemoryDisk copyWithMemory(InMemoryDisk disk) {
    InMemoryDisk copy = disk.copy();
    copy.adoptCommitPositions(disk);
    return copy;
  }

  private boolean tryInject(Fault fault, SimulatedMachine target, long durationNanos) {
    switch (fault) {
      case KILL, POWER_LOSS -> target.crash(durationNanos, fault == Fault.POWER_LOSS);
      case CLUSTER_POWER_LOSS ->
          cluster
              .getMachines()
              .forEach(
                  machine ->
                      machine.crash(random.nextLong(durationNanos), /* isPowerLoss= */ true));
      case CRASH_IN_DISK_OPERATION ->
          target.crashDuringDiskOperation(durationNanos / 2, durationNanos / 2);
      case PAUSE -> target.getProcess().pause(durationNanos);
      case PAUSE_OF_ALL_THREADS -> target.getProcess().pauseAllThreads(durationNanos);
      case ISOLATION -> isolateMachine(target, durationNanos);
      case PARTITION, ONE_WAY_PARTITION ->
          partitionNetwork(durationNanos, fault == Fault.PARTITION);
      case SLOW_LINK -> slowLinks(target.getAddress(), durationNanos);
      case MESSAGE_LOSS -> loseMessages(durationNanos);
      case HELD_MESSAGES ->
          holdMessages(events.chooseElement(network.getMessageTypes()), durationNanos);
      case CONNECTION_RESET -> network.closeConnections(target.getAddress());
      case CLOCK_JUMP ->
          chooseProcesses(target).forEach(process -> jumpClock(process.getClock(), durationNanos));
      case CLOCK_RATE -> {
        double rate =
            random.nextInt(4) == 0 ? 0 : Math.pow(MAX_CLOCK_RATE, random.nextDouble(-1, 1));
        environment.writeTrace("rate=" + rate);
        chooseProcesses(target).forEach(process -> process.getClock().setRate(rate, durationNanos));
      }
      case HIDDEN_PAUSE ->
          chooseProcesses(target).forEach(process -> process.pauseWithClocks(durationNanos));
      case STALLED_WORKER ->
          target
              .getWorkers()
              .stallLane(events.chooseElement(List.of(Lane.values())), durationNanos);
      case FULL_DISK -> fillDisk(target, durationNanos);
      case EMPTY_DISK -> restartWithDisk(target, new InMemoryDisk(), durationNanos);
      case OLD_DISK -> {
        InMemoryDisk oldDisk =
            requireNonNullElseGet(
                oldDisksByAddress.remove(target.getAddress()),
                target.getDiskHistory()::chooseSnapshot);
        oldDisk.crash(random);
        oldDisk.setCapacityBytes(Long.MAX_VALUE);
        restartWithDisk(target, oldDisk, durationNanos);
      }
      case CORRUPT_LOG, CORRUPT_SEGMENT, CORRUPT_OPEN_SEGMENT -> {
        return corruptFile(fault, target, durationNanos);
      }
    }
    return true;
  }

  /** Holds each message of {@code type}, or every second one, until the fault has ended. */
  void holdMessages(String type, long durationNanos) {
    environment.writeTrace("held type=" + type);
    long releaseNanos = events.getNowNanos() + durationNanos;
    boolean isEveryMessageHeld = random.nextInt(3) == 0;
    network.addRule(
        (_, _, messageType) ->
            messageType.equals(type) && (isEveryMessageHeld || random.nextBoolean())
                ? releaseNanos - events.getNowNanos() + events.drawNanos(RELEASE_DELAY)
                : 0,
        durationNanos);
    extendEnd(durationNanos + MAX_LATE_DELIVERY_NANOS);
  }

  private void extendEnd(long durationNanos) {
    endNanos = Math.max(endNanos, events.getNowNanos() + durationNanos);
  }

  /**
   * Returns the target, at times with another node or with clients, because a fault that two
   * processes share cannot be detected by comparing their clocks.
   */
  private List<SimulatedProcess> chooseProcesses(SimulatedMachine target) {
    var processes = new ArrayList<>(List.of(target.getProcess()));
    if (random.nextInt(3) == 0) {
      SimulatedMachine other = cluster.chooseMachine();
      environment.writeTrace("otherAddress=" + other.getAddress());
      processes.add(other.getProcess());
    }
    if (random.nextBoolean()) {
      environment.writeTrace("the fault includes clients");
      workload.chooseClients(target).forEach(client -> processes.add(client.getProcess()));
    }
    return processes;
  }

  private void jumpClock(SimulatedClock clock, long durationNanos) {
    if (random.nextBoolean()) {
      clock.shiftWallClock(random.nextLong(-DAYS.toNanos(9), DAYS.toNanos(9)));
    } else {
      // Up to 7 hours, which outlasts every retention period.
      clock.advanceMonotonicClock(durationNanos << random.nextInt(13));
    }
  }

  private void isolateMachine(SimulatedMachine target, long durationNanos) {
    List<String> nodes = cluster.getMachines().stream().map(SimulatedMachine::getAddress).toList();
    dropMessages(List.of(target.getAddress()), nodes, durationNanos);
    dropMessages(nodes, List.of(target.getAddress()), durationNanos);
  }

  /** Separates two random sets of processes. Those in neither set reach both. */
  private void partitionNetwork(long durationNanos, boolean isSymmetric) {
    var addresses = new ArrayList<>(network.getAddresses());
    Collections.shuffle(addresses, random);
    int splitIndex = random.nextInt(1, addresses.size() - 1);
    List<String> sources = addresses.subList(0, splitIndex);
    List<String> destinations = addresses.subList(splitIndex + random.nextInt(2), addresses.size());
    environment.writeTrace("sources=" + sources + " destinations=" + destinations);
    dropMessages(sources, destinations, durationNanos);
    if (isSymmetric) {
      dropMessages(destinations, sources, durationNanos);
    }
  }

  private void dropMessages(List<String> sources, List<String> destinations, long durationNanos) {
    Set<String> sourceSet = Set.copyOf(sources);
    Set<String> destinationSet = Set.copyOf(destinations);
    network.addRule(
        (source, destination, _) ->
            sourceSet.contains(source) && destinationSet.contains(destination) ? Rule.DROP : 0,
        durationNanos);
  }

  /** Delays one direction of the link to one peer, or of all links. */
  private void slowLinks(String address, long durationNanos) {
    long delayNanos = Math.max(MILLISECONDS.toNanos(5), durationNanos >> random.nextInt(6));
    boolean isOutbound = random.nextBoolean();
    String peer = random.nextBoolean() ? cluster.chooseMachine().getAddress() : address;
    environment.writeTrace(
        "delayNanos=" + delayNanos + " isOutbound=" + isOutbound + " peer=" + peer);
    network.addRule(
        (source, destination, _) ->
            address.equals(isOutbound ? source : destination)
                    && (peer.equals(address) || peer.equals(isOutbound ? destination : source))
                ? delayNanos
                : 0,
        durationNanos);
    extendEnd(durationNanos + delayNanos);
  }

  private void loseMessages(long durationNanos) {
    double lossProbability = random.nextDouble(0.2) * random.nextDouble();
    double delayProbability = random.nextDouble(0.2) * random.nextDouble();
    network.addRule(
        (_, _, _) -> {
          double sample = random.nextDouble();
          if (sample < lossProbability) {
            return Rule.DROP;
          }
          return sample < lossProbability + delayProbability
              ? events.drawNanos(REORDERING_DELAY)
              : 0;
        },
        durationNanos);
    extendEnd(durationNanos + MAX_LATE_DELIVERY_NANOS);
  }

  private void fillDisk(SimulatedMachine target, long durationNanos) {
    InMemoryDisk disk = target.getDisk();
    long usedBytes = disk.list().stream().mapToLong(disk::getSize).sum();
    // With capacityBytes=0, another program takes whatever space the node frees.
    disk.setCapacityBytes(random.nextInt(4) == 0 ? 0 : usedBytes + random.nextInt(2000));
    events.schedule(durationNanos, () -> target.getDisk().setCapacityBytes(Long.MAX_VALUE));
  }

  private static void restartWithDisk(
      SimulatedMachine target, InMemoryDisk disk, long downtimeNanos) {
    target.crash(downtimeNanos, /* isPowerLoss= */ false);
    target.replaceDisk(disk);
  }

  /** A file's size also counts its allocated space, which has no bytes to corrupt. */
  private static int getContentBytes(InMemoryDisk disk, String name) {
    try (var mapping = disk.map(name)) {
      return (int) mapping.getContents().byteSize();
    }
  }

  private boolean corruptFile(Fault fault, SimulatedMachine target, long downtimeNanos) {
    InMemoryDisk disk = target.getDisk();
    String suffix = fault == Fault.CORRUPT_LOG ? ".log" : ".seg";
    List<String> names =
        disk.list().stream()
            .filter(name -> name.endsWith(suffix) && getContentBytes(disk, name) > 0)
            .toList();
    if (names.isEmpty()) {
      return false;
    }
    String name = events.chooseElement(names);
    int offset = random.nextInt(getContentBytes(disk, name));
    environment.writeTrace("file=" + name + " offset=" + offset);
    if (fault == Fault.CORRUPT_LOG) {
      restartWithDisk(target, disk, downtimeNanos);
    } else if (fault == Fault.CORRUPT_SEGMENT) {
      target.crash(downtimeNanos, /* isPowerLoss= */ false);
    }
    disk.corruptByte(name, offset);
    return true;
  }
}
