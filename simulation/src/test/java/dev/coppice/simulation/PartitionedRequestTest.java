package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Requests that need only reachable groups must succeed while other groups are cut off or lost. */
final class PartitionedRequestTest {
  private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The promised 3 s, and the transit of the last attempt. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(3100);

  /** Covers the detection of a partition and the elections. */
  private static final long FAILOVER_NANOS = SECONDS.toNanos(5);

  private final List<String> violations = new ArrayList<>();
  private Simulation simulation;
  private Workload workload;
  private RoutingTree tree;
  private List<String> addresses;

  /** The longest time until an error or a partial result. */
  private long maxWaitNanos;

  static LongStream createSeeds() {
    return LongStream.range(0, Long.getLong("fuzz.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void requestSucceedsIfOneSideHasAllItsGroups(long seed) {
    startCluster(seed);
    List<String> minority = addresses.subList(0, (addresses.size() - 1) / 2);
    var isInMinorityByGroup = new HashMap<Long, Boolean>();
    simulation
        .cluster
        .getPlacements()
        .forEach(
            (groupId, placement) -> {
              long count =
                  simulation.cluster.getVoters(placement).stream()
                      .filter(voter -> minority.contains(voter.getAddress()))
                      .count();
              isInMinorityByGroup.put(groupId, 2 * count > placement.voterNodeIds().length);
            });
    // A write across the partition blocks the gets of its id, so the two use different ids.
    List<Long> ids = List.copyOf(workload.getVectorsById().keySet());
    List<Long> readIds = ids.subList(0, ids.size() / 2);
    List<Long> writtenIds = ids.subList(ids.size() / 2, ids.size());

    cutLinks(
        (source, destination) -> minority.contains(source) != minority.contains(destination),
        SECONDS.toNanos(14),
        () -> {
          Query query = workload.createQuery();
          sendSearch(query, isOnOneSide(findNeededCells(query), isInMinorityByGroup));
          workload
              .chooseClient()
              .getPoint(
                  simulation.events.chooseElement(readIds),
                  failure -> violations.add("get: " + failure));
          sendUpsert(simulation.events.chooseElement(writtenIds), isInMinorityByGroup);
        });
    workload.waitForRequests();

    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void searchWithAShortTimeoutSucceedsWhileANodeIsIsolated(long seed) {
    startCluster(seed);
    String isolated = addresses.getFirst();

    searchDuringPartition(
        (source, destination) -> source.equals(isolated) != destination.equals(isolated),
        FAILOVER_NANOS,
        () -> workload.createQuery().withTimeout(Duration.ofMillis(250)));

    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void searchSucceedsWhileCachesAreIsolated(long seed) {
    searchWhileCachesAreIsolated(seed, Duration.ofSeconds(10));

    assertThat(violations).isEmpty();
  }

  @Test
  void searchWithAShortTimeoutSucceedsWhileManyCachesAreIsolated() {
    createSeeds()
        .takeWhile(_ -> violations.isEmpty())
        .forEach(seed -> searchWhileCachesAreIsolated(seed, Duration.ofSeconds(2)));

    assertThat(violations).isEmpty();
  }

  private void searchWhileCachesAreIsolated(long seed, Duration timeout) {
    startCluster(Scenario.LOST_SHARD, seed);
    SimulatedCluster cluster = simulation.cluster;
    Query query =
        workload.getVectorsById().values().stream()
            .map(vector -> Query.create(vector, 1).withMaxDistance(0))
            .filter(candidate -> findNeededCells(candidate).size() == 1)
            .findFirst()
            .orElseGet(() -> Query.create(workload.createVectors(1), 1).withMaxDistance(0));
    long[] cacheNodeIds = addCachesUntilVotersAreIdle(query);
    List<String> isolated =
        cluster.getMachines().stream()
            .filter(
                machine ->
                    LongStream.of(cacheNodeIds).anyMatch(nodeId -> nodeId == machine.getNodeId()))
            .map(SimulatedMachine::getAddress)
            .toList();

    searchDuringPartition(
        (source, destination) -> isolated.contains(source) != isolated.contains(destination),
        /* graceNanos= */ 0,
        () -> query.withTimeout(timeout));
  }

  /** Returns the nodes of the ready caches of the query's home cell. */
  private long[] addCachesUntilVotersAreIdle(Query query) {
    for (int count = 0; count < 100; count++) {
      Placement cell = findHomePlacement(query);
      SimulatedMachine leader = simulation.cluster.findLeader(Ids.DIRECTORY);
      CacheSet cacheSet =
          leader == null ? null : leader.getNode().getContext().map().getCacheSet(cell.groupId());
      if (cacheSet != null
          && cacheSet.readyNodeIds().length >= CacheSet.MIN_COUNT_FOR_IDLE_VOTERS) {
        return cacheSet.readyNodeIds();
      }
      long[] nodeIds =
          simulation.cluster.getReadyMachines().stream()
              .mapToLong(SimulatedMachine::getNodeId)
              .filter(nodeId -> !cell.hasNode(nodeId))
              .limit(CacheSet.MIN_COUNT_FOR_IDLE_VOTERS)
              .toArray();
      if (leader != null && (cacheSet == null || !Arrays.equals(cacheSet.nodeIds(), nodeIds))) {
        leader.getProcess().execute(() -> CacheChurn.setCaches(leader, cell.groupId(), nodeIds));
      }
      simulation.events.runFor(MILLISECONDS.toNanos(300));
    }
    throw new AssertionError("the home cell's caches did not become ready");
  }

  /** Uses the nodes' current trees, because the planner may merge the cell at any time. */
  private Placement findHomePlacement(Query query) {
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      tree.merge(
          machine.getNode().getContext().map().getTree(CollectionSpec.DEFAULT_ID).getNodes());
    }
    return simulation.cluster.getPlacements().get(tree.findLeaf(query.vector()).owner());
  }

  /** Each cell has a majority, but only one node reaches all of them. */
  @ParameterizedTest
  @MethodSource("createSeeds")
  void searchSucceedsIfOneNodeReachesBothSides(long seed) {
    startCluster(seed);

    searchAcrossBridge(FAILOVER_NANOS);

    assertThat(violations).isEmpty();
  }

  /** A search asks only two of the six nodes without a replica of its home cell. */
  @Test
  void firstSearchesSucceedIfOneOfNineNodesReachesBothSides() {
    createSeeds()
        .takeWhile(_ -> violations.isEmpty())
        .forEach(
            seed -> {
              startCluster(Scenario.DIRECTORY_OUTAGE, seed);
              searchAcrossBridge(0);
            });

    assertThat(violations).allMatch(violation -> violation.startsWith("search: "));
    expectFailure("search: ", () -> assertThat(violations).isEmpty());
  }

  private void searchAcrossBridge(long graceNanos) {
    String bridge = addresses.getLast();
    List<String> side = addresses.subList(0, addresses.size() / 2);
    searchDuringPartition(
        (source, destination) ->
            !source.equals(bridge)
                && !destination.equals(bridge)
                && side.contains(source) != side.contains(destination),
        graceNanos,
        () -> Query.create(workload.createVectors(1), 20));
  }

  @Test
  void searchEndsWithinThreeSecondsWhileRandomLinksAreCut() {
    createSeeds().takeWhile(_ -> maxWaitNanos <= MAX_WAIT_NANOS).forEach(this::cutRandomLinks);

    KnownIssue.expectExcess((double) maxWaitNanos, (double) MAX_WAIT_NANOS, /* knownLimit= */ 7e9);
  }

  @Test
  void searchEndsWithinThreeSecondsWhileNoNodeAnswers() {
    startCluster(0);
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      simulation.faults.injectFault(Fault.POWER_LOSS, machine, SECONDS.toNanos(20));
    }

    sendSearch(workload.createQuery(), /* mustBeExact= */ false);
    workload.waitForRequests();

    assertThat(maxWaitNanos).isLessThanOrEqualTo(MAX_WAIT_NANOS);
  }

  private void cutRandomLinks(long seed) {
    startCluster(seed);
    for (int round = 0; round < 4; round++) {
      var links = new HashSet<List<String>>();
      while (links.size() < addresses.size() * (addresses.size() - 1) / 3) {
        Collections.shuffle(addresses, simulation.events.getRandom());
        links.add(List.copyOf(addresses.subList(0, 2)));
      }
      cutLinks(
          (source, destination) -> links.contains(List.of(source, destination)),
          SECONDS.toNanos(4),
          () -> sendSearch(workload.createQuery(), /* mustBeExact= */ false));
    }
    workload.waitForRequests();
  }

  /** All machines reboot and one stays down, so that the cells with a voter on it wait. */
  @ParameterizedTest
  @MethodSource("createSeeds")
  void searchOfHealthyCellsSucceedsBesideWaitingCells(long seed) {
    startCluster(seed);
    SimulatedMachine absent = simulation.cluster.chooseMachine();
    List<Long> waitingLabels = absent.getReplicas().stream().map(Replica::getGroupId).toList();
    for (SimulatedMachine machine : simulation.cluster.getMachines()) {
      simulation.faults.injectFault(
          Fault.POWER_LOSS, machine, SECONDS.toNanos(machine == absent ? 16 : 6));
    }
    long recoveryNanos = simulation.events.getNowNanos() + SECONDS.toNanos(6 + 5);

    while (simulation.events.getNowNanos() < simulation.faults.getEndNanos()) {
      Query query = workload.createQuery();
      sendSearch(
          query,
          simulation.events.getNowNanos() >= recoveryNanos
              && Collections.disjoint(findNeededCells(query), waitingLabels));
      simulation.events.runFor(REQUEST_INTERVAL_NANOS / 5);
    }
    workload.waitForRequests();

    assertThat(violations).isEmpty();
  }

  /** The clients have connected before the splits, so their maps lead to the first cell. */
  @ParameterizedTest
  @MethodSource("createSeeds")
  void searchOfHealthyCellsSucceedsAlthoughAStaleMapLeadsToALostOne(long seed) {
    startCluster(Scenario.DIRECTORY_OUTAGE, seed);
    SimulatedCluster cluster = simulation.cluster;
    List<SimulatedMachine> lostMachines = cluster.getVoters(cluster.getCellPlacements().getFirst());
    List<Long> healthyLabels =
        cluster.getCellPlacements().stream()
            .filter(
                cell -> cluster.getVoters(cell).stream().filter(lostMachines::contains).count() < 2)
            .map(Placement::groupId)
            .toList();
    lostMachines.forEach(
        machine -> simulation.faults.injectFault(Fault.KILL, machine, SECONDS.toNanos(20)));
    simulation.events.runFor(SECONDS.toNanos(2));

    for (int count = 0; count < 200; count++) {
      Query query = workload.createQuery();
      sendSearch(query, healthyLabels.containsAll(findNeededCells(query)));
    }
    workload.waitForRequests();

    assertThat(violations).isEmpty();
  }

  private void startCluster(long seed) {
    startCluster(Scenario.CELL_OUTAGE, seed);
  }

  /** Takes only the parameters of {@code scenario}, such as its number of nodes. */
  private void startCluster(Scenario scenario, long seed) {
    simulation = new Simulation(scenario, seed, _ -> {});
    workload = simulation.workload;
    workload.upsertAll();
    workload.requireSuccess("before the partition");
    for (int count = 0; count < 6; count++) {
      simulation.operator.sendOrder(Operator.Order.SPLIT);
      simulation.events.runFor(MILLISECONDS.toNanos(300));
    }
    simulation.convergence.waitUntilConverged();
    tree = simulation.copyRoutingTree();
    addresses = new ArrayList<>(simulation.cluster.getSeeds());
    Collections.shuffle(addresses, simulation.events.getRandom());
  }

  private void cutLinks(
      BiPredicate<String, String> isCut, long durationNanos, Runnable sendRequests) {
    simulation.faults.addRule(
        (source, destination, _) ->
            addresses.containsAll(List.of(source, destination)) && isCut.test(source, destination)
                ? Rule.DROP
                : 0,
        durationNanos);
    while (simulation.events.getNowNanos() < simulation.faults.getEndNanos()) {
      sendRequests.run();
      simulation.events.runFor(REQUEST_INTERVAL_NANOS);
    }
  }

  /** Requires exact results of the searches that start after {@code graceNanos}. */
  private void searchDuringPartition(
      BiPredicate<String, String> isCut, long graceNanos, Supplier<Query> queries) {
    long recoveryNanos = simulation.events.getNowNanos() + graceNanos;
    cutLinks(
        isCut,
        SECONDS.toNanos(14),
        () -> sendSearch(queries.get(), simulation.events.getNowNanos() >= recoveryNanos));
    workload.waitForRequests();
  }

  private void sendSearch(Query query, boolean mustBeExact) {
    long startNanos = simulation.events.getNowNanos();
    workload
        .chooseClient()
        .search(
            query,
            result -> {
              long waitNanos = simulation.events.getNowNanos() - startNanos;
              if (result instanceof SearchResult.Exact) {
                return;
              }
              maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
              if (mustBeExact) {
                violations.add(
                    "search: allowPartial=%b startNanos=%d waitNanos=%d"
                        .formatted(query.allowPartial(), startNanos, waitNanos));
              }
            });
  }

  /** Writes the vector that {@code id} already has, so that each query's cells stay the same. */
  private void sendUpsert(long id, Map<Long, Boolean> isInMinorityByGroup) {
    float[] vector = workload.getVectorsById().get(id);
    Set<Long> groupIds = Set.of(workload.getShardGroupId(id), tree.findLeaf(vector).owner());
    workload
        .chooseClient()
        .write(
            new long[] {id},
            vector,
            write -> {
              if (!write.error().isEmpty() && isOnOneSide(groupIds, isInMinorityByGroup)) {
                violations.add(
                    "write: startNanos=%d %s".formatted(write.startNanos(), write.error()));
              }
            });
  }

  private static boolean isOnOneSide(Set<Long> groupIds, Map<Long, Boolean> isInMinorityByGroup) {
    return groupIds.stream().map(isInMinorityByGroup::get).distinct().count() == 1;
  }

  private Set<Long> findNeededCells(Query query) {
    double squaredRadius =
        workload.getVectorsById().values().stream()
            .mapToDouble(vector -> Distance.computeSquaredDistance(query.vector(), vector))
            .sorted()
            .skip(query.k() - 1L)
            .findFirst()
            .orElse(Double.POSITIVE_INFINITY);
    var labels = new HashSet<Long>();
    tree.findLeaves(query.vector(), squaredRadius, (leaf, _) -> labels.add(leaf.owner()));
    return labels;
  }
}
