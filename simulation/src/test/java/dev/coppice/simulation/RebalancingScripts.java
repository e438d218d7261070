package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Scripts that disturb splits, merges, moves and rebuilds. */
final class RebalancingScripts {
  private static final DurationRange HANDOFF_INTERVAL = new DurationRange(20, 80);
  private static final DurationRange SHORT_INTERVAL = new DurationRange(50, 400);
  private static final DurationRange LONG_INTERVAL = new DurationRange(100, 1000);
  private static final DurationRange STEP_DELAY = new DurationRange(0.05, 20);
  private static final DurationRange STALL_DURATION = new DurationRange(2, 150);
  private static final DurationRange FAULT_DURATION = new DurationRange(20, 4000);
  private static final List<Fault> CRASHES =
      List.of(Fault.KILL, Fault.POWER_LOSS, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION);
  private static final int BURST_SPLIT_COUNT = 100;

  private static final int MOVE_ROUND_COUNT = 60;

  private RebalancingScripts() {}

  /** Stops a replica, its leader, its whole group or all nodes at one step of an operation. */
  static void injectFaultsAtStep(Simulation simulation) {
    EventQueue events = simulation.events;
    RandomGenerator random = events.getRandom();
    Step step = events.chooseElement(List.of(Step.values()));
    var remainingCount = new AtomicInteger(random.nextInt(1, 4));
    simulation.cluster.watchSteps(
        (machine, occurrence) -> {
          if (occurrence.step() == step && remainingCount.get() > 0 && random.nextBoolean()) {
            remainingCount.decrementAndGet();
            simulation.environment.coverage().increment("faults_at", step);
            simulation.environment.writeTrace(occurrence + " address=" + machine.getAddress());
            simulation.workload.sendBurst(8);
            // A delay reaches the states between two steps, such as an entry that is not committed.
            events.schedule(
                random.nextBoolean() ? 0 : events.drawNanos(STEP_DELAY),
                () -> failGroup(simulation, machine, occurrence.groupId()));
          }
        });
    simulation.workload.start(LONG_INTERVAL);
    for (int attempt = 0; attempt < 30 && remainingCount.get() > 0; attempt++) {
      simulation.workload.sendBurst(3);
      simulation.operator.sendOrder(step.getOrder());
      events.runFor(events.drawNanos(SHORT_INTERVAL));
    }
    simulation.cluster.unwatchSteps();
    events.runFor(MILLISECONDS.toNanos(50));
  }

  /** Stalls a replica at each step, and writes, deletes and reads meanwhile. */
  static void sendRequestsAtSteps(Simulation simulation) {
    EventQueue events = simulation.events;
    RandomGenerator random = events.getRandom();
    simulation.cluster.watchSteps(
        (machine, occurrence) -> {
          if (random.nextInt(4) == 0) {
            simulation.environment.coverage().increment("stalls_at_steps");
            long durationNanos = events.drawNanos(STALL_DURATION);
            if (random.nextBoolean()) {
              machine.getProcess().pause(durationNanos);
            } else {
              machine
                  .getWorkers()
                  .stallLane(events.chooseElement(List.of(Lane.values())), durationNanos);
            }
            simulation.workload.sendBurst(8);
          }
        });
    simulation.workload.start(LONG_INTERVAL);
    simulation.operator.start(
        List.of(Order.SPLIT, Order.MERGE, Order.MOVE, Order.REBUILD_TREE), SHORT_INTERVAL);
    events.runFor(SECONDS.toNanos(2));
  }

  /** Moves a few points without a pause, while slow queries follow them and their leaves move. */
  static void movePointsDuringHandoffs(Simulation simulation) {
    long delayNanos = MILLISECONDS.toNanos(simulation.events.getRandom().nextInt(10, 80));
    movePoints(simulation, List.of(Order.SPLIT, Order.MERGE), MILLISECONDS.toNanos(30), delayNanos);
  }

  /**
   * The same with slower scans, while replicas drop their departures or are replaced by new copies,
   * and at times without the directory's cursors.
   */
  static void movePointsWhileDeparturesAreLost(Simulation simulation) {
    EventQueue events = simulation.events;
    long roundNanos = MILLISECONDS.toNanos(events.getRandom().nextInt(30, 300));
    long durationNanos = MOVE_ROUND_COUNT * roundNanos;
    if (events.getRandom().nextInt(3) == 0) {
      simulation.faults.addRule(
          (_, _, type) -> type.equals("ReportReply") ? Rule.DROP : 0, durationNanos);
    }
    for (int count = events.getRandom().nextInt(MOVE_ROUND_COUNT); count > 0; count--) {
      events.schedule(
          events.getRandom().nextLong(durationNanos),
          () -> dropDepartures(simulation.cluster.chooseMachine()));
    }
    List<Order> orders =
        events.chooseElement(
            List.of(List.of(Order.SPLIT, Order.MERGE), List.of(Order.MOVE, Order.ADD_LEARNER)));
    movePoints(simulation, orders, roundNanos, events.getRandom().nextLong(3 * roundNanos));
  }

