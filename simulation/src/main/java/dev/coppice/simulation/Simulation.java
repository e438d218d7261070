package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.ClientCore;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.raft.RaftOptions;
import dev.coppice.server.NodeConfig;
import dev.coppice.server.balancer.PlannerOptions;
import dev.coppice.server.runtime.NodeTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One run of a cluster and its clients, determined by a seed. The cluster forms, serves a workload
 * under faults, recovers, and must then serve every request. Every read is checked at the end.
 */
final class Simulation {
  private static final int CLIENT_COUNT = 3;
  private static final int SHARD_COUNT = 2;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final long FAULT_PHASE_NANOS = SECONDS.toNanos(25);
  private static final long RECOVERY_NANOS = SECONDS.toNanos(15);
  private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final EventQueue events;
  private final SimulatedNetwork network;
  private final Consumer<String> trace;
  private final History history = new History();
  private final Coverage coverage = new Coverage();
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();

  /** {@code traceOutput} receives the configuration, the phases and the faults. */
  Simulation(long seed, Consumer<String> traceOutput) {
    events = new EventQueue(seed);
    network = new SimulatedNetwork(events);
    trace = line -> traceOutput.accept("timeNanos=%d %s".formatted(events.getNowNanos(), line));
  }

  /**
   * Runs the simulation once. An exception in a node or client propagates.
   *
   * @throws AssertionError if an answer is wrong or the cluster does not recover
   */
  Coverage run() {
    ClusterSettings settings = startCluster();
    var workload = new Workload(events, settings.dimension());
    requireSuccess("initial upsert", workload::upsertAll);

    var faults = new FaultInjector(events, network, machines, coverage, trace);
    clients.forEach(workload::start);
    faults.start();
    events.runFor(FAULT_PHASE_NANOS);
    faults.stop();
    events.runFor(MILLISECONDS.toNanos(FaultInjector.MAX_FAULT_MILLIS));
    trace.accept("all faults have ended");
    workload.stop();
    events.runFor(RECOVERY_NANOS);
    waitForRequests();
    checkHistory();

    waitForNodes();
    requireSuccess("read after recovery", workload::readAll);
    requireSuccess("upsert after recovery", workload::upsertAll);
    requireSuccess("final read", workload::readAll);
    checkHistory();
    machines.forEach(SimulatedMachine::recordCounters);
    coverage.add("events", events.getEventCount());
    return coverage;
  }

  private ClusterSettings startCluster() {
    RandomGenerator random = events.getRandom();
    var settings =
        new ClusterSettings(
            random.nextInt(2, 5), SHARD_COUNT, random.nextInt(30, 60), true, random.nextBoolean());
    RaftOptions raft =
        RaftOptions.createDefault().withByteLimits(1024, 4096, 256 << random.nextInt(6), 16384);
    var tuning =
        new NodeTuning(
            raft,
            new StoreOptions(random.nextInt(8, 64), 128),
            16384,
            32768,
            512,
            SECONDS.toNanos(5));
    PlannerOptions planner =
        PlannerOptions.createAccelerated().withChurnInterval(events.drawDuration(200, 2000));
    List<String> seeds =
        IntStream.range(0, random.nextInt(5, 7)).mapToObj("node%d:1"::formatted).toList();
    trace.accept("nodeCount=%d %s %s %s".formatted(seeds.size(), settings, tuning, planner));
    for (String address : seeds) {
      var config =
          new NodeConfig(
              address, "", "", seeds, settings, tuning, planner, Double.POSITIVE_INFINITY);
      machines.add(new SimulatedMachine(events, network, config, coverage));
    }
    waitForNodes();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(connectClient("client%d:1".formatted(index), seeds));
    }
    return settings;
  }

  private SimulatedClient connectClient(String address, List<String> seeds) {
    var process = new SimulatedProcess(events);
    var transport = network.createTransport(address, process, Role.READ_WRITE);
    var future = new AtomicReference<>(new CompletableFuture<ClientCore>());
    process.execute(
        () -> future.set(ClientCore.connect(process, transport, seeds, REQUEST_TIMEOUT)));
    waitUntil(address + " is connected", () -> future.get().isDone());
    return new SimulatedClient(events, process, future.get().join(), history, coverage);
  }

  /** Runs {@code action} on each client in turn, and requires all of its requests to succeed. */
  private void requireSuccess(String phase, Consumer<SimulatedClient> action) {
    trace.accept(phase);
    for (SimulatedClient client : clients) {
      client.takeFailure();
      action.accept(client);
      waitForRequests();
      Throwable failure = client.takeFailure();
      if (failure != null) {
        checkHistory();
        throw new AssertionError("%s failed: %s".formatted(phase, failure.getMessage()), failure);
      }
    }
  }

  private void checkHistory() {
    List<String> violations = history.findViolations();
    if (!violations.isEmpty()) {
      throw new AssertionError(
          "%d wrong answers, including: %s".formatted(violations.size(), violations.getFirst()));
    }
  }

  private void waitForNodes() {
    waitUntil("every node is ready", () -> machines.stream().allMatch(SimulatedMachine::isReady));
  }

  private void waitForRequests() {
    waitUntil(
        "every request is complete",
        () -> clients.stream().allMatch(client -> client.getPendingCount() == 0));
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    if (!events.runUntil(condition, WAIT_TIMEOUT_NANOS)) {
      throw new AssertionError("timeout while waiting until " + description);
    }
  }
}
