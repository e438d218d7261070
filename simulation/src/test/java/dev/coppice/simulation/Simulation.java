package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.membership.NodeAnnouncer;
import java.util.function.Consumer;

/**
 * One run, determined by a scenario and a seed. The cluster forms and stores its points, the
 * scenario's script disturbs it, and it must then recover unaided. Every answer is checked.
 */
final class Simulation {
  /** Every request must succeed from this long after the end of the last fault. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(15);

  /** Below the 3 s after which a query stops waiting for a cell. */
  private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(2900);

  private static final DurationRange FOUNDING_DELAY = new DurationRange(1, 300);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long STARTUP_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** In one of this many seeds the nodes prefetch, as if their files exceeded the page cache. */
  private static final int UNCACHED_SEED_PERIOD = 8;

  /** In one of this many seeds the nodes have several cores, and therefore query loops. */
  private static final int MULTI_CORE_SEED_PERIOD = 3;

  /** In one of this many seeds all cells have caches, whatever the scenario. */
  private static final int CACHE_SEED_PERIOD = 5;

  /**
   * In one of this many seeds the points have payloads, and the clients also update and list them.
   */
  private static final int PAYLOAD_SEED_PERIOD = 2;

  final Environment environment;
  final EventQueue events;
  final SimulatedCluster cluster;
  final Workload workload;
  final Operator operator;
  final CacheChurn cacheChurn;
  final FaultInjector faults;
  final ConvergenceCheck convergence;

  /** Forms the cluster and connects the clients. */
  Simulation(Scenario scenario, long seed, Consumer<String> traceOutput) {
    this(scenario, seed, /* hasPayloads= */ false, traceOutput);
  }

  private Simulation(
      Scenario scenario, long seed, boolean hasPayloads, Consumer<String> traceOutput) {
    events = new EventQueue(seed);
    RunParameters parameters =
        RunParameters.drawParameters(
            scenario, seed % MULTI_CORE_SEED_PERIOD == 1, events.getRandom());
    environment =
        new Environment(
            parameters, events, new SimulatedNetwork(events), new Coverage(), traceOutput);
    environment.writeTrace(scenario + " " + parameters);
    cluster = new SimulatedCluster(environment);
    if (scenario == Scenario.POWER_CUTS) {
      cutPowerDuringFounding();
    }
    events.waitUntilResolved(
        () ->
            cluster.getReadyMachines().size() == parameters.nodeCount()
                    // A sole voter that has restarted listens for members before it leads.
                    && (parameters.nodeCount() > 1
                        || cluster.getMachines().getFirst().isRecovered())
                ? null
                : "the cluster has not formed",
        STARTUP_TIMEOUT_NANOS);
    workload = new Workload(environment, cluster, hasPayloads);
    operator = new Operator(environment, cluster);
    cacheChurn = new CacheChurn(events, cluster);
    faults = new FaultInjector(environment, cluster, workload);
    convergence = new ConvergenceCheck(environment, cluster, workload);
  }

  /**
   * Runs one seed and returns its counters. An exception in a node or client propagates.
   *
   * @throws AssertionError if a promise is broken or the cluster does not recover
   */
  static Coverage run(Scenario scenario, long seed, Consumer<String> traceOutput) {
    return run(scenario, seed, seed % PAYLOAD_SEED_PERIOD == 1, traceOutput);
  }

  /** Like the other form, for a test whose seeds depend on {@code hasPayloads}. */
  static Coverage run(
      Scenario scenario, long seed, boolean hasPayloads, Consumer<String> traceOutput) {
    var simulation = new Simulation(scenario, seed, hasPayloads, traceOutput);
    if (seed % UNCACHED_SEED_PERIOD == UNCACHED_SEED_PERIOD - 1) {
      simulation.reportPageFaults();
    }
    if (seed % CACHE_SEED_PERIOD == CACHE_SEED_PERIOD - 1) {
      simulation.cacheChurn.start();
    }
    try {
      simulation.runScript(scenario);
      simulation.checkRecovery();
    } catch (RuntimeException | AssertionError e) {
      simulation.cluster.traceState();
      throw e;
    }
    return simulation.collectCoverage(scenario);
  }

  private void reportPageFaults() {
    cluster.getMachines().forEach(machine -> machine.getDisk().recordPageFault());
    events.schedule(SECONDS.toNanos(5), this::reportPageFaults);
  }

  private void cutPowerDuringFounding() {
    events.runFor(NodeAnnouncer.LISTEN_NANOS);
    for (int count = 0; count < 3; count++) {
      events.runFor(events.drawNanos(FOUNDING_DELAY));
      cluster.chooseMachine().crash(events.drawNanos(FOUNDING_DELAY), /* isPowerLoss= */ true);
      cluster.permitFounding();
    }
  }

  private void runScript(Scenario scenario) {
    workload.upsertAll();
    workload.requireSuccess("before the first fault");
    scenario.runScript(this);
    cluster.unwatchSteps();
    operator.stop();
    faults.waitUntilEnded();
    workload.stop();
    cacheChurn.stop();
    environment.writeTrace("all faults have ended");
    if (scenario.hasRequirement(Scenario.Requirement.AVAILABILITY)) {
      workload.requireSuccess("although every group had a majority");
    }
    workload.takeFailure();
    if (scenario.hasRequirement(Scenario.Requirement.LOW_LATENCY)) {
      workload.getHistory().checkLatency(MAX_LATENCY_NANOS);
    }
  }

  private void checkRecovery() {
    long deadlineNanos = faults.getEndNanos() + RECOVERY_NANOS;
    // Most runs go on as soon as their requests succeed. The others show that idle groups recover.
    if (events.getRandom().nextInt(8) == 0) {
      events.runFor(deadlineNanos - events.getNowNanos());
    }
    retryUntilSuccess("read after recovery", workload::readAll, deadlineNanos);
    retryUntilSuccess("upsert after recovery", workload::upsertAll, deadlineNanos);
    convergence.waitUntilConverged();
    environment.writeTrace("the cluster has converged");
    retryUntilSuccess("final read", workload::readAll, deadlineNanos);
    checkHistory();
    convergence.checkReplicas(deadlineNanos);
  }

  private void retryUntilSuccess(String phase, Runnable sendRequests, long deadlineNanos) {
    while (true) {
      environment.writeTrace(phase);
      long startNanos = events.getNowNanos();
      sendRequests.run();
      String failure = workload.takeFailure();
      if (failure == null) {
        return;
      }
      if (startNanos >= deadlineNanos) {
        checkHistory();
        throw new AssertionError("the " + phase + " failed: " + failure);
      }
      environment.coverage().increment("recovery_retries");
      events.runFor(RETRY_DELAY_NANOS);
    }
  }

  private void checkHistory() {
    workload.getHistory().checkEvents(environment.coverage());
  }

  private Coverage collectCoverage(Scenario scenario) {
    cluster.getMachines().forEach(SimulatedMachine::recordCounters);
    Coverage coverage = environment.coverage();
    coverage.increment("runs", scenario);
    coverage.add("events", events.getEventCount());
    coverage.add("virtual_seconds", events.getNowNanos() / SECONDS.toNanos(1));
    return coverage;
  }

  /** Returns a copy of the default collection's routing tree, as a random node knows it. */
  RoutingTree copyRoutingTree() {
    var tree = new RoutingTree(environment.parameters().settings().dimension());
    tree.merge(
        cluster
            .chooseMachine()
            .getNode()
            .getContext()
            .map()
            .getTree(CollectionSpec.DEFAULT_ID)
            .getNodes());
    return tree;
  }
}
