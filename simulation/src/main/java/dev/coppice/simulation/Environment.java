package dev.coppice.simulation;

import java.util.function.Consumer;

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

  void trace(String line) {
    traceOutput.accept("timeNanos=" + events.getNowNanos() + " " + line);
  }
}
