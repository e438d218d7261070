package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.Operator.Order;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Scripts whose faults occur at random times, under traffic and rebalancing. */
final class RandomFaultScripts {
  private static final DurationRange PHASE_DURATION = new DurationRange(1000, 15_000);
  private static final DurationRange FAULT_INTERVAL = new DurationRange(20, 2000);
  private static final DurationRange FAULT_DURATION = new DurationRange(30, 6000);
  private static final DurationRange HOLD_DURATION = new DurationRange(300, 10_000);
  private static final DurationRange BURST_INTERVAL = new DurationRange(20, 1000);
  private static final DurationRange ORDER_INTERVAL = new DurationRange(50, 2000);

  private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(120);
  private static final int MAX_DRAIN_ATTEMPT_COUNT = 5;

  /** The messages whose late arrival could overwrite, revive or hide a point. */
  private static final List<String> DANGEROUS_TYPES =
      List.of(
          "WriteRequest",
          "CellWrite",
          "ScanRequest",
          "HandoffStage",
          "HandoffChunk",
          "HandoffActivate",
          "HandoffReply",
          "CreateGroup",
          "OperationOrder",
          "SnapshotOffer");

  private RandomFaultScripts() {}

  /** Starts light traffic and occasional orders of all kinds. */
  static void startActivity(Simulation simulation) {
    simulation.workload.start(BURST_INTERVAL);
    simulation.operator.start(List.of(Order.values()), ORDER_INTERVAL);
  }

  /** Enables a random subset of the faults, which reaches states that the full mix masks. */
  static void injectAnyFaults(Simulation simulation) {
    RandomGenerator random = simulation.events.getRandom();
    double probability = random.nextDouble(0.1, 0.7);
    List<Fault> faults =
        Arrays.stream(Fault.values()).filter(_ -> random.nextDouble() < probability).toList();
    injectFaults(simulation, faults.isEmpty() ? List.of(Fault.values()) : faults);
  }

  /** Restores and empties disks again and again, while other nodes restart or are absent. */
  static void restoreDisks(Simulation simulation) {
    injectFaults(
        simulation,
        List.of(
            Fault.OLD_DISK,
            Fault.OLD_DISK,
            Fault.OLD_DISK,
            Fault.EMPTY_DISK,
            Fault.KILL,
            Fault.ISOLATION,
            Fault.PAUSE));
  }

  /** Tears the WAL during appends and rollovers, and cuts all power at an acknowledgment. */
  static void cutPower(Simulation simulation) {
    EventQueue events = simulation.events;
    long armedUntilNanos = events.getNowNanos() + events.drawNanos(PHASE_DURATION) / 2;
    simulation.workload.setAcknowledgmentListener(
        () -> {
          if (events.getNowNanos() < armedUntilNanos && events.getRandom().nextInt(5) == 0) {
            simulation.faults.injectFault(
                Fault.CLUSTER_POWER_LOSS,
                simulation.cluster.chooseMachine(),
                MILLISECONDS.toNanos(200));
          }
        });
    injectFaults(
        simulation, List.of(Fault.CRASH_IN_DISK_OPERATION, Fault.POWER_LOSS, Fault.STALLED_WORKER));
    simulation.workload.setAcknowledgmentListener(() -> {});
  }

  /** Delivers retries, a deposed leader's writes and the steps of aborted operations late. */
  static void delayMessages(Simulation simulation) {
    EventQueue events = simulation.events;
    startActivity(simulation);
    for (int round = events.getRandom().nextInt(1, 4); round > 0; round--) {
      simulation.faults.holdMessages(
          events.chooseElement(DANGEROUS_TYPES), events.drawNanos(HOLD_DURATION));
      simulation.operator.sendOrder(events.chooseElement(List.of(Order.SPLIT, Order.MERGE)));
      simulation.workload.sendBurst(20);
      events.runFor(MILLISECONDS.toNanos(events.getRandom().nextInt(10, 200)));
      // The senders give up on their held messages and retry, or their successors do.
      simulation.faults.injectFault(
          events.chooseElement(List.of(Fault.CONNECTION_RESET, Fault.KILL)),
          simulation.cluster.chooseMachine(),
          events.drawNanos(FAULT_DURATION));
      events.runFor(events.drawNanos(FAULT_INTERVAL));
    }
  }

