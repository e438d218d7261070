package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.node.Node;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A hotspot of queries and writes that starts and ends beside a uniform load, and what it does to
 * the rest of the cluster. {@code main SERVERS CLIENTS CLUSTERS COST_FACTOR HOT_QUERIES_PER_CLIENT
 * HOT_SECONDS SEED} prints one line per second. After the hotspot it kills 1% of the nodes, and
 * isolates 0.7%.
 */
final class HotspotContainment {
  private static final int HOT_CLUSTER = 0;
  private static final double HOT_WRITES_PER_CLIENT = 2.5;
  private static final double UNIFORM_QUERIES_PER_CLIENT = 10;
  private static final double UNIFORM_WRITES_PER_CLIENT = 0.3;

  private static final long EVENTS_PER_CLIENT = 100_000;

  /** Such a query needs only its home cell. */
  private static final double QUERY_DEVIATION = 0.1;

  enum Target {
    HOT_CELL,
    /** A cell with a voter on a node that holds the hot cell. */
    SHARED_NODES,
    OTHER_NODES
  }

  /** A request that has failed. It started in {@code second}, counted from the hotspot's start. */
  record Failure(long second, Target target, boolean isWrite) {}

  final List<Failure> failures = new ArrayList<>();
  final Set<Long> downNodeIds = new HashSet<>();
  final Set<Long> impairedNodeIds = new HashSet<>();
  final Map<Target, Integer> requestCounts = new EnumMap<>(Target.class);

  private final MeteredCluster cluster;
  private final Set<Long> hotNodeIds = new HashSet<>();
  private final float[][] centers;
  private final Target[] targets;
  private final long startNanos;
  private boolean isHot = true;

  /** Forms and fills the cluster, and starts the hotspot. */
  HotspotContainment(
      int serverCount,
      int clientCount,
      int clusterCount,
      int costFactor,
      double hotQueriesPerClient,
      boolean isBalancerEnabled,
      long seed) {
    this(
        new MeteredCluster(serverCount, clientCount, clusterCount, isBalancerEnabled, seed),
        costFactor,
        hotQueriesPerClient);
  }

  /** Starts a hotspot on data cluster 0. */
  HotspotContainment(MeteredCluster cluster, int costFactor, double hotQueriesPerClient) {
    this.cluster = cluster;
    int clusterCount = cluster.getClusterCount();
    centers = new float[clusterCount][];
    Arrays.setAll(centers, index -> cluster.drawNearVector(index, 0));
    targets = new Target[clusterCount];
    examineMap();
    cluster.events.maxEventCount += EVENTS_PER_CLIENT * cluster.getClientCount();
    cluster.setCostFactor(1);
    cluster.useProductionCellCosts();
    cluster.repeat(UNIFORM_QUERIES_PER_CLIENT, () -> search(cluster.chooseCluster()));
    cluster.repeat(UNIFORM_WRITES_PER_CLIENT, () -> upsert(cluster.chooseCluster()));
    startNanos = cluster.events.getNowNanos() + SECONDS.toNanos(10);
    cluster.runPeriod(8);
    cluster.setCostFactor(costFactor);
    cluster.runPeriod(2);
    repeatWhileHot(hotQueriesPerClient, () -> search(HOT_CLUSTER));
    repeatWhileHot(HOT_WRITES_PER_CLIENT, () -> upsert(HOT_CLUSTER));
  }

  public static void main(String[] arguments) {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    var simulation =
        new HotspotContainment(
            values[0],
            values[1],
            values[2],
            values[3],
            values[4],
            /* isBalancerEnabled= */ true,
            values[6]);
    for (int second = 0; second < values[5] + 55; second++) {
      if (second == values[5]) {
        simulation.endHotspot();
      } else if (second == values[5] + 15) {
        simulation.killNodes(Math.ceilDiv(10 * values[0], 1000));
      } else if (second == values[5] + 35) {
        simulation.isolateNodes(Math.ceilDiv(7 * values[0], 1000), /* seconds= */ 10);
      }
      int failureCount = simulation.failures.size();
      simulation.runSeconds(1);
      System.out.println("second=" + second + " " + simulation.describeState(failureCount));
    }
  }

  void endHotspot() {
    isHot = false;
  }

  void killNodes(int count) {
    chooseImpairedHosts(count).forEach(host -> host.process.kill());
  }

  void isolateNodes(int count, int seconds) {
    chooseImpairedHosts(count).forEach(host -> host.isolateFor(SECONDS.toNanos(seconds)));
  }

