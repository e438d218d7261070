package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.backup.store.ObjectStore;
import dev.coppice.backup.store.Targets;
import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.node.Node;
import dev.coppice.node.NodeConfig;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Simulated nodes whose addresses, seeds and disks a test chooses at each start. */
final class ManualCluster {
  /** The settings and the tuning of the nodes that start from now on. */
  ClusterSettings settings = createSettings(1);

  NodeTuning tuning = NodeTuning.createDefault();
  PlannerOptions plannerOptions = PlannerOptions.createDefault();

  long heapBytes = Runtime.getRuntime().maxMemory();

  /** How long the nodes that start from now on take to verify their files. */
  long verificationNanos;

  /** Opens the target of a backup for the node at an address. */
  BiFunction<String, String, ObjectStore> backupOpener = (_, target) -> Targets.openStore(target);

  final EventQueue events;
  final SimulatedNetwork network;
  final SimulatedProcess clientProcess;

  private final Environment environment;
  private int clientCount;

  /** One run of a node. */
  final class Server {
    final String address;
    final InMemoryDisk disk;
    final SimulatedProcess process = new SimulatedProcess(environment);
    final SimulatedWorkers workers = new SimulatedWorkers(environment, process);
    Node node;
    boolean isEvicted;

    private Server(String address, InMemoryDisk disk) {
      this.address = address;
      this.disk = disk;
    }

    long getNodeId() {
      return node.getContext().nodeId();
    }

    private void evict() {
      isEvicted = true;
      kill();
    }

    /** Starts the successor of an evicted node, as its process does. */
    Server rejoin(List<String> seeds) {
      node.setDataAside();
      return start(address, seeds, disk);
    }

    void kill() {
      process.kill();
      network.closeConnections(address);
    }
  }

  ManualCluster(long seed) {
    this(seed, /* isMultiCore= */ false);
  }

  ManualCluster(long seed, boolean isMultiCore) {
    events = new EventQueue(seed);
    network = new SimulatedNetwork(events);
    RunParameters parameters =
        RunParameters.drawParameters(Scenario.STEADY_STATE, isMultiCore, events.getRandom());
    environment = new Environment(parameters, events, network, new Coverage(), _ -> {});
    clientProcess = new SimulatedProcess(environment);
  }

  /** Gives the nodes that start from now on little write memory, and chunks that fit into it. */
  void limitWriteMemory(long writeMemoryBytes) {
    tuning =
        new NodeTuning(
            tuning.raft(),
            tuning.store(),
            tuning.walFileBytes(),
            tuning.minWalBytes(),
            4 << 10,
            tuning.scrubIntervalNanos(),
            writeMemoryBytes);
  }

  static ClusterSettings createSettings(int shardCount) {
    return new ClusterSettings(1, shardCount, 1000, true);
  }

  static InMemoryDisk createFoundingDisk() {
    var disk = new InMemoryDisk();
    disk.permitFounding();
    return disk;
  }

  /**
   * Founds a cluster whose first {@code seedCount} nodes are its seeds, and waits until it is idle.
   */
  List<Server> foundCluster(List<String> addresses, int seedCount) {
    var servers = new ArrayList<Server>();
    for (String address : addresses) {
      InMemoryDisk disk = servers.isEmpty() ? createFoundingDisk() : new InMemoryDisk();
      servers.add(start(address, addresses.subList(0, seedCount), disk));
    }
    waitUntilRecovered(servers);
    runSeconds(20);
    return servers;
  }

  Server start(String address, List<String> seeds, InMemoryDisk disk) {
    return start(address, seeds, disk, "");
  }

  Server start(String address, List<String> seeds, InMemoryDisk disk, String machineId) {
    long socketId = (machineId + address).hashCode();
    var server = new Server(address, disk);
    var config =
        new NodeConfig(
            address,
            "",
            "",
            seeds,
            settings,
            tuning,
            plannerOptions,
            1,
            machineId,
            socketId,
            target -> backupOpener.apply(address, target));
    Transport sockets = network.createTransport(address, server.process, Role.NODE);
    QueryLoops queryLoops = environment.startQueryLoops(address, server.process, sockets);
    Transport transport = queryLoops == null ? sockets : queryLoops.getOwnerTransport();
    SimulatedWorkers workers = server.workers;
    workers.stallLane(Lane.COPY, verificationNanos);
    server.process.execute(
        () ->
            server.node =
                new Node(
                    config,
                    server.process,
                    transport,
                    workers,
                    disk,
                    server::evict,
                    queryLoops,
                    new NodeMemory(heapBytes)));
    waitUntil(() -> server.node != null);
    return server;
  }

