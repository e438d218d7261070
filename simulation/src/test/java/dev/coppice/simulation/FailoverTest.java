package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The longest delays that the failure of one node, and its return, cause. */
final class FailoverTest {
  private static final int SEED_COUNT = Integer.getInteger("failover.seedCount", 3);
  private static final long MAX_READ_MILLIS = 1000;
  private static final long MAX_WRITE_MILLIS = 1500;

  /** A write waits for one detection of the failure, not for one per group. */
  private static final long MAX_SILENCE_WRITE_MILLIS = 1000;

  /** Below every timeout. */
  private static final long MAX_UNDISTURBED_MILLIS = 300;

  /** The writes to one of at least 24 ids then do not overlap. */
  private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(70);

  /** The longest latencies of the requests that started in one period. */
  private static final class Latencies {
    long readMillis;
    long writeMillis;
  }

  private Simulation simulation;
  private List<Map.Entry<Long, float[]>> points;
  private int requestCount;

  static Stream<Arguments> listCases() {
    return IntStream.range(0, SEED_COUNT)
        .boxed()
        .flatMap(
            seed ->
                Stream.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE)
                    .flatMap(
                        fault ->
                            Stream.of(true, false)
                                .map(isIdle -> Arguments.of(fault, isIdle, seed))));
  }

  /** An idle cluster has no timers, so that each group has yet to find the failure. */
  @ParameterizedTest
  @MethodSource("listCases")
  void requestsResumeAfterFailureOfLeader(Fault fault, boolean isIdle, int seed) {
    startCluster(seed);
    for (long groupId : List.of(Ids.getShardGroupId(0), Ids.FIRST_LABEL, Ids.DIRECTORY)) {
      simulation.convergence.waitUntilConverged();
      sendRequests(SECONDS.toNanos(1));
      simulation.events.runFor(isIdle ? SECONDS.toNanos(2) : 0);
      SimulatedMachine leader = simulation.cluster.findLeader(groupId);
      SimulatedMachine target = leader == null ? simulation.cluster.chooseMachine() : leader;
      simulation.faults.injectFault(fault, target, MILLISECONDS.toNanos(2500));
      Latencies absent = sendRequests(MILLISECONDS.toNanos(2400));
      Latencies returned = sendRequests(SECONDS.toNanos(2));
      simulation.workload.requireSuccess("although every group had a majority");

      assertThat(absent.readMillis).as("absent read").isLessThan(MAX_READ_MILLIS);
      assertThat(absent.writeMillis)
          .as("absent write")
          .isLessThan(fault == Fault.KILL ? MAX_UNDISTURBED_MILLIS : MAX_SILENCE_WRITE_MILLIS);
      assertThat(returned.readMillis).as("returned read").isLessThan(MAX_UNDISTURBED_MILLIS);
      assertThat(returned.writeMillis).as("returned write").isLessThan(MAX_WRITE_MILLIS);
    }
    simulation.workload.getHistory().checkEvents(simulation.environment.coverage());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void groupsResumeWithPausedVoterWhileAnotherIsDown(int seed) {
    startCluster(seed);
    List<SimulatedMachine> voters =
        simulation.cluster.getVoters(
            simulation.cluster.getPlacements().get(Ids.getShardGroupId(0)));
    simulation.faults.injectFault(Fault.KILL, voters.get(seed), SECONDS.toNanos(60));
    sendRequests(SECONDS.toNanos(2));
    simulation.faults.injectFault(Fault.PAUSE, voters.get((seed + 1) % 3), SECONDS.toNanos(7));
    sendRequests(SECONDS.toNanos(7));
    Latencies resumed = sendRequests(SECONDS.toNanos(2));
    simulation.workload.waitForRequests();

    assertThat(resumed.readMillis).as("read").isLessThan(MAX_READ_MILLIS);
    assertThat(resumed.writeMillis).as("write").isLessThan(MAX_WRITE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void orderlyStopDelaysNoRequest(int seed) {
    startCluster(seed);
    sendRequests(SECONDS.toNanos(1));
    SimulatedMachine target = simulation.cluster.findLeader(Ids.FIRST_LABEL);
    stopAfterHandOver(target == null ? simulation.cluster.chooseMachine() : target);
    Latencies stopping = sendRequests(MILLISECONDS.toNanos(2500));
    simulation.workload.requireSuccess("during an orderly stop");

    assertThat(simulation.cluster.getMachines()).anyMatch(SimulatedMachine::hasCrashed);
    assertThat(stopping.readMillis).as("read").isLessThan(MAX_UNDISTURBED_MILLIS);
    assertThat(stopping.writeMillis).as("write").isLessThan(MAX_UNDISTURBED_MILLIS);
  }

  /** Polls as a process does after SIGTERM. */
  private void stopAfterHandOver(SimulatedMachine machine) {
    machine
        .getProcess()
        .execute(
            () -> {
              boolean isDone = machine.getNode().handOverLeadership();
              simulation.events.schedule(
                  isDone ? 0 : MILLISECONDS.toNanos(50),
                  isDone
                      ? () ->
                          simulation.faults.injectFault(Fault.KILL, machine, SECONDS.toNanos(10))
                      : () -> stopAfterHandOver(machine));
            });
  }

  /** Uses the first seed from {@code 100 * seed} on that gives at least five nodes. */
  private void startCluster(int seed) {
    long candidateSeed = 100L * seed;
    do {
      simulation = new Simulation(Scenario.STEADY_STATE, candidateSeed++, _ -> {});
    } while (simulation.cluster.getMachines().size() < 5);
    simulation.workload.upsertAll();
    simulation.workload.requireSuccess("before the first fault");
    simulation.convergence.waitUntilConverged();
    points = List.copyOf(simulation.workload.getVectorsById().entrySet());
  }

  /**
   * Rewrites the points unchanged, so that no cell splits. The result is complete once they end.
   */
  private Latencies sendRequests(long durationNanos) {
    var latencies = new Latencies();
    EventQueue events = simulation.events;
    for (long count = durationNanos / REQUEST_INTERVAL_NANOS; count > 0; count--) {
      long startNanos = events.getNowNanos();
      Map.Entry<Long, float[]> point = points.get(requestCount++ % points.size());
      SimulatedClient client = simulation.workload.chooseClient();
      client.write(
          new long[] {point.getKey()},
          point.getValue(),
          _ -> latencies.writeMillis = Math.max(latencies.writeMillis, getMillisSince(startNanos)));
      client.search(
          simulation.workload.createQuery(),
          _ -> latencies.readMillis = Math.max(latencies.readMillis, getMillisSince(startNanos)));
      events.runFor(REQUEST_INTERVAL_NANOS);
    }
    return latencies;
  }

  private long getMillisSince(long startNanos) {
    return NANOSECONDS.toMillis(simulation.events.getNowNanos() - startNanos);
  }
}
