package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.Operator.Order;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;

/**
 * Scripts in which a write arrives again after it has been overwritten. They send no other writes,
 * which would repair the damage before it is seen.
 */
final class LateWriteScripts {
  private static final DurationRange ORDER_INTERVAL = new DurationRange(100, 600);
  private static final long FIRST_ATTEMPT_NANOS = MILLISECONDS.toNanos(150);
  private static final long DELAY_NANOS = SECONDS.toNanos(5);

  private LateWriteScripts() {}

  /** The first attempt of a client or of a shard arrives after its retry and a later write. */
  static void delayFirstAttempt(Simulation simulation) {
    EventQueue events = simulation.events;
    String delayedType = events.chooseElement(List.of("WriteRequest", "WriteRequest", "CellWrite"));
    simulation.faults.addRule(
        (_, _, type) -> type.equals(delayedType) ? DELAY_NANOS : 0, FIRST_ATTEMPT_NANOS);
    simulation.workload.upsertAll();
    events.runFor(FIRST_ATTEMPT_NANOS);
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      simulation.faults.injectFault(
          Fault.CONNECTION_RESET, machine, DELAY_NANOS + SECONDS.toNanos(1));
    }
    events.runFor(SECONDS.toNanos(1));
    if (events.getRandom().nextBoolean()) {
      // The shards forget the request once its client has completed enough later ones.
      for (int count = 12 * simulation.environment.parameters().clientCount(); count > 0; count--) {
        simulation.workload.deleteHalf();
        simulation.workload.waitForRequests();
      }
    }
    overwriteAndHandOff(simulation);
  }

  /** Every attempt of a write arrives after its timeout, and after a later write of any client. */
  static void delayAllAttempts(Simulation simulation) {
    long timeoutNanos = simulation.environment.parameters().requestTimeout().toNanos();
    simulation.faults.addRule(
        (_, _, type) -> type.equals("WriteRequest") ? timeoutNanos + DELAY_NANOS : 0, timeoutNanos);
    simulation.workload.upsertAll();
    simulation.events.runFor(timeoutNanos + SECONDS.toNanos(1));
    overwriteAndHandOff(simulation);
    simulation.events.runFor(timeoutNanos + DELAY_NANOS);
  }

  /**
   * A shard's leader pauses with open intents. Its successor completes them, their points are
   * overwritten and their leaves move. The old leader then resumes, unaware of all that.
   */
  static void resumeDeposedShardLeader(Simulation simulation) {
    EventQueue events = simulation.events;
    SimulatedMachine leader = simulation.cluster.findLeader(Ids.getShardGroupId(0));
    if (leader == null) {
      return;
    }
    String address = leader.getAddress();
    simulation.faults.addRule(
        (source, _, type) -> source.equals(address) && type.equals("CellWrite") ? Rule.DROP : 0,
        FIRST_ATTEMPT_NANOS);
    simulation.workload.upsertAll();
    events.runFor(FIRST_ATTEMPT_NANOS);
    simulation.faults.injectFault(Fault.PAUSE, leader, DELAY_NANOS);
    simulation.faults.addRule(
        (_, destination, type) ->
            destination.equals(address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        DELAY_NANOS + SECONDS.toNanos(1));
    events.runFor(MILLISECONDS.toNanos(2500));
    overwriteAndHandOff(simulation);
  }

  private static void overwriteAndHandOff(Simulation simulation) {
    if (simulation.events.getRandom().nextInt(3) == 0) {
      simulation.workload.deleteHalf();
    } else {
      simulation.workload.upsertAll();
    }
    simulation.events.runFor(MILLISECONDS.toNanos(500));
    simulation.operator.start(List.of(Order.SPLIT, Order.SPLIT, Order.MERGE), ORDER_INTERVAL);
    simulation.events.runFor(MILLISECONDS.toNanos(1500));
  }
}
