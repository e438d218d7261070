package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.simulation.Operator.Order;
import java.util.List;

/** Scripts that disturb rebuilds of the routing tree. */
final class RebuildScripts {
  private static final DurationRange ORDER_INTERVAL = new DurationRange(10, 150);
  private static final DurationRange BURST_INTERVAL = new DurationRange(20, 300);
  private static final DurationRange FAULT_DURATION = new DurationRange(20, 2000);
  private static final List<Fault> CRASHES =
      List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION, Fault.STALLED_WORKER);

  /** Mostly the steps of rebuilds, and enough splits and merges to meet each of them. */
  private static final List<Order> ORDERS =
      List.of(
          Order.REBUILD_TREE,
          Order.REBUILD_TREE,
          Order.DRAIN_LEAVES,
          Order.DRAIN_LEAVES,
          Order.DRAIN_LEAVES,
          Order.DRAIN_LEAVES,
          Order.SPLIT,
          Order.MERGE,
          Order.DROP_UNUSED_BALLS);

  private RebuildScripts() {}

  /** Rebuilds the tree again and again under writes, while nodes fail and have stale trees. */
  static void rebuildDuringFaults(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(BURST_INTERVAL);
    simulation.operator.start(ORDERS, ORDER_INTERVAL);
    for (int round = 0; round < 8; round++) {
      long durationNanos = events.drawNanos(FAULT_DURATION);
      switch (events.getRandom().nextInt(4)) {
        case 0 ->
            simulation.faults.injectFault(
                events.chooseElement(CRASHES), simulation.cluster.chooseMachine(), durationNanos);
        case 1 ->
            simulation.faults.holdMessages(
                events.chooseElement(
                    List.of(
                        "SyncReply", "ReportReply", "ScanRequest", "CellWrite", "HandoffStage")),
                durationNanos);
        default -> simulation.workload.upsertAll();
      }
      events.runFor(MILLISECONDS.toNanos(700));
    }
  }

  /** Slow queries read all points while those move from the old tree to the new one. */
  static void rebuildDuringSlowQueries(Simulation simulation) {
    long roundNanos = MILLISECONDS.toNanos(80);
    RebalancingScripts.movePoints(
        simulation, ORDERS, roundNanos, simulation.events.getRandom().nextLong(3 * roundNanos));
  }
}
