package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;

import dev.coppice.node.Node;
import dev.coppice.node.NodeConfig;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.CorruptLogException;
import dev.coppice.server.storage.InMemoryDisk;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An address and a disk, on which successive processes run the production {@link Node}. */
final class SimulatedMachine {
  private static final int MEAN_OPERATIONS_BEFORE_CRASH = 10;

  /** The index of a group's first configuration, which its voters start with as committed. */
  private static final long BOOTSTRAP_INDEX = 1;

  private final Environment environment;
  private final EventQueue events;
  private final NodeConfig config;
  private final DiskHistory diskHistory;
  private final Set<Long> committedGroupIds = new HashSet<>();
  private InMemoryDisk disk = new InMemoryDisk();
  private SimulatedProcess process;
  private SimulatedWorkers workers;
  private @Nullable Node node;
  private @Nullable StepDetector stepDetector;
  private @Nullable Consumer<StepDetector.Occurrence> stepListener;
  private boolean isResetAllowed;
  private boolean hasCrashed;
  private boolean hasCrashedWithLease;
  private boolean hasRebootedSinceRecovery;
  private long crashWindowEndNanos;
  private long crashDowntimeNanos;

  /** What clock faults have added to the machine's clock in earlier processes. */
  private long clockLeadNanos;

  SimulatedMachine(Environment environment, NodeConfig config) {
    this.environment = environment;
    this.config = config;
    events = environment.events();
    diskHistory = new DiskHistory(events.getRandom());
    startProcess();
  }

  String getAddress() {
    return config.address();
  }

  SimulatedProcess getProcess() {
    return process;
  }

  SimulatedWorkers getWorkers() {
    return workers;
  }

  InMemoryDisk getDisk() {
    return disk;
  }

  DiskHistory getDiskHistory() {
    return diskHistory;
  }

  boolean isRecovered() {
    return node != null && node.isRecovered();
  }

  boolean hasCrashed() {
    return hasCrashed;
  }

  /** Returns whether the running process holds a membership lease, or a crashed one held it. */
  boolean hasHeldMembershipLease() {
    return hasCrashedWithLease || (isReady() && getNode().hasMembershipLease());
  }

  /** Returns whether a crashed process had a recovered replica that knew a commit of the group. */
  boolean hasCommittedBeforeCrash(long groupId) {
    return committedGroupIds.contains(groupId);
  }

  /** Returns whether an injected fault has voided the machine's proof that its disk is intact. */
  boolean hasRebootedSinceRecovery() {
    return hasRebootedSinceRecovery;
  }

  /** Erases the memory of a stopped machine, as if its disk had moved to another one. */
  void eraseCommitPositions() {
    disk.eraseCommitPositions();
    hasRebootedSinceRecovery = true;
  }

  boolean isRunning() {
    return process.isAlive();
  }

  boolean isReady() {
    return node != null && node.isReady();
  }

  /** Returns the node of a machine that is ready. */
  Node getNode() {
    return requireNonNull(node);
  }

  long getNodeId() {
    return getNode().getContext().nodeId();
  }

  List<Replica> getReplicas() {
    return isReady() ? getNode().getReplicas() : List.of();
  }

  @Nullable Replica findReplica(long groupId) {
    for (Replica replica : getReplicas()) {
      if (replica.getGroupId() == groupId) {
        return replica;
      }
    }
    return null;
  }

  void setStepListener(@Nullable Consumer<StepDetector.Occurrence> stepListener) {
    this.stepListener = stepListener;
    stepDetector = null;
  }

  /**
   * Kills the running process, if any, and starts another after {@code downtimeNanos}. A power loss
   * drops unsynced writes and closes no connection.
   */
  void crash(long downtimeNanos, boolean isPowerLoss) {
    if (!isRunning()) {
      return;
    }
    recordCounters();
    getReplicas().stream()
        .filter(replica -> !replica.isRecovering() && replica.getCommitIndex() > BOOTSTRAP_INDEX)
        .forEach(replica -> committedGroupIds.add(replica.getGroupId()));
    hasCrashedWithLease |= isReady() && getNode().hasMembershipLease();
    process.kill();
    clockLeadNanos = process.getMachineNanos() - events.getNowNanos();
    hasCrashed = true;
    hasRebootedSinceRecovery = isPowerLoss || (hasRebootedSinceRecovery && !isRecovered());
    node = null;
    stepDetector = null;
    if (isPowerLoss) {
      environment.coverage().add("files_torn", disk.crash(events.getRandom()));
    } else {
      environment.network().closeConnections(getAddress());
    }
    events.schedule(downtimeNanos, this::startProcess);
  }

