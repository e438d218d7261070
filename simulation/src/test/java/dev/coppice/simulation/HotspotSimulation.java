package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.Node;
import dev.coppice.server.NodeConfig;
import dev.coppice.server.balancer.PlannerOptions;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * A hotspot of about ten times the capacity of a cell, from many clients, on {@link MeteredHost}s.
 *
 * <p>At full size 2,000 clients send 100,000 queries/s and 5,000 writes/s to one cell. A {@code
 * costFactor} multiplies the costs and divides the number of clients, which keeps the utilization
 * and saves events. {@code main COST_FACTOR SEED} prints one line per second.
 */
final class HotspotSimulation {
  private static final int SERVER_COUNT = 128;
  private static final int FULL_CLIENT_COUNT = 2000;
  private static final double HOT_QUERIES_PER_CLIENT = 50;
  private static final double HOT_WRITES_PER_CLIENT = 2.5;
  private static final double UNIFORM_QUERIES_PER_CLIENT = 10;
  private static final int DIMENSION = 16;
  private static final int SHARD_COUNT = 16;
  private static final int CLUSTER_COUNT = 40;
  private static final int CLUSTER_SIZE = 1000;

  /**
   * The requests that ended in one second, and the messages that the hot cell's first leader
   * received in it.
   */
  record Second(
      long answerCount,
      int failedQueryCount,
      int failedWriteCount,
      double p99Millis,
      int readReplicaCount,
      Map<String, Integer> receivedCounts) {}

  private record Client(SimulatedProcess process, CompletableFuture<ClientCore> core) {}

  private final EventQueue events;
  private final MeteredHost.Network network = new MeteredHost.Network();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final float[][] centers = new float[CLUSTER_COUNT][];
  private final Histogram latencyNanos = new Histogram(2);
  private final MeteredHost hotHost;
  private int failedQueryCount;
  private int failedWriteCount;