  private static void dropDepartures(SimulatedMachine machine) {
    for (Replica replica : machine.getReplicas()) {
      if (replica.getMachine() instanceof Cell cell) {
        cell.getDepartures().dropAllRecords();
      }
    }
  }

  static void movePoints(
      Simulation simulation, List<Order> orders, long roundNanos, long delayNanos) {
    EventQueue events = simulation.events;
    Workload workload = simulation.workload;
    // Following one point makes a query read a cell again, which would hide the loss of another.
    int movingCount = events.getRandom().nextInt(1, 4);
    // Every scan is slow, because a hedge would avoid a single slow one.
    simulation.faults.addRule(
        (_, _, type) -> type.startsWith("Scan") ? delayNanos : 0, MOVE_ROUND_COUNT * roundNanos);
    simulation.operator.start(orders, HANDOFF_INTERVAL);
    for (int round = 0; round < MOVE_ROUND_COUNT; round++) {
      long[] ids = workload.drawIds(movingCount, movingCount);
      workload.chooseClient().write(ids, workload.createVectors(ids.length), _ -> {});
      for (int count = 0; count < 3; count++) {
        workload.chooseClient().search(workload.createQueryForAll());
      }
      events.runFor(roundNanos);
    }
  }

  /** Moves all points to new clusters again and again, while some nodes have stale trees. */
  static void replaceClusters(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(SHORT_INTERVAL);
    simulation.operator.start(
        List.of(
            Order.SPLIT,
            Order.MERGE,
            Order.DRAIN_LEAVES,
            Order.REBUILD_TREE,
            Order.DROP_UNUSED_BALLS),
        SHORT_INTERVAL);
    for (int round = 0; round < 8; round++) {
      simulation.workload.upsertAll();
      if (events.getRandom().nextInt(3) == 0) {
        simulation.faults.holdMessages(
            events.chooseElement(List.of("MapDelta", "ReportReply", "ScanRequest", "CellWrite")),
            events.drawNanos(LONG_INTERVAL));
      }
      events.runFor(MILLISECONDS.toNanos(600));
    }
  }

  /** Orders a split, a merge and membership changes of one cell at the same time. */
  static void sendOverlappingOrders(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(LONG_INTERVAL);
    for (int round = 0; round < 5; round++) {
      List<Placement> cells = simulation.cluster.getCellPlacements();
      Placement cell = events.chooseElement(cells);
      simulation.workload.sendBurst(12);
      for (int count = 0; count < 6; count++) {
        simulation.operator.sendOrder(
            events.chooseElement(List.of(Order.values())),
            count % 3 == 2 ? events.chooseElement(cells) : cell);
        events.runFor(events.drawNanos(STEP_DELAY));
      }
      events.runFor(events.drawNanos(SHORT_INTERVAL));
    }
  }

  /** Splits a hundred times while one node is slow. No other node may fall back on a snapshot. */
  static void splitWithSlowFollower(Simulation simulation) {
    SimulatedMachine slowMachine = simulation.cluster.chooseMachine();
    String slowAddress = slowMachine.getAddress();
    var splitLabels = new HashSet<Long>();
    var servingReplicas = new HashSet<Replica>();
    simulation.cluster.watchSteps(
        (machine, occurrence) -> {
          Replica replica = machine.findReplica(occurrence.groupId());
          if (occurrence.step() == Step.SPLIT_ACTIVATED) {
            splitLabels.add(occurrence.groupId());
          }
          if (replica == null || machine.equals(slowMachine)) {
            return;
          }
          if (occurrence.step() == Step.SNAPSHOT_INSTALLED && servingReplicas.contains(replica)) {
            throw new AssertionError(
                "the healthy %s needed a snapshot of groupId=%d"
                    .formatted(machine.getAddress(), occurrence.groupId()));
          }
          if (replica.isServing()) {
            servingReplicas.add(replica);
          }
        });
    simulation.workload.start(LONG_INTERVAL);
    for (int round = 0; splitLabels.size() < BURST_SPLIT_COUNT && round < 2000; round++) {
      long durationNanos = MILLISECONDS.toNanos(50);
      simulation.faults.addRule(
          (_, destination, _) -> destination.equals(slowAddress) ? 2 * durationNanos : 0,
          durationNanos);
      simulation.operator.sendOrder(Order.SPLIT);
      simulation.events.runFor(durationNanos);
    }
    simulation.environment.coverage().add("splits_with_slow_follower", splitLabels.size());
  }