  /**
   * Crashes before a random disk operation within {@code windowNanos}. That interrupts a task, for
   * example between a write and its fsync; the rest of the task affects a discarded disk.
   */
  void crashDuringDiskOperation(long windowNanos, long downtimeNanos) {
    crashWindowEndNanos = events.getNowNanos() + windowNanos;
    crashDowntimeNanos = downtimeNanos;
  }

  private void handleDiskOperation(InMemoryDisk usedDisk) {
    if (!isRunning() || !disk.equals(usedDisk)) {
      return;
    }
    diskHistory.recordOperation(disk);
    if (events.getNowNanos() < crashWindowEndNanos
        && events.getRandom().nextInt(MEAN_OPERATIONS_BEFORE_CRASH) == 0) {
      environment.coverage().increment("disk_operations_interrupted");
      crashWindowEndNanos = 0;
      disk = disk.copy();
      disk.adoptCommitPositions(usedDisk);
      crash(crashDowntimeNanos, /* isPowerLoss= */ events.getRandom().nextInt(4) > 0);
    }
  }

  /** Gives the next process a disk that lacks synced data, which it may set aside once. */
  void replaceDisk(InMemoryDisk newDisk) {
    disk = newDisk;
    isResetAllowed = true;
    hasRebootedSinceRecovery = true;
  }

  /** Adds the counters of the running node to the coverage. Call it once per process. */
  void recordCounters() {
    if (isReady()) {
      getNode()
          .getStats()
          .counters()
          .forEach(counter -> environment.coverage().add(counter.name(), counter.value()));
    }
  }

  private void startProcess() {
    var newProcess = new SimulatedProcess(environment, events.getNowNanos() + clockLeadNanos);
    process = newProcess;
    InMemoryDisk usedDisk = disk;
    usedDisk.setOperationListener(() -> handleDiskOperation(usedDisk));
    workers = new SimulatedWorkers(environment, newProcess);
    var sockets = environment.network().createTransport(getAddress(), newProcess, Role.NODE);
    QueryLoops queryLoops = environment.startQueryLoops(getAddress(), newProcess, sockets);
    Transport transport = queryLoops == null ? sockets : queryLoops.getOwnerTransport();
    newProcess.setTurnListener(this::reportSteps);
    newProcess.execute(
        () -> {
          try {
            var newNode =
                new Node(config, newProcess, transport, workers, disk, this::evictNode, queryLoops);
            node = newProcess.isAlive() ? newNode : null;
          } catch (CorruptLogException e) {
            if (!isResetAllowed) {
              throw e;
            }
            resetDisk("corrupt_logs_detected", () -> Node.resetDisk(disk));
          }
        });
  }

  private void reportSteps() {
    if (stepListener != null && isReady()) {
      if (stepDetector == null) {
        stepDetector = new StepDetector(getNode());
      }
      stepDetector.detectSteps().forEach(stepListener);
    }
  }

  private void evictNode() {
    // A repair cannot know a node that has joined while the directory is lost. It has no data yet.
    isResetAllowed |= isReady() && getReplicas().isEmpty();
    resetDisk("evictions", getNode()::setDataAside);
  }

  private void resetDisk(String counterName, Runnable setDataAside) {
    if (!isRunning()) {
      return;
    }
    if (!isResetAllowed) {
      throw new AssertionError("address=%s sets an intact disk aside".formatted(getAddress()));
    }
    isResetAllowed = false;
    environment.coverage().increment(counterName);
    environment.writeTrace(counterName + " address=" + getAddress());
    crash(0, /* isPowerLoss= */ false);
    try {
      setDataAside.run();
    } catch (UncheckedIOException _) {
      // On a full disk the process exits here, and its supervisor starts it again.
      environment.coverage().increment("resets_on_full_disk");
    }
  }
}
