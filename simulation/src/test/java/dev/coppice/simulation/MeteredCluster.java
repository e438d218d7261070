package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.index.StoreOptions;
import dev.coppice.node.Node;
import dev.coppice.node.NodeConfig;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * A filled cluster of {@link MeteredHost}s and its clients, for tests of the reaction to load. Each
 * data cluster has about a cell of its own. Nothing costs CPU time until {@link #setCostFactor}.
 */
final class MeteredCluster {
  private static final int DIMENSION = 16;
  private static final int CHUNK_BYTES = 16 << 10;

  /**
   * The data and the network of a cluster.
   *
   * @param clusterSize the points of each data cluster
   * @param fillBatchSize the data clusters that are written at the same time
   */
  record Model(int shardCount, int clusterSize, int fillBatchSize, NetworkCosts costs) {
    static final Model SMALL = new Model(16, 1000, 1, NetworkCosts.UNLIMITED_TUNNEL);
  }

  /** The requests that ended in one second. */
  record Second(
      long answerCount,
      int failedQueryCount,
      int failedWriteCount,
      double p99Millis,
      int cacheCount) {}

  private record Client(MeteredHost host, CompletableFuture<ClientCore> core) {}

  final EventQueue events;

  private final Model model;
  private final MeteredHost.Network network;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final List<Client> otherClients = new ArrayList<>();
  private final float[][] centers;
  private final Histogram latencyNanos = new Histogram(2);
  private int failedQueryCount;
  private int failedWriteCount;

  MeteredCluster(
      int serverCount, int clientCount, int clusterCount, boolean isBalancerEnabled, long seed) {
    this(serverCount, 1, clientCount, clusterCount, isBalancerEnabled, seed);
  }

  MeteredCluster(
      int serverCount,
      int coreCount,
      int clientCount,
      int clusterCount,
      boolean isBalancerEnabled,
      long seed) {
    this(Model.SMALL, serverCount, coreCount, clientCount, clusterCount, isBalancerEnabled, seed);
  }

  MeteredCluster(
      Model model,
      int serverCount,
      int coreCount,
      int clientCount,
      int clusterCount,
      boolean isBalancerEnabled,
      long seed) {
    this.model = model;
    network = new MeteredHost.Network(model.costs());
    centers = new float[clusterCount][];
    events =
        model.costs().isBandwidthLimited()
            ? new ParallelEventQueue(seed, model.costs().latencyNanos())
            : new EventQueue(seed);
    var environment =
        new Environment(
            createParameters(serverCount, coreCount, isBalancerEnabled),
            events,
            new SimulatedNetwork(events),
            new Coverage(),
            _ -> {});
    List<String> seeds = List.of("server0:1", "server1:1", "server2:1");
    for (int index = 0; index < serverCount; index++) {
      startNode(environment, "server" + index + ":1", seeds);
    }
    events.runFor(SECONDS.toNanos(15));
    for (int index = 0; index < clientCount; index++) {
      startClient(environment, "client" + index, seeds, clients);
    }
    for (int index = 0; index < 4; index++) {
      startClient(environment, "other" + index, seeds, otherClients);
    }
    events.runFor(SECONDS.toNanos(1));
    for (int cluster = 0; cluster < centers.length; cluster++) {
      centers[cluster] = drawVector(new float[DIMENSION], 30);
      upsertPoints(LongStream.range(0, model.clusterSize()).toArray(), cluster);
      if ((cluster + 1) % model.fillBatchSize() == 0) {
        events.runFor(MILLISECONDS.toNanos(700));
      }
    }
    events.runFor(SECONDS.toNanos(10));
  }

  /** Multiplies every cost, so that fewer requests, and so fewer events, fill the nodes. */
  void setCostFactor(int costFactor) {
    network.costFactor = costFactor;
  }

  /**
   * Lets the small cells cost what production cells do: about 0.6 ms per scan, and 2 us per written
   * point and member on the leader.
   */
  void useProductionCellCosts() {
    network.scannedVectorNanos = 600;
    network.entryByteNanos = 20;
  }

  void reportTurns() {
    network.isTurnReported = true;
  }

  /** Returns the sum of a counter over all nodes. */
  long getCount(Counter counter) {
    return nodes.stream().mapToLong(node -> node.getContext().counters().get(counter)).sum();
  }

  List<Node> getNodes() {
    return nodes;
  }

  MeteredHost getHost(String address) {
    return network.hostsByAddress.get(address);
  }

  int getClientCount() {
    return clients.size();
  }

  int getClusterCount() {
    return centers.length;
  }

  /** Grows a data cluster to three or four cells, which each of its queries then needs. */
  void enlargeCluster(int cluster) {
    upsertPoints(
        LongStream.range(model.clusterSize(), model.clusterSize() * 31 / 10).toArray(), cluster);
    events.runFor(SECONDS.toNanos(20));
  }

  int chooseCluster() {
    return events.getRandom().nextInt(centers.length);
  }

  Second runSecond() {
    return runPeriod(1);
  }

  /** Returns the totals of several seconds. */
  Second runPeriod(int seconds) {
    latencyNanos.reset();
    failedQueryCount = 0;
    failedWriteCount = 0;
    events.runFor(SECONDS.toNanos(seconds));
    assertThat(nodes)
        .as("load makes no node slow")
        .allMatch(
            node ->
                node.getContext().counters().get(Counter.SLOW_PERIODS) == 0
                    && !node.getStats().health().isAvoided());
    return new Second(
        latencyNanos.getTotalCount(),
        failedQueryCount,
        failedWriteCount,
        latencyNanos.getValueAtPercentile(99) / 1e6,
        nodes.getFirst().getContext().map().getCacheSets().stream()
            .mapToInt(cacheSet -> cacheSet.nodeIds().length)
            .sum());
  }

  /** A cell of this size is copied in about as many chunks as a production cell. */
  private RunParameters createParameters(
      int serverCount, int coreCount, boolean isBalancerEnabled) {
    NodeTuning defaults = NodeTuning.createDefault();
    return new RunParameters(
        serverCount,
        0,
        centers.length * model.clusterSize(),
        VectorDistribution.DRIFTING,
        Duration.ofSeconds(10),
        0.0005,
        0,
        new ClusterSettings(
            DIMENSION, model.shardCount(), model.clusterSize() * 3 / 2, isBalancerEnabled),
        new NodeTuning(
                defaults.raft(),
                new StoreOptions(512, 4096),
                defaults.walFileBytes(),
                defaults.minWalBytes(),
                CHUNK_BYTES,
                defaults.scrubIntervalNanos(),
                defaults.writeMemoryBytes())
            // The writes come at their production rate, which small replies could not carry.
            .withMaxPullBytes(
                model.costs().isBandwidthLimited() ? defaults.maxPullBytes() : CHUNK_BYTES),
        PlannerOptions.createDefault(),
        coreCount == 1 ? 0 : coreCount);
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
            Math.max(1, parameters.queryLoopCount()));
    InMemoryDisk disk =
        address.equals(seeds.getFirst()) ? ManualCluster.createFoundingDisk() : new InMemoryDisk();
    disk.mapOffHeap();
    var host = createHost(environment, address, Role.NODE);
    QueryLoops queryLoops = host.startQueryLoops(parameters.queryLoopCount());
    Transport transport = queryLoops == null ? host : queryLoops.getOwnerTransport();
    int index = nodes.size();
    nodes.add(null);
    Runnable start =
        () ->
            nodes.set(
                index, new Node(config, host.process, transport, host, disk, () -> {}, queryLoops));
    if (host.events == events) {
      host.process.execute(start);
    } else {
      // Real processes do not start in the same millisecond, which would align all their reports.
      long delayNanos = index < seeds.size() ? 0 : events.getRandom().nextLong(SECONDS.toNanos(1));
      host.events.schedule(delayNanos, () -> host.process.execute(start));
    }
  }

  private void startClient(
      Environment environment, String address, List<String> seeds, List<Client> group) {
    var host = createHost(environment, address, Role.READ_WRITE);
    Duration timeout = environment.parameters().requestTimeout();
    int index = group.size();
    group.add(null);
    host.process.execute(
        () ->
            group.set(
                index, new Client(host, ClientCore.connect(host.process, host, seeds, timeout))));
  }

  private MeteredHost createHost(Environment shared, String address, Role role) {
    var environment =
        new Environment(
            shared.parameters(),
            events.assignHostQueue(),
            shared.network(),
            shared.coverage(),
            _ -> {});
    return new MeteredHost(environment, network, address, role);
  }

  /** Runs {@code task} as a Poisson process. */
  void repeat(double ratePerClient, Runnable task) {
    double intervalSeconds = events.getRandom().nextExponential() / ratePerClient / clients.size();
    events.schedule(
        (long) (intervalSeconds * 1e9),
        () -> {
          task.run();
          repeat(ratePerClient, task);
        });
  }

  void search(int cluster) {
    search(drawNearVector(cluster, 1));
  }

  float[] drawNearVector(int cluster, double deviation) {
    return drawVector(centers[cluster], deviation);
  }

  /** Returns a vector whose ball meets every cell. */
  float[] drawFarVector() {
    return drawVector(new float[DIMENSION], 3000);
  }

  /** Sends a query that no {@link Second} includes, from a measured client or from another one. */
  void searchUnmeasured(Query query, boolean isClientShared, Runnable onAnswer) {
    send(
        events.chooseElement(isClientShared ? clients : otherClients),
        core -> core.search(query),
        onAnswer,
        () -> {});
  }

  void search(float[] vector) {
    search(Query.create(vector, 20));
  }

  void search(Query query) {
    long startNanos = events.getNowNanos();
    send(
        events.chooseElement(clients),
        core -> core.search(query),
        () -> latencyNanos.recordValue(events.getNowNanos() - startNanos),
        () -> failedQueryCount++);
  }

  /** Writes {@code costFactor} points, so that the planner sees the full write rate. */
  void upsert(int cluster) {
    upsertPoints(drawIndexesOfOneShard(cluster), cluster);
  }

  /** Sends a request that no {@link Second} includes. {@code onDone} gets whether it succeeded. */
  void sendUnmeasured(
      Function<ClientCore, CompletableFuture<?>> request, Consumer<Boolean> onDone) {
    send(
        events.chooseElement(clients),
        request,
        () -> onDone.accept(true),
        () -> onDone.accept(false));
  }

  /** Like {@link #sendUnmeasured}, but {@code onDone} also gets the duration, on any thread. */
  void sendTimed(
      Function<ClientCore, CompletableFuture<?>> request, ObjLongConsumer<Boolean> onDone) {
    Client client = events.chooseElement(clients);
    EventQueue clientEvents = client.host().events;
    long startNanos = events.getNowNanos();
    send(
        client,
        request,
        () -> onDone.accept(true, clientEvents.getNowNanos() - startNanos),
        () -> onDone.accept(false, clientEvents.getNowNanos() - startNanos));
  }

  Function<ClientCore, CompletableFuture<?>> createUpsert(int cluster) {
    return createUpsert(drawIndexesOfOneShard(cluster), cluster);
  }

  private long[] drawIndexesOfOneShard(int cluster) {
    int shardIndex = events.getRandom().nextInt(model.shardCount());
    return events
        .getRandom()
        .longs(0, model.clusterSize())
        .filter(
            index ->
                Ids.findShardIndex(index * centers.length + cluster, model.shardCount())
                    == shardIndex)
        .distinct()
        .limit(network.costFactor)
        .toArray();
  }

  private void upsertPoints(long[] indexes, int cluster) {
    Function<ClientCore, CompletableFuture<?>> request = createUpsert(indexes, cluster);
    send(events.chooseElement(clients), request, () -> {}, () -> failedWriteCount++);
  }

  /** Returns a request that moves the points with {@code indexes} within their data cluster. */
  Function<ClientCore, CompletableFuture<?>> createUpsert(long[] indexes, int cluster) {
    long[] ids = LongStream.of(indexes).map(index -> index * centers.length + cluster).toArray();
    float[] vectors = new float[ids.length * DIMENSION];
    for (int row = 0; row < ids.length; row++) {
      System.arraycopy(drawVector(centers[cluster], 1), 0, vectors, row * DIMENSION, DIMENSION);
    }
    return core -> core.upsert(ids, vectors, null);
  }

  private void send(
      Client client,
      Function<ClientCore, CompletableFuture<?>> request,
      Runnable onSuccess,
      Runnable onFailure) {
    Runnable start =
        () -> {
          var _ =
              request
                  .apply(client.core().resultNow())
                  .whenComplete((_, failure) -> (failure == null ? onSuccess : onFailure).run());
        };
    MeteredHost host = client.host();
    if (host.events == events) {
      host.process.execute(start);
    } else {
      events.scheduleOn(host.events, 0, () -> host.process.execute(start));
    }
  }

  float[] drawVector(float[] center, double deviation) {
    float[] vector = center.clone();
    for (int index = 0; index < DIMENSION; index++) {
      vector[index] += (float) events.getRandom().nextGaussian(0, deviation);
    }
    return vector;
  }
}