  /** Restarts a node without a reboot, as a standalone one needs before others can join. */
  Server restart(Server server, List<String> seeds) {
    server.kill();
    return start(server.address, seeds, server.disk);
  }

  ClientCore connect(List<String> seeds) {
    Transport transport = createClientTransport();
    return await(() -> ClientCore.connect(clientProcess, transport, seeds, Duration.ofSeconds(30)));
  }

  /** Returns the thread of a further client, which can be killed by itself. */
  SimulatedProcess createProcess() {
    return new SimulatedProcess(environment);
  }

  /** Sends {@code request} to one node, without retries. */
  CompletableFuture<Message> call(String address, Message request) {
    return call(createClientRpc(), address, request);
  }

  /** Starts a run on one node, and polls it as the client does until its planning has ended. */
  void startRecovery(String address, RecoverRequest request) {
    pollRecovery(createClientRpc(), address, request, request.runId());
  }

  private void pollRecovery(Rpc rpc, String address, Message request, long runId) {
    var _ =
        call(rpc, address, request)
            .thenAccept(
                reply -> {
                  if (reply instanceof RecoverReply(RecoveryReport report)
                      && report.state() == RecoveryReport.State.PLANNING) {
                    events.schedule(
                        MILLISECONDS.toNanos(100),
                        () -> pollRecovery(rpc, address, new RecoverPoll(runId), runId));
                  }
                });
  }

  Rpc createClientRpc() {
    return new Rpc(clientProcess, createClientTransport(), null);
  }

  CompletableFuture<Message> call(Rpc rpc, String address, Message request) {
    var reply = new CompletableFuture<Message>();
    clientProcess.execute(() -> rpc.call(address, request, SECONDS.toNanos(8), 8, reply::complete));
    return reply;
  }

  /** Stops {@code originals}, and starts a copy of each disk as after a reboot. */
  List<Server> startCopies(List<Server> originals, List<String> seeds) {
    originals.forEach(Server::kill);
    List<Server> copies =
        originals.stream().map(server -> start(server.address, seeds, server.disk.copy())).toList();
    runSeconds(10);
    return copies;
  }

  /**
   * Runs {@code recover} with all flags, coordinated by the first of {@code seeds} that answers.
   */
  RecoveryReport runRepair(List<String> seeds) {
    ClientCore client = connect(seeds);
    var options = new RecoveryOptions(false, /* trustsDisks= */ true, /* acceptsDataLoss= */ true);
    return await(() -> client.recoverGroups(options, _ -> {}));
  }

  /** Halts the replicas of {@code groupIds} on the given nodes, as diverged logs would. */
  void haltGroups(List<String> addresses, long... groupIds) {
    var halt = new RecoveryRequest(0, 0, new UpdateNode(groupIds, List.of()));
    for (String address : addresses) {
      assertThat(await(() -> call(address, halt))).isInstanceOf(RecoveryReply.class);
    }
  }

  /** Waits until the ID shards that a repair has rebuilt take writes. */
  void waitForReadOnlyPeriod() {
    runSeconds(125);
  }

  /** Starts a request on the clients' thread, and returns its result. */
  <T> T await(Supplier<CompletableFuture<T>> startRequest) {
    CompletableFuture<T> result = startRequest(startRequest);
    waitUntil(result::isDone);
    return result.join();
  }

  /** Starts a request on the clients' thread, and does not wait for its result. */
  <T> CompletableFuture<T> startRequest(Supplier<CompletableFuture<T>> start) {
    var results = new ArrayList<CompletableFuture<T>>();
    clientProcess.execute(() -> results.add(start.get()));
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void waitUntilRecovered(List<Server> servers) {
    waitUntil(() -> servers.stream().allMatch(server -> server.node.isRecovered()));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(events.runUntil(condition, SECONDS.toNanos(90))).as("met within 90 s").isTrue();
  }

  void runSeconds(int seconds) {
    events.runFor(SECONDS.toNanos(seconds));
  }

  Transport createClientTransport() {
    return network.createTransport("client" + clientCount++, clientProcess, Role.NODE);
  }
}
