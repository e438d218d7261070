package dev.coppice.simulation;

import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.Node;
import dev.coppice.server.NodeConfig;
import dev.coppice.server.storage.InMemoryDisk;
import org.jspecify.annotations.Nullable;

/** An address and a disk, on which successive processes run the production {@link Node}. */
final class SimulatedMachine {
  private static final int MEAN_OPERATIONS_BEFORE_CRASH = 10;

  private final EventQueue events;
  private final SimulatedNetwork network;
  private final NodeConfig config;
  private final Coverage coverage;
  private InMemoryDisk disk = new InMemoryDisk();
  private SimulatedProcess process;
  private @Nullable Node node;
  private boolean isDiskReplaced;

  SimulatedMachine(
      EventQueue events, SimulatedNetwork network, NodeConfig config, Coverage coverage) {
    this.events = events;
    this.network = network;
    this.config = config;
    this.coverage = coverage;
    process = startProcess();
  }

  String getAddress() {
    return config.address();
  }

  boolean isRunning() {
    return process.isAlive();
  }

  boolean isReady() {
    return isRunning() && node != null && node.isReady();
  }

  void pause(long durationNanos) {
    process.pause(durationNanos);
  }

  InMemoryDisk copyDisk() {
    return disk.copy();
  }

  /**
   * Kills the running process and starts another after {@code downtimeNanos}. A power loss drops
   * unsynced writes and closes no connection.
   */
  void crash(long downtimeNanos, boolean isPowerLoss) {
    recordCounters();
    process.kill();
    node = null;
    if (isPowerLoss) {
      disk.crash(events.getRandom());
    } else {
      network.closeConnections(getAddress());
    }
    events.schedule(downtimeNanos, () -> process = startProcess());
  }

  /**
   * Crashes before a random disk operation within {@code windowNanos}. That interrupts a task, for
   * example between a write and its fsync; the rest of the task affects a discarded disk.
   */
  void crashDuringDiskOperation(long windowNanos, long downtimeNanos) {
    long deadlineNanos = events.getNowNanos() + windowNanos;
    disk.setOperationListener(
        () -> {
          if (isRunning()
              && events.getNowNanos() < deadlineNanos
              && events.getRandom().nextInt(MEAN_OPERATIONS_BEFORE_CRASH) == 0) {
            coverage.increment("disk_operations_interrupted");
            disk = disk.copy();
            crash(downtimeNanos, /* isPowerLoss= */ events.getRandom().nextInt(4) > 0);
          }
        });
  }

  /** Gives the next process {@code newDisk}, as it would be after a power loss. */
  void replaceDisk(InMemoryDisk newDisk) {
    newDisk.crash(events.getRandom());
    disk = newDisk;
    isDiskReplaced = true;
  }

  /** Adds the counters of the running node to the coverage. Call it once per process. */
  void recordCounters() {
    if (node != null && node.isReady()) {
      node.getStats().counters().forEach(counter -> coverage.add(counter.name(), counter.value()));
    }
  }

  private SimulatedProcess startProcess() {
    var newProcess = new SimulatedProcess(events);
    var transport = network.createTransport(getAddress(), newProcess, Role.NODE);
    var workers = new SimulatedWorkers(events, newProcess);
    newProcess.execute(
        () -> node = new Node(config, newProcess, transport, workers, disk, this::resetDisk));
    return newProcess;
  }

  private void resetDisk() {
    if (!isDiskReplaced) {
      throw new AssertionError(
          "address=%s reports a rollback of an intact disk".formatted(getAddress()));
    }
    isDiskReplaced = false;
    coverage.increment("rollbacks_detected");
    crash(0, /* isPowerLoss= */ false);
    Node.resetDisk(disk);
  }
}
