package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;

/** Scripts that read from caches while those, or their sources, fail or lag. */
final class CacheScripts {
  private static final DurationRange BURST_INTERVAL = new DurationRange(10, 100);
  private static final DurationRange ORDER_INTERVAL = new DurationRange(200, 3000);
  private static final DurationRange FAULT_DURATION = new DurationRange(50, 4000);
  private static final DurationRange READ_INTERVAL = new DurationRange(5, 200);
  private static final DurationRange MESSAGE_DELAY = new DurationRange(1, 60);
  private static final int FAULT_COUNT = 4;
  private static final int WRITE_ROUND_COUNT = 60;

  private CacheScripts() {}

  /** Kills, pauses or cuts off a cache, a relay, a follower or the leader, one after another. */
  static void failSourcesInTurn(Simulation simulation) {
    EventQueue events = simulation.events;
    startCaches(simulation);
    simulation.workload.start(BURST_INTERVAL);
    simulation.operator.start(
        List.of(Order.SPLIT, Order.MERGE, Order.MOVE, Order.TRANSFER_LEADER), ORDER_INTERVAL);
    if (events.getRandom().nextBoolean()) {
      // Slow pulls overlap, so a lost reply leaves a gap before the next one.
      simulation.faults.addRule(
          (_, _, type) ->
              !type.equals("CachePullReply")
                  ? 0
                  : events.getRandom().nextInt(8) == 0 ? Rule.DROP : MILLISECONDS.toNanos(12),
          SECONDS.toNanos(1));
    }
    for (int round = 0; round < FAULT_COUNT; round++) {
      Placement cell = events.chooseElement(simulation.cluster.getCellPlacements());
      SimulatedMachine leader = simulation.cluster.findLeader(cell.groupId());
      simulation.faults.injectFault(
          events.chooseElement(
              List.of(Fault.KILL, Fault.PAUSE, Fault.HIDDEN_PAUSE, Fault.ISOLATION)),
          leader != null && events.getRandom().nextInt(3) == 0
              ? leader
              : simulation.cluster.chooseMachine(),
          events.drawNanos(FAULT_DURATION));
      while (events.getNowNanos() < simulation.faults.getEndNanos()) {
        simulation.workload.readAllFrom(simulation.cluster.chooseMachine());
        events.runFor(events.drawNanos(READ_INTERVAL));
      }
    }
  }

  /**
   * Delays the entries and replies on their way to the caches, and reads from every node after each
   * acknowledgment. Only the confirmation of each scan then prevents a stale answer.
   */
  static void delayPulls(Simulation simulation) {
    EventQueue events = simulation.events;
    Workload workload = simulation.workload;
    startCaches(simulation);
    String laggingAddress = simulation.cluster.chooseMachine().getAddress();
    long delayNanos = events.drawNanos(MESSAGE_DELAY);
    long roundNanos = 2 * delayNanos;
    simulation.faults.addRule(
        (_, destination, type) ->
            type.equals("CachePullReply")
                    || (type.equals("RaftBatch") && destination.equals(laggingAddress))
                ? delayNanos
                : 0,
        WRITE_ROUND_COUNT * roundNanos);
    for (int round = 0; round < WRITE_ROUND_COUNT; round++) {
      int count = events.getRandom().nextInt(1, 20);
      long[] ids = workload.drawIds(count, count);
      workload
          .chooseClient()
          .write(
              ids,
              workload.createVectors(ids.length),
              _ -> simulation.cluster.getMachines().forEach(workload::readAllFrom));
      events.runFor(events.getRandom().nextLong(2 * roundNanos));
    }
  }

  /** Follows moving points through caches, during handoffs and while the caches are replaced. */
  static void movePointsThroughCaches(Simulation simulation) {
    EventQueue events = simulation.events;
    startCaches(simulation);
    scheduleDrops(simulation, events.getRandom().nextInt(20), SECONDS.toNanos(5));
    RebalancingScripts.movePoints(
        simulation,
        events.chooseElement(
            List.of(List.of(Order.SPLIT, Order.MERGE), List.of(Order.TRANSFER_LEADER))),
        MILLISECONDS.toNanos(80),
        MILLISECONDS.toNanos(events.getRandom().nextInt(10, 120)));
  }

  /** The same with scans so slow that they reach copies which are newer than their queries. */
  static void replaceCachesDuringSlowQueries(Simulation simulation) {
    EventQueue events = simulation.events;
    startCaches(simulation);
    scheduleDrops(simulation, events.getRandom().nextInt(20, 80), SECONDS.toNanos(9));
    RebalancingScripts.movePoints(
        simulation,
        List.of(Order.SPLIT),
        MILLISECONDS.toNanos(150),
        MILLISECONDS.toNanos(events.getRandom().nextInt(200, 700)));
  }

  private static void scheduleDrops(Simulation simulation, int dropCount, long durationNanos) {
    for (int count = 0; count < dropCount; count++) {
      simulation.events.schedule(
          simulation.events.getRandom().nextLong(durationNanos),
          () -> dropCaches(simulation.cluster.chooseMachine()));
    }
  }

  private static void dropCaches(SimulatedMachine machine) {
    if (machine.isReady()) {
      machine.getProcess().execute(() -> machine.getNode().getCaches().forEach(GroupCopy::close));
    }
  }

  private static void startCaches(Simulation simulation) {
    simulation.cacheChurn.start();
    simulation.events.runFor(SECONDS.toNanos(2));
  }
}