  /** Damages a synced file, which the node must detect and replace from its peers. */
  static void corruptFile(Simulation simulation) {
    EventQueue events = simulation.events;
    startActivity(simulation);
    events.runFor(events.drawNanos(PHASE_DURATION) / 3);
    simulation.faults.injectFault(
        events.chooseElement(
            List.of(Fault.CORRUPT_LOG, Fault.CORRUPT_SEGMENT, Fault.CORRUPT_OPEN_SEGMENT)),
        simulation.cluster.chooseMachine(),
        events.drawNanos(FAULT_DURATION));
    events.runFor(events.drawNanos(PHASE_DURATION) / 3);
  }

  /**
   * Divides the first cell as a bulk import does, and injects faults while the plan is carried out.
   */
  static void partitionForImport(Simulation simulation) {
    RunParameters parameters = simulation.environment.parameters();
    int maxCellSize = parameters.settings().maxCellSize();
    int plannedCount = 4 * maxCellSize;
    BulkPlan plan =
        BulkPlanner.createPlan(
            parameters.settings().dimension(),
            simulation.workload.createVectors(plannedCount),
            plannedCount,
            maxCellSize / 2,
            maxCellSize,
            simulation.events.getRandom());
    var request = new PartitionRequest(Ids.FIRST_LABEL, plan.nodes(), plan.leafGroups());
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      simulation.operator.call(machine.getAddress(), request, _ -> {});
    }
    injectAnyFaults(simulation);
  }

  /** Adds a node and drains another under faults. The drain must complete once they end. */
  static void replaceNode(Simulation simulation) {
    EventQueue events = simulation.events;
    SimulatedMachine drained = simulation.cluster.chooseMachine();
    simulation.cluster.addMachine();
    setDraining(simulation, drained, true);
    injectFaults(
        simulation,
        List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION, Fault.SLOW_LINK));
    simulation.operator.stop();
    simulation.workload.stop();
    simulation.faults.waitUntilEnded();
    events.waitUntilResolved(
        () ->
            drained.isReady() && drained.getReplicas().stream().noneMatch(Replica::isServing)
                ? null
                : drained.getAddress() + " is not drained",
        DRAIN_TIMEOUT_NANOS);
    simulation.environment.coverage().increment("drains_completed");
    setDraining(simulation, drained, false);
  }

  private static void setDraining(
      Simulation simulation, SimulatedMachine machine, boolean isDraining) {
    var isAccepted = new AtomicBoolean();
    for (int attempt = 0; !isAccepted.get(); attempt++) {
      if (attempt == MAX_DRAIN_ATTEMPT_COUNT) {
        throw new AssertionError("the directory does not accept isDraining=" + isDraining);
      }
      simulation.operator.call(
          machine.getAddress(),
          new DrainRequest(machine.getAddress(), isDraining),
          reply -> isAccepted.set(reply instanceof OkReply));
      simulation.events.runUntil(isAccepted::get, MILLISECONDS.toNanos(2000));
    }
  }

  private static void injectFaults(Simulation simulation, List<Fault> faults) {
    EventQueue events = simulation.events;
    simulation.environment.writeTrace("faults=" + faults);
    startActivity(simulation);
    long endNanos = events.getNowNanos() + events.drawNanos(PHASE_DURATION);
    while (events.getNowNanos() < endNanos) {
      Fault fault = events.chooseElement(faults);
      SimulatedMachine target = simulation.cluster.chooseMachine();
      if (fault == Fault.OLD_DISK && events.getRandom().nextBoolean()) {
        simulation.faults.saveDisk(target);
      }
      events.runFor(events.drawNanos(FAULT_INTERVAL));
      // The fault interrupts requests in flight.
      simulation.workload.sendBurst(8);
      events.runFor(events.getRandom().nextLong(MILLISECONDS.toNanos(20)));
      simulation.faults.injectFault(fault, target, events.drawNanos(FAULT_DURATION));
    }
  }
}
