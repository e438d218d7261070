package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.node.Node;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * A cluster with 256 ID shards and limited bandwidth, in which a hotspot ramps up and jumps, and
 * then 1% of the nodes die. docs/simulation.md describes the arguments of {@link #main}.
 */
final class HotspotScenario {
  private static final int SHARD_COUNT = 256;

  /** The hot writes overwrite these points in turn, so each id is written every 0.6 s. */
  private static final int CLUSTER_SIZE = 3000;

  private static final double QUERY_RATE_PER_NODE = 250;
  private static final double HOT_QUERY_SHARE = 0.4;
  private static final double HOT_WRITE_RATE = 5000;
  private static final double UNIFORM_WRITE_RATE = 580;

  /** The first seconds of uniform load are slow, because the costs begin with them. */
  private static final int UNIFORM_SECONDS = 5;

  private static final double MAX_P99_RATIO = 2.5;

  /** Such a query needs only its home cell. */
  private static final double QUERY_DEVIATION = 0.1;

  /** The requests of one kind that have ended in a period. A failure counts with its duration. */
  static final class Results {
    private final Histogram latencyNanos = new Histogram(2);
    int failureCount;

    synchronized void recordRequest(boolean isSuccess, long durationNanos) {
      latencyNanos.recordValue(durationNanos);
      failureCount += isSuccess ? 0 : 1;
    }

    void addResults(Results other) {
      latencyNanos.add(other.latencyNanos);
      failureCount += other.failureCount;
    }

    long getRequestCount() {
      return latencyNanos.getTotalCount();
    }

    double getPercentileMillis(double percentile) {
      return latencyNanos.getValueAtPercentile(percentile) / 1e6;
    }

    @Override
    public String toString() {
      return "%6d failed=%5d p50=%6.1f p99=%7.1f ms"
          .formatted(
              getRequestCount(), failureCount, getPercentileMillis(50), getPercentileMillis(99));
    }
  }

  /**
   * One period of a run. The rates are those of the node that leads the hot cell at its end.
   *
   * @param cellWriteRate the probes, cell writes and their replies that the node receives per
   *     second
   */
  record Period(
      Results queries,
      Results writes,
      double leaderCores,
      double leaderMegabytesPerSecond,
      double cellWriteRate,
      int cacheCount,
      int readyCacheCount,
      long downNodeCount) {
    double getQueryP99Millis() {
      return queries.getPercentileMillis(99);
    }

    @Override
    public String toString() {
      return "queries=%s | writes=%s | leader: cpu=%.2f sent=%.1f MB/s cellWrites=%.0f/s"
          .concat(" | caches=%d ready=%d down=%d")
          .formatted(
              queries,
              writes,
              leaderCores,
              leaderMegabytesPerSecond,
              cellWriteRate,
              cacheCount,
              readyCacheCount,
              downNodeCount);
    }
  }

  private record Total(Results queries, Results writes) {
    Total() {
      this(new Results(), new Results());
    }
  }

  final MeteredCluster cluster;

  private final float[][] centers;
  private final double uniformShare;
  private final Set<Long> killedNodeIds = new HashSet<>();
  private Results queries = new Results();
  private Results writes = new Results();
  private int hotCluster;
  private double intensity;
  private int hotWriteCount;

  /**
   * Forms and fills the cluster, and starts the uniform load.
   *
   * @param uniformShare the share of the queries outside the hotspot that are sent; less saves time
   */
  HotspotScenario(
      NetworkCosts costs,
      int nodeCount,
      double queryRate,
      double uniformShare,
      boolean isBalancerEnabled,
      long seed) {
    this.uniformShare = uniformShare;
    int clusterCount = Math.max(4, nodeCount / 8);
    int clientCount = 2 * nodeCount;
    var model =
        new MeteredCluster.Model(SHARD_COUNT, CLUSTER_SIZE, Math.ceilDiv(clusterCount, 30), costs);
    cluster =
        new MeteredCluster(model, nodeCount, 1, clientCount, clusterCount, isBalancerEnabled, seed);
    centers = new float[clusterCount][];
    Arrays.setAll(centers, index -> cluster.drawNearVector(index, 0));
    waitUntilPlaced();
    cluster.repeat(queryRate / clientCount, this::sendQuery);
    cluster.repeat(UNIFORM_WRITE_RATE / clientCount, this::sendUniformWrite);
    cluster.repeat(HOT_WRITE_RATE / clientCount, this::sendHotWrite);
    // The first connections are free.
    cluster.events.runFor(SECONDS.toNanos(3));
    cluster.setCostFactor(1);
  }

  public static void main(String[] arguments) {
    NetworkCosts costs =
        switch (arguments[0].toLowerCase(Locale.ROOT)) {
          case "ethernet" -> NetworkCosts.ETHERNET;
          case "tunnel" -> NetworkCosts.TUNNEL;
          default ->
              throw new IllegalArgumentException(
                  "network=%s, expected ethernet or tunnel".formatted(arguments[0]));
        };
    int nodeCount = Integer.parseInt(arguments[1]);
    int phaseSeconds = Integer.parseInt(arguments[3]);
    var scenario =
        new HotspotScenario(
            costs,
            nodeCount,
            QUERY_RATE_PER_NODE * nodeCount,
            Double.parseDouble(arguments[4]),
            /* isBalancerEnabled= */ true,
            Long.parseLong(arguments[5]));
    System.out.printf(
        "cells=%d shardLeaderNodes=%d%n", scenario.countCells(), scenario.countShardLeaderNodes());
    var total = new Total();
    List<Period> uniform = scenario.printPhase("uniform", UNIFORM_SECONDS, _ -> {}, total);
    int rampSeconds = Integer.parseInt(arguments[2]);
    List<Period> ramp =
        scenario.printPhase(
            "ramp",
            rampSeconds,
            second -> scenario.setHotspot(0, (double) second / rampSeconds),
            total);
    scenario.setHotspot(1, 1);
    List<Period> jump = scenario.printPhase("jump", phaseSeconds, _ -> {}, total);
    scenario.killNodes(Math.ceilDiv(nodeCount, 100));
    scenario.printPhase("kill", phaseSeconds, _ -> {}, total);

    double limitMillis =
        MAX_P99_RATIO * uniform.stream().mapToDouble(Period::getQueryP99Millis).min().orElseThrow();
    System.out.printf("total queries=%s | writes=%s%n", total.queries(), total.writes());
    System.out.printf(
        "seconds with a query p99 above %.1f ms: ramp=%s jump=%s%n",
        limitMillis, findSlowSeconds(ramp, limitMillis), findSlowSeconds(jump, limitMillis));
  }

  private static List<Integer> findSlowSeconds(List<Period> periods, double limitMillis) {
    return IntStream.rangeClosed(1, periods.size())
        .filter(second -> periods.get(second - 1).getQueryP99Millis() > limitMillis)
        .boxed()
        .toList();
  }

  /** Waits until the splits have ended, and the ID shards have spread from the seeds. */
  private void waitUntilPlaced() {
    long earlierCount = 0;
    for (long count; (count = countCells() + countShardLeaderNodes()) > earlierCount; ) {
      earlierCount = count;
      cluster.events.runFor(SECONDS.toNanos(10));
    }
  }

  private long countCells() {
    return getMap().getActivePlacements().stream()
        .filter(placement -> Ids.isCell(placement.groupId()))
        .count();
  }

  long countShardLeaderNodes() {
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.getReplicas().stream()
                    .anyMatch(
                        replica ->
                            Ids.isShard(replica.getGroupId()) && replica.getLeaderRole() != null))
        .count();
  }

  private List<Period> printPhase(String name, int seconds, IntConsumer startSecond, Total total) {
    var periods = new ArrayList<Period>();
    for (int second = 1; second <= seconds; second++) {
      startSecond.accept(second);
      Period period = runPeriod(1);
      System.out.printf("%-7s %3d %s%n", name, second, period);
      total.queries().addResults(period.queries());
      total.writes().addResults(period.writes());
      periods.add(period);
    }
    return periods;
  }

  /** Gives the hot cell {@code count} caches, in a cluster without a balancer. */
  void setCacheCount(int count) {
    long label = findHotLabel();
    long[] nodeIds =
        cluster.getNodes().stream()
            .mapToLong(node -> node.getContext().nodeId())
            .filter(nodeId -> !getMap().getPlacement(label).hasNode(nodeId))
            .limit(count)
            .toArray();
    for (Node node : cluster.getNodes()) {
      for (Replica replica : node.getReplicas()) {
        if (replica.getLeaderRole() instanceof DirectoryLeader directory) {
          getHost(node).process.execute(() -> directory.setCaches(label, nodeIds));
        }
      }
    }
  }

  /** Directs {@code newIntensity}, from 0 to 1, of the hot queries and writes to a data cluster. */
  void setHotspot(int dataCluster, double newIntensity) {
    hotCluster = dataCluster;
    intensity = newIntensity;
  }

  Period runPeriod(int seconds) {
    queries = new Results();
    writes = new Results();
    Map<MeteredHost, Long> cpuNanos = readCounters(MeteredHost::getProcessCpuNanos);
    Map<MeteredHost, Long> sentBytes = readCounters(MeteredHost::getSentBytes);
    Map<MeteredHost, Long> messageCounts = readCounters(MeteredHost::getReceivedCellWriteCount);
    cluster.events.runFor(SECONDS.toNanos(seconds));
    MeteredHost leader = getHost(findHotLeader());
    CacheSet caches = getMap().getCacheSet(findHotLabel());
    var period =
        new Period(
            queries,
            writes,
            (leader.getProcessCpuNanos() - cpuNanos.get(leader)) / 1e9 / seconds,
            (leader.getSentBytes() - sentBytes.get(leader)) / 1e6 / seconds,
            (double) (leader.getReceivedCellWriteCount() - messageCounts.get(leader)) / seconds,
            caches == null ? 0 : caches.nodeIds().length,
            caches == null ? 0 : caches.readyNodeIds().length,
            getMap().getNodes().stream().filter(node -> node.state() == NodeState.DOWN).count());
    queries = new Results();
    writes = new Results();
    return period;
  }

  /** Kills random nodes, but no two voters of one group, and not the node whose map is read. */
  void killNodes(int count) {
    var nodes = new ArrayList<>(cluster.getNodes().subList(1, cluster.getNodes().size()));
    Collections.shuffle(nodes, cluster.events.getRandom());
    for (Node node : nodes) {
      if (killedNodeIds.size() < count
          && node.getReplicas().stream()
              .flatMapToLong(replica -> Arrays.stream(replica.getVoterNodeIds()))
              .noneMatch(killedNodeIds::contains)) {
        killedNodeIds.add(node.getContext().nodeId());
        getHost(node).process.kill();
      }
    }
  }

  MeteredHost getHost(Node node) {
    return cluster.getHost(getMap().getAddress(node.getContext().nodeId()));
  }

  private long findHotLabel() {
    return getMap().getTree(CollectionSpec.DEFAULT_ID).findLikelyLeaf(centers[hotCluster]).owner();
  }

  /** Returns the live node whose replica of the hot cell leads it, or else any with a replica. */
  Node findHotLeader() {
    long label = findHotLabel();
    Node found = cluster.getNodes().getFirst();
    for (Node node : cluster.getNodes()) {
      for (Replica replica : node.getReplicas()) {
        if (replica.getGroupId() == label && getHost(node).process.isAlive()) {
          if (replica.getLeaderRole() != null) {
            return node;
          }
          found = node;
        }
      }
    }
    return found;
  }

  /** Returns the host, besides the hot leader's, that gets the most probes and cell writes. */
  MeteredHost findBusiestRelay() {
    Map<MeteredHost, Long> counts = readCounters(MeteredHost::getReceivedCellWriteCount);
    cluster.events.runFor(MILLISECONDS.toNanos(200));
    counts.remove(getHost(findHotLeader()));
    return Collections.max(
        counts.keySet(),
        Comparator.comparingLong(host -> host.getReceivedCellWriteCount() - counts.get(host)));
  }

  private Map<MeteredHost, Long> readCounters(ToLongFunction<MeteredHost> readCounter) {
    var values = new LinkedHashMap<MeteredHost, Long>();
    cluster.getNodes().stream()
        .map(this::getHost)
        .forEach(host -> values.put(host, readCounter.applyAsLong(host)));
    return values;
  }

  private void sendQuery() {
    boolean isHot = cluster.events.getRandom().nextDouble() < HOT_QUERY_SHARE * intensity;
    if (!isHot && cluster.events.getRandom().nextDouble() >= uniformShare) {
      return;
    }
    float[] vector =
        cluster.drawNearVector(isHot ? hotCluster : cluster.chooseCluster(), QUERY_DEVIATION);
    sendRequest(core -> core.search(Query.create(vector, 20)), /* isWrite= */ false);
  }

  private void sendUniformWrite() {
    sendWrite(cluster.chooseCluster(), cluster.events.getRandom().nextInt(CLUSTER_SIZE));
  }

  private void sendHotWrite() {
    if (cluster.events.getRandom().nextDouble() < intensity) {
      sendWrite(hotCluster, hotWriteCount++ % CLUSTER_SIZE);
    }
  }

  private void sendWrite(int dataCluster, long index) {
    sendRequest(cluster.createUpsert(new long[] {index}, dataCluster), /* isWrite= */ true);
  }

  private void sendRequest(Function<ClientCore, CompletableFuture<?>> request, boolean isWrite) {
    cluster.sendTimed(
        request,
        (isSuccess, nanos) -> (isWrite ? writes : queries).recordRequest(isSuccess, nanos));
  }

  private ClusterMap getMap() {
    return cluster.getNodes().getFirst().getContext().map();
  }
}