  /** Lets no copy complete, under writes. The move must be abandoned and each WAL stay bounded. */
  static void stallCopy(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    long durationNanos = SECONDS.toNanos(90);
    simulation.faults.addRule(
        (_, _, type) -> type.equals("SnapshotOffer") || type.equals("ChunkReply") ? Rule.DROP : 0,
        durationNanos);
    Placement cell = events.chooseElement(simulation.cluster.getCellPlacements());
    simulation.workload.start(LONG_INTERVAL);
    simulation.operator.sendOrder(Order.MOVE, cell);
    var maxWalBytes = new AtomicLong();
    events.runUntil(
        () -> {
          simulation.cluster.getMachines().stream()
              .mapToLong(machine -> getWalBytes(machine.getDisk()))
              .forEach(byteCount -> maxWalBytes.accumulateAndGet(byteCount, Math::max));
          return false;
        },
        durationNanos);
    simulation.environment.writeTrace("maxWalBytes=" + maxWalBytes);
    if (maxWalBytes.get() > 1 << 20) {
      throw new AssertionError("a stalled copy let a WAL grow to byteCount=" + maxWalBytes);
    }
  }

  /**
   * Requires rebalancing to end while the data stays the same and light queries continue, even if
   * the points cannot be divided and the load reports are late.
   */
  static void waitForSteadyState(Simulation simulation) {
    EventQueue events = simulation.events;
    long reportDelayNanos = events.drawNanos(LONG_INTERVAL) / 2;
    Map<Long, Long> versions = Map.of();
    for (int round = 0; round < 8; round++) {
      long roundNanos = SECONDS.toNanos(10);
      simulation.faults.addRule(
          (_, _, type) -> type.equals("NodeReport") ? reportDelayNanos : 0, roundNanos);
      for (int count = 0; count < 20; count++) {
        simulation.workload.chooseClient().search(simulation.workload.createQuery());
        events.runFor(roundNanos / 20);
      }
      var newVersions = new TreeMap<Long, Long>();
      simulation
          .cluster
          .getPlacements()
          .forEach((groupId, placement) -> newVersions.put(groupId, placement.version()));
      if (newVersions.equals(versions)) {
        return;
      }
      versions = newVersions;
    }
    throw new AssertionError("placements still change after 80 s: " + versions);
  }

  /** Concentrates queries until the planner reacts, and stops a node while it does. */
  static void overloadCell(Simulation simulation) {
    EventQueue events = simulation.events;
    float[] center = simulation.workload.createVectors(1);
    simulation.workload.start(LONG_INTERVAL);
    int queryCount = 2000;
    int faultIndex = events.getRandom().nextInt(queryCount);
    for (int index = 0; index < queryCount; index++) {
      simulation.workload.chooseClient().search(Query.create(center, 3));
      if (index == queryCount / 2) {
        // A full scan queue makes the node shed queries.
        simulation.cluster.chooseMachine().getWorkers().stallLane(Lane.SCAN, SECONDS.toNanos(2));
      }
      if (index == faultIndex) {
        simulation.faults.injectFault(
            events.chooseElement(CRASHES),
            simulation.cluster.chooseMachine(),
            events.drawNanos(FAULT_DURATION));
      }
      events.runFor(MILLISECONDS.toNanos(2));
    }
  }

  private static void failGroup(Simulation simulation, SimulatedMachine observer, long groupId) {
    EventQueue events = simulation.events;
    SimulatedMachine leader = simulation.cluster.findLeader(groupId);
    List<SimulatedMachine> machines = simulation.cluster.getMachines();
    List<SimulatedMachine> targets =
        switch (events.getRandom().nextInt(6)) {
          case 0 -> machines;
          case 1 -> machines.stream().filter(each -> each.findReplica(groupId) != null).toList();
          case 2, 3 -> List.of(leader == null ? observer : leader);
          default -> List.of(observer);
        };
    Fault fault = events.chooseElement(CRASHES);
    targets.forEach(
        target -> simulation.faults.injectFault(fault, target, events.drawNanos(FAULT_DURATION)));
  }

  private static long getWalBytes(InMemoryDisk disk) {
    return disk.list().stream()
        .filter(name -> name.endsWith(".log"))
        .mapToLong(disk::getSize)
        .sum();
  }
}