  /** Forms and fills the cluster, and starts the uniform load. */
  HotspotSimulation(int costFactor, long seed) {
    events = new EventQueue(seed);
    var environment =
        new Environment(
            createParameters(), events, new SimulatedNetwork(events), new Coverage(), _ -> {});
    List<String> seeds = List.of("server0:1", "server1:1", "server2:1");
    for (int index = 0; index < SERVER_COUNT; index++) {
      startNode(environment, "server" + index + ":1", seeds);
    }
    events.runFor(SECONDS.toNanos(15));
    for (int index = 0; index < FULL_CLIENT_COUNT / costFactor; index++) {
      startClient(environment, "client" + index, seeds);
    }
    events.runFor(SECONDS.toNanos(1));
    for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
      centers[cluster] = drawVector(new float[DIMENSION], 30);
      upsertPoints(LongStream.range(0, CLUSTER_SIZE).toArray(), cluster);
      events.runFor(MILLISECONDS.toNanos(700));
    }
    events.runFor(SECONDS.toNanos(10));
    repeat(UNIFORM_QUERIES_PER_CLIENT, () -> search(events.getRandom().nextInt(CLUSTER_COUNT)));
    events.runFor(SECONDS.toNanos(12));
    network.costFactor = costFactor;
    hotHost = network.hostsByAddress.get(findHotLeaderAddress());
    runSecond();
  }

  public static void main(String[] arguments) {
    var simulation =
        new HotspotSimulation(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]));
    System.out.println(simulation.runSecond());
    simulation.startHotQueries();
    simulation.startHotWrites();
    IntStream.range(0, 16).forEach(_ -> System.out.println(simulation.runSecond()));
  }

  void startHotQueries() {
    repeat(HOT_QUERIES_PER_CLIENT, () -> search(0));
  }

  private void startHotWrites() {
    repeat(HOT_WRITES_PER_CLIENT, () -> upsertPoints(drawIndexesOfOneShard(), 0));
  }

  Second runSecond() {
    latencyNanos.reset();
    failedQueryCount = 0;
    failedWriteCount = 0;
    hotHost.receivedCounts.clear();
    events.runFor(SECONDS.toNanos(1));
    return new Second(
        latencyNanos.getTotalCount(),
        failedQueryCount,
        failedWriteCount,
        latencyNanos.getValueAtPercentile(99) / 1e6,
        nodes.getFirst().getContext().map().getActivePlacements().stream()
            .map(Placement::learnerNodeIds)
            .mapToInt(learners -> learners.length)
            .sum(),
        new TreeMap<>(hotHost.receivedCounts));
  }

  private String findHotLeaderAddress() {
    long label = nodes.getFirst().getContext().map().getTree().findLeaf(centers[0]).owner();
    return nodes.stream()
        .filter(
            node ->
                node.getReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getGroupId() == label && replica.getLeaderRole() != null))
        .findFirst()
        .orElseThrow()
        .getContext()
        .rpc()
        .getLocalAddress();
  }

  /** A cell of this size is copied in about as many chunks as a production cell. */
  private static RunParameters createParameters() {
    NodeTuning defaults = NodeTuning.createDefault();
    return new RunParameters(
        SERVER_COUNT,
        0,
        CLUSTER_COUNT * CLUSTER_SIZE,
        VectorDistribution.DRIFTING,
        Duration.ofSeconds(10),
        0.0005,
        0,
        new ClusterSettings(DIMENSION, SHARD_COUNT, CLUSTER_SIZE * 3 / 2, true, true),
        new NodeTuning(
            defaults.raft(),
            new StoreOptions(512, 4096),
            defaults.walFileBytes(),
            defaults.minWalBytes(),
            16 << 10,
            defaults.scrubIntervalNanos(),
            defaults.writeMemoryBytes()),
        PlannerOptions.createDefault());
  }

  private void startNode(Environment environment, String address, List<String> seeds) {
    RunParameters parameters = environment.parameters();
    var config =
        new NodeConfig(
            address,
            "",
            "",
            seeds,
            parameters.settings(),
            parameters.tuning(),
            parameters.planner(),
            1);
    var host = new MeteredHost(environment, network, address, Role.NODE);
    host.process.execute(
        () -> nodes.add(new Node(config, host.process, host, host, new InMemoryDisk(), () -> {})));
  }

  private void startClient(Environment environment, String address, List<String> seeds) {
    var host = new MeteredHost(environment, network, address, Role.READ_WRITE);
    Duration timeout = environment.parameters().requestTimeout();
    host.process.execute(
        () ->
            clients.add(
                new Client(host.process, ClientCore.connect(host.process, host, seeds, timeout))));
  }

  /** Runs {@code task} as a Poisson process. */
  private void repeat(double ratePerClient, Runnable task) {
    double intervalSeconds = events.getRandom().nextExponential() / ratePerClient / clients.size();
    events.schedule(
        (long) (intervalSeconds * 1e9),
        () -> {
          task.run();
          repeat(ratePerClient, task);
        });
  }

  private void search(int cluster) {
    Query query = Query.create(drawVector(centers[cluster], 1), 20);
    long startNanos = events.getNowNanos();
    send(
        core -> core.search(query),
        () -> latencyNanos.recordValue(events.getNowNanos() - startNanos),
        () -> failedQueryCount++);
  }

  /** The planner then sees the full write rate, in a request count that matches the costs. */
  private long[] drawIndexesOfOneShard() {
    int shardIndex = events.getRandom().nextInt(SHARD_COUNT);
    return events
        .getRandom()
        .longs(0, CLUSTER_SIZE)
        .filter(index -> Ids.findShardIndex(index * CLUSTER_COUNT, SHARD_COUNT) == shardIndex)
        .distinct()
        .limit(network.costFactor)
        .toArray();
  }

  private void upsertPoints(long[] indexes, int cluster) {
    long[] ids = LongStream.of(indexes).map(index -> index * CLUSTER_COUNT + cluster).toArray();
    float[] vectors = new float[ids.length * DIMENSION];
    for (int row = 0; row < ids.length; row++) {
      System.arraycopy(drawVector(centers[cluster], 1), 0, vectors, row * DIMENSION, DIMENSION);
    }
    send(core -> core.upsert(ids, vectors, null), () -> {}, () -> failedWriteCount++);
  }

  private void send(
      Function<ClientCore, CompletableFuture<?>> request, Runnable onSuccess, Runnable onFailure) {
    Client client = events.choose(clients);
    client
        .process()
        .execute(
            () -> {
              var _ =
                  request
                      .apply(client.core().resultNow())
                      .whenComplete(
                          (_, failure) -> (failure == null ? onSuccess : onFailure).run());
            });
  }

  private float[] drawVector(float[] center, double deviation) {
    float[] vector = center.clone();
    for (int index = 0; index < DIMENSION; index++) {
      vector[index] += (float) events.getRandom().nextGaussian(0, deviation);
    }
    return vector;
  }
}