  /** Chooses nodes with replicas, but no two voters of one group, and not the observed node. */
  private List<MeteredHost> chooseImpairedHosts(int count) {
    var hosts = new ArrayList<MeteredHost>();
    List<Node> nodes = new ArrayList<>(cluster.getNodes().subList(1, cluster.getNodes().size()));
    Collections.shuffle(nodes, cluster.events.getRandom());
    for (Node node : nodes) {
      long nodeId = node.getContext().nodeId();
      if (hosts.size() < count
          && !node.getReplicas().isEmpty()
          && !sharesGroupWithImpairedVoter(node)
          && impairedNodeIds.add(nodeId)) {
        hosts.add(cluster.getHost(getMap().getAddress(nodeId)));
      }
    }
    return hosts;
  }

  private boolean sharesGroupWithImpairedVoter(Node node) {
    long nodeId = node.getContext().nodeId();
    return node.getReplicas().stream()
        .map(replica -> getMap().getPlacement(replica.getGroupId()))
        .filter(Objects::nonNull)
        .map(Placement::voterNodeIds)
        .filter(voterIds -> Arrays.stream(voterIds).anyMatch(voterId -> voterId == nodeId))
        .flatMapToLong(Arrays::stream)
        .anyMatch(impairedNodeIds::contains);
  }

  void runSeconds(int count) {
    for (int step = 0; step < 10 * count; step++) {
      cluster.events.runFor(MILLISECONDS.toNanos(100));
      examineMap();
    }
  }

  private void examineMap() {
    getMap().getNodes().stream()
        .filter(node -> node.state() == NodeState.DOWN)
        .forEach(node -> downNodeIds.add(node.nodeId()));
    streamNodeIds(findPlacement(centers[HOT_CLUSTER])).forEach(hotNodeIds::add);
    Arrays.setAll(targets, this::classifyTarget);
  }

  /** Includes the failures from {@code fromIndex} on. */
  private String describeState(int fromIndex) {
    var counts = new TreeMap<String, Integer>();
    List<Failure> recent = failures.subList(fromIndex, failures.size());
    recent.forEach(
        failure ->
            counts.merge(failure.target() + (failure.isWrite() ? "/w" : "/q"), 1, Integer::sum));
    return "requests=%s replicas=%d down=%s lastFailedStart=%d failed=%s"
        .formatted(
            requestCounts,
            streamNodeIds(findPlacement(centers[HOT_CLUSTER])).count(),
            downNodeIds,
            recent.stream().mapToLong(Failure::second).max().orElse(-1),
            counts);
  }

  private void repeatWhileHot(double ratePerClient, Runnable task) {
    cluster.repeat(
        ratePerClient,
        () -> {
          if (isHot) {
            task.run();
          }
        });
  }

  private void search(int dataCluster) {
    var query = Query.create(cluster.drawNearVector(dataCluster, QUERY_DEVIATION), 20);
    sendRequest(dataCluster, /* isWrite= */ false, core -> core.search(query));
  }

  private void upsert(int dataCluster) {
    sendRequest(dataCluster, /* isWrite= */ true, cluster.createUpsert(dataCluster));
  }

  private void sendRequest(
      int dataCluster, boolean isWrite, Function<ClientCore, CompletableFuture<?>> request) {
    long second =
        Math.floorDiv(NANOSECONDS.toMillis(cluster.events.getNowNanos() - startNanos), 1000);
    cluster.sendUnmeasured(
        request,
        isSuccess -> {
          requestCounts.merge(targets[dataCluster], 1, Integer::sum);
          if (!isSuccess) {
            failures.add(new Failure(second, targets[dataCluster], isWrite));
          }
        });
  }

  private Target classifyTarget(int dataCluster) {
    Placement placement = findPlacement(centers[dataCluster]);
    if (placement.groupId() == findPlacement(centers[HOT_CLUSTER]).groupId()) {
      return Target.HOT_CELL;
    }
    return Arrays.stream(placement.voterNodeIds()).anyMatch(hotNodeIds::contains)
        ? Target.SHARED_NODES
        : Target.OTHER_NODES;
  }

  private Placement findPlacement(float[] vector) {
    return getMap()
        .getPlacement(getMap().getTree(CollectionSpec.DEFAULT_ID).findLikelyLeaf(vector).owner());
  }

  private ClusterMap getMap() {
    return cluster.getNodes().getFirst().getContext().map();
  }

  private LongStream streamNodeIds(Placement placement) {
    return LongStream.concat(
        Arrays.stream(placement.voterNodeIds()),
        Arrays.stream(getMap().getCacheNodeIds(placement.groupId())));
  }
}
