package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Scripts in which clocks stop, jump and run at any rate. That may fail requests, and no more. */
final class ClockScripts {
  private static final List<Fault> CLOCK_FAULTS =
      List.of(Fault.CLOCK_JUMP, Fault.CLOCK_RATE, Fault.CLOCK_RATE, Fault.HIDDEN_PAUSE);
  private static final DurationRange FAULT_INTERVAL = new DurationRange(10, 1500);
  private static final DurationRange FAULT_DURATION = new DurationRange(30, 6000);

  private ClockScripts() {}

  /** Runs a script that provokes stale reads, missed points or late writes, under clock faults. */
  static void disturbClocks(Simulation simulation) {
    EventQueue events = simulation.events;
    Scenario scenario =
        events.chooseElement(
            List.of(
                Scenario.CUT_OFF_REPLICA,
                Scenario.CUT_OFF_REPLICA,
                Scenario.LAGGING_REPLICAS,
                Scenario.MOVING_POINTS,
                Scenario.MOVING_POINTS,
                Scenario.LATE_MESSAGES,
                Scenario.LATE_RETRY,
                Scenario.ABANDONED_WRITE,
                Scenario.DEPOSED_SHARD_LEADER));
    simulation.environment.writeTrace("script=" + scenario);
    var isRunning = new AtomicBoolean(true);
    scheduleClockFault(simulation, events.getNowNanos() + SECONDS.toNanos(20), isRunning);
    scenario.runScript(simulation);
    isRunning.set(false);
  }

  /** {@code endNanos} ends the faults of a script that waits for their end. */
  private static void scheduleClockFault(
      Simulation simulation, long endNanos, AtomicBoolean isRunning) {
    EventQueue events = simulation.events;
    events.schedule(
        events.drawNanos(FAULT_INTERVAL),
        () -> {
          if (isRunning.get() && events.getNowNanos() < endNanos) {
            simulation.faults.injectFault(
                events.chooseElement(CLOCK_FAULTS),
                simulation.cluster.chooseMachine(),
                events.drawNanos(FAULT_DURATION));
            scheduleClockFault(simulation, endNanos, isRunning);
          }
        });
  }
}
