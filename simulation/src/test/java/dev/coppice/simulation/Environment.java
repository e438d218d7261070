package dev.coppice.simulation;

import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.loop.QueryThread;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of one run share.
 *
 * @param traceOutput receives the parameters, phases, operations and faults
 */
record Environment(
    RunParameters parameters,
    EventQueue events,
    SimulatedNetwork network,
    Coverage coverage,
    Consumer<String> traceOutput) {

  /** Starts the query loops of a node, or returns null if the nodes of this run have one core. */
  @Nullable QueryLoops startQueryLoops(
      String address, SimulatedProcess owner, Transport ownerSockets) {
    var threads = new ArrayList<QueryThread>();
    while (threads.size() < parameters.queryLoopCount()) {
      SimulatedProcess loop = owner.startSibling();
      threads.add(
          new QueryThread(
              loop, network.createSibling(address, loop), new SimulatedWorkers(this, loop)));
    }
    return threads.isEmpty() ? null : new QueryLoops(owner, ownerSockets, threads);
  }

  void writeTrace(String line) {
    traceOutput.accept("timeNanos=" + events.getNowNanos() + " " + line);
  }
}
