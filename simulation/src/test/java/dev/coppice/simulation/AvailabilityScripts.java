package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Scripts that leave every group a majority, so that no client may see an error. */
final class AvailabilityScripts {
  private static final DurationRange FAULT_DURATION = new DurationRange(200, 6000);
  private static final DurationRange BURST_INTERVAL = new DurationRange(50, 1000);
  private static final List<Fault> NODE_FAULTS = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE);

  private AvailabilityScripts() {}

  /** Stops nodes one at a time, each when the previous one has recovered: a rolling restart. */
  static void failNodesInTurn(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.workload.start(BURST_INTERVAL);
    for (int count = events.getRandom().nextInt(1, 4); count > 0; count--) {
      simulation.convergence.waitUntilConverged();
      simulation.operator.sendOrder(events.chooseElement(List.of(Operator.Order.values())));
      simulation.workload.sendBurst(12);
      events.runFor(events.drawNanos(BURST_INTERVAL) / 10);
      SimulatedMachine target = simulation.cluster.chooseMachine();
      Fault fault = events.chooseElement(NODE_FAULTS);
      if (fault == Fault.KILL && events.getRandom().nextBoolean()) {
        handOverLeadership(simulation, target);
      }
      simulation.faults.injectFault(fault, target, events.drawNanos(FAULT_DURATION));
      simulation.faults.waitUntilEnded();
    }
  }

  /** Does what a node does between SIGTERM and its exit. */
  private static void handOverLeadership(Simulation simulation, SimulatedMachine machine) {
    var isDone = new AtomicBoolean();
    simulation.events.runUntil(
        () -> {
          machine
              .getProcess()
              .execute(
                  () -> isDone.set(!machine.isReady() || machine.getNode().handOverLeadership()));
          return isDone.get();
        },
        SECONDS.toNanos(3));
    simulation.environment.coverage().increment("graceful_stops");
  }

  /** Cuts some or all links between one node and the others, in one or both directions. */
  static void cutLinksOfOneNode(Simulation simulation) {
    EventQueue events = simulation.events;
    simulation.convergence.waitUntilConverged();
    RandomFaultScripts.startActivity(simulation);
    events.runFor(events.drawNanos(BURST_INTERVAL));
    String target = simulation.cluster.chooseMachine().getAddress();
    List<String> peers =
        simulation.cluster.getMachines().stream()
            .map(SimulatedMachine::getAddress)
            .filter(address -> !address.equals(target) && events.getRandom().nextInt(3) > 0)
            .toList();
    boolean isSendingCut = events.getRandom().nextInt(4) > 0;
    boolean isReceivingCut = !isSendingCut || events.getRandom().nextInt(3) > 0;
    simulation.environment.writeTrace(
        "cut target=%s peers=%s isSendingCut=%b isReceivingCut=%b"
            .formatted(target, peers, isSendingCut, isReceivingCut));
    long durationNanos = 2 * events.drawNanos(FAULT_DURATION);
    long endNanos = events.getNowNanos() + durationNanos;
    // As in TCP, the messages arrive when the link returns.
    simulation.faults.addRule(
        (source, destination, _) ->
            (isSendingCut && source.equals(target) && peers.contains(destination))
                    || (isReceivingCut && destination.equals(target) && peers.contains(source))
                ? endNanos - events.getNowNanos()
                : 0,
        durationNanos);
    simulation.faults.waitUntilEnded();
  }

  /** Fills one disk during appends, compactions and copies. */
  static void fillOneDisk(Simulation simulation) {
    EventQueue events = simulation.events;
    RandomFaultScripts.startActivity(simulation);
    events.runFor(events.drawNanos(BURST_INTERVAL));
    simulation.faults.injectFault(
        Fault.FULL_DISK, simulation.cluster.chooseMachine(), 3 * events.drawNanos(FAULT_DURATION));
    simulation.faults.waitUntilEnded();
  }

  /** Sends non-finite components past the client's checks. The node must refuse them. */
  static void sendInvalidValues(Simulation simulation) {
    EventQueue events = simulation.events;
    var replies = new ArrayList<Message>();
    List<Float> values = List.of(Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY);
    for (float value : values) {
      float[] vector = simulation.workload.createVectors(1);
      vector[events.getRandom().nextInt(vector.length)] = value;
      long[] ids = simulation.workload.drawIds(1, simulation.environment.parameters().idCount());
      int shardIndex = Ids.getShardIndex(simulation.workload.getShardGroupId(ids[0]));
      String address = simulation.cluster.chooseMachine().getAddress();
      simulation.operator.call(address, new SearchRequest(vector, 1, false, 1000), replies::add);
      simulation.operator.call(
          address, new WriteRequest(shardIndex, "invalid", 1, 1, ids, vector, 1000), replies::add);
    }
    events.waitUntilResolved(
        () -> replies.size() == 2 * values.size() ? null : "an invalid request has no reply",
        SECONDS.toNanos(10));
    for (Message reply : replies) {
      if (!(reply instanceof ErrorReply error) || error.code() != ErrorCode.INVALID_ARGUMENT) {
        throw new AssertionError("a non-finite component got reply=" + reply);
      }
    }
    simulation.environment.coverage().add("invalid_requests_refused", replies.size());
  }
}
