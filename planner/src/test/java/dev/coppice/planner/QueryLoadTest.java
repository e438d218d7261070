package dev.coppice.planner;

import static dev.coppice.planner.SimulatedCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reaction to query load, on 24 nodes unless a test says otherwise. */
final class QueryLoadTest {
  private static final int CLUSTER_SIZE = 24;
  private static final double MEAN_UTILIZATION = 0.7;

  @ParameterizedTest
  @CsvSource({"1, 60, 1", "2, 80, 2", "3, 100, 3"})
  void scalesOutHotspotAndDropsCachesAfterIt(long seed, int cellCount, int hotCellCount) {
    SimulatedCluster cluster = createServing(seed, cellCount);
    cluster.setHotspot(10, hotCellCount, 0.4);
    cluster.runFor(6);
    assertThat(cluster.runFor(30)).isLessThan(1.3 * MEAN_UTILIZATION);
    assertThat(cluster.countCaches()).isBetween(1, 20);

    cluster.clearHistory();
    cluster.runFor(330);
    assertThat(cluster.events).isEmpty();

    cluster.hotspotShare = 0;
    cluster.runFor(300);
    assertThat(cluster.events).isEmpty();
    cluster.runFor(40);
    assertThat(cluster.countCaches()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 16, 0.7, 0.4", "2, 100, 0.5, 0.6", "3, 1000, 0.3, 0.4"})
  void givesCellsThatShareQueriesTheSameNodesInOneStep(
      long seed, int nodeCount, double meanUtilization, double share) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, nodeCount, 60 + nodeCount);
    List<SimulatedGroup> hotCells = cluster.getCells().subList(10, 14);
    SimulatedCluster.shareQueries(hotCells, 0.5f);
    cluster.demandCores = meanUtilization * nodeCount;
    cluster.runFor(20);
    cluster.clearHistory();

    cluster.setHotspot(10, 4, share);
    cluster.runFor(3);

    long lastAdditionNanos = cluster.events.getLast().timeNanos();
    assertThat(lastAdditionNanos - cluster.events.getFirst().timeNanos())
        .isLessThan(3 * SECOND / 2);
    assertThat(cluster.runFor(20)).isLessThan(1);
    for (SimulatedGroup cell : hotCells) {
      assertThat(hotCells.getFirst().getCacheNodes())
          .allMatch(node -> node.groups.contains(cell) || node.cachedCells.contains(cell));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void scalesOutHotspotOfManyCellsThatShareTheirNodes(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, 60, 1200);
    cluster.placeAllVotersInBlocks();
    cluster.demandCores = 24;
    cluster.runFor(5);
    cluster.setHotspotOnNode(30, 0.4);
    cluster.runFor(4);
    assertThat(cluster.runFor(10)).isLessThan(0.9);
    assertThat(cluster.countCaches()).isLessThan(6 * 60);
  }

  @Test
  void scalesOutHotspotOf250CellsThatShareANode() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 60, 5000);
    cluster.placeAllVotersInBlocks();
    cluster.demandCores = 24;
    cluster.runFor(5);
    cluster.setHotspotOnNode(30, 0.4);
    assertThat(cluster.runFor(4)).isGreaterThan(2);
    assertThat(cluster.runFor(10)).isLessThan(0.9);
  }

  @Test
  void relievesANodeWhose250CellsAreOffered32Cores() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 80, 6700);
    cluster.demandCores = 40;
    cluster.runFor(5);
    cluster.setHotspotOnNode(30, 0.8);
    cluster.runFor(8);
    assertThat(cluster.runFor(2)).as("highest utilization").isLessThan(1);
  }

  @Test
  void keepsRepeatedWritesCheaperThanScans() {
    SimulatedCluster cluster = createServing(3, 80);
    SimulatedGroup cell = cluster.getCells().get(10);
    cell.writeRate = 0.3 * SimulatedCluster.WRITES_PER_CORE;
    cluster.setHotspot(10, 1, 0.25);
    cluster.runFor(10);
    assertThat(cell.replicas.size() + cell.caches.size()).isBetween(6, 8);
  }

  @Test
  void relievesAHeavilyWrittenCellInAnIdleCluster() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(3, 200, 100);
    cluster.demandCores = 20;
    cluster.runFor(10);
    cluster.getCells().get(10).writeRate = 0.35 * SimulatedCluster.WRITES_PER_CORE;
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(10);
    assertThat(cluster.runFor(5)).as("highest utilization").isLessThan(0.8);
  }

  @Test
  void dropsCachesOfOldHotspotWhileNewOneLasts() {
    SimulatedCluster cluster = createServing(4, 80);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(30);
    cluster.setHotspot(40, 1, 0.4);
    cluster.runFor(6);
    assertThat(cluster.runFor(340)).isLessThan(1.3 * MEAN_UTILIZATION);
    assertThat(cluster.getCells().get(10).getCacheNodes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void addsFewCachesAtOnceWhenUnevenLoadRisesEverywhere(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, 100, 600);
    List<SimulatedGroup> cells = cluster.getCells();
    var random = new SplittableRandom(seed);
    cells.forEach(cell -> cell.popularity = Math.exp(0.7 * random.nextGaussian()));
    IntStream.range(0, cells.size() / 6)
        .forEach(
            index -> SimulatedCluster.shareQueries(cells.subList(6 * index, 6 * index + 6), 0.5f));
    cluster.demandCores = 25;
    cluster.runFor(60);
    cluster.clearHistory();

    cluster.demandCores = 75;
    cluster.runFor(2);

    assertThat(cluster.countEvents(EventKind.ADD_READ_REPLICA)).isLessThan(8);
  }

  @Test
  void followsRamp() {
    SimulatedCluster cluster = createServing(5, 80);
    for (int second = 1; second <= 40; second++) {
      cluster.setHotspot(10, 2, second / 100.0);
      assertThat(cluster.runFor(1)).isLessThan(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0.25, 1", "2, 0.35, 1", "3, 0.35, 3", "4, 0.45, 2"})
  void keepsRampBelowLimitFarFromSaturation(long seed, double meanUtilization, int hotCellCount) {
    checkRamp(seed, meanUtilization, hotCellCount, /* maxUtilization= */ 0.7);
  }

  @ParameterizedTest
  @CsvSource({"2, 0.35, 1", "3, 0.35, 3"})
  void equalizesRampFarFromSaturation(long seed, double meanUtilization, int hotCellCount) {
    checkRamp(seed, meanUtilization, hotCellCount, 1.3 * meanUtilization);
  }

  /**
   * An expected failure, of speed only: the busiest node exceeds 1.3 times the mean during the
   * ramp.
   */
  @ParameterizedTest
  @CsvSource({"1, 0.25, 1", "4, 0.45, 2"})
  void equalizesRampAtOtherUtilizations(long seed, double meanUtilization, int hotCellCount) {
    assertThatThrownBy(() -> checkRamp(seed, meanUtilization, hotCellCount, 1.3 * meanUtilization))
        .hasMessageContaining("highest utilization");
  }

  private static void checkRamp(
      long seed, double meanUtilization, int hotCellCount, double maxUtilization) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, CLUSTER_SIZE, 60);
    cluster.demandCores = meanUtilization * CLUSTER_SIZE;
    cluster.runFor(60);
    assertThat(cluster.events).isEmpty();

    for (int second = 1; second <= 20; second++) {
      cluster.setHotspot(10, hotCellCount, second / 100.0);
      cluster.runFor(1);
    }
    cluster.runFor(10);
    assertThat(cluster.runFor(90)).as("highest utilization").isLessThan(maxUtilization);

    cluster.clearHistory();
    cluster.runFor(330);
    assertThat(cluster.events).isEmpty();

    cluster.hotspotShare = 0;
    cluster.runFor(340);
    assertThat(cluster.countCaches()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void stopsChangingUnderAlternatingHotspot(long seed) {
    SimulatedCluster cluster = createServing(seed, 80);
    long startNanos = cluster.nowNanos;
    for (int period = 0; period < 42; period++) {
      cluster.setHotspot(period % 2 == 0 ? 10 : 40, 2, 0.4);
      double maxUtilization = cluster.runFor(10);
      assertThat(maxUtilization).isLessThan(period < 3 ? 3 : 1.3 * MEAN_UTILIZATION);
    }
    assertThat(cluster.events.getLast().timeNanos() - startNanos).isLessThan(120 * SECOND);
    assertThat(cluster.countEvents(EventKind.DROP_READ_REPLICA)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void balancesZipfLoadNearSaturation(long seed) {
    ZipfResult result = measureZipfLoad(seed, /* meanUtilization= */ 0.9);
    assertThat(result.maxUtilization()).isLessThan(1);
    assertThat(result.events()).isEmpty();
  }

  /** An expected failure: one node can stay slightly above its capacity. */
  @Test
  void nearlyBalancesZipfLoadAt95Percent() {
    List<ZipfResult> results =
        LongStream.rangeClosed(1, 3)
            .mapToObj(seed -> measureZipfLoad(seed, /* meanUtilization= */ 0.95))
            .toList();

    assertThat(results).allMatch(result -> result.maxUtilization() < 1.06);
    assertThat(results).allMatch(result -> result.events().isEmpty());
    assertThat(results)
        .as("the known issue no longer shows")
        .anyMatch(result -> result.maxUtilization() >= 1);
  }

  private record ZipfResult(double maxUtilization, List<SimulatedCluster.Event> events) {}

  private static ZipfResult measureZipfLoad(long seed, double meanUtilization) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, CLUSTER_SIZE, 80);
    List<SimulatedGroup> cells = cluster.getCells();
    IntStream.range(0, cells.size())
        .forEach(index -> cells.get(index * 37 % cells.size()).popularity = 1.0 / (index + 1));
    cluster.demandCores = meanUtilization * CLUSTER_SIZE;
    cluster.runFor(120);
    cluster.clearHistory();
    double[] coreSums = new double[CLUSTER_SIZE + 1];
    cluster.stepListener =
        () -> cluster.nodes.values().forEach(node -> coreSums[(int) node.id] += node.offeredCores);
    cluster.runFor(180);
    return new ZipfResult(Arrays.stream(coreSums).max().orElseThrow() / 1800, cluster.events);
  }

  @Test
  void addsMoreCachesForRoutersThatIgnoreLoad() {
    SimulatedCluster cluster = createServing(6, 80);
    cluster.routerResolution = 10;
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(60);
    assertThat(cluster.runFor(10)).isLessThan(1.3 * MEAN_UTILIZATION);
  }

  @Test
  void scalesOutHotspotOnThousandNodesWithoutEqualizingThem() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(7, 1000, 640);
    cluster.demandCores = 90;
    cluster.setHotspot(100, 5, 0.44);
    cluster.runFor(6);
    assertThat(cluster.runFor(10)).isLessThan(0.7);
    assertThat(cluster.countCaches()).isLessThan(130);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void balancesHotspotOverNodesOfUnequalSpeed(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, CLUSTER_SIZE, 80);
    cluster.nodes.values().forEach(node -> node.speed = node.id % 3 == 0 ? 0.6 : 1.2);
    cluster.demandCores = MEAN_UTILIZATION * CLUSTER_SIZE;
    cluster.runFor(60);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(10);
    assertThat(cluster.runFor(110)).isLessThan(1.3 * MEAN_UTILIZATION);
    cluster.clearHistory();
    cluster.runFor(120);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void splitsGrowingHotCellWithoutOverloadingItsNewVoters() {
    SimulatedCluster cluster = createServing(12, 80);
    cluster.setHotspot(10, 1, 0.4);
    cluster.stepListener =
        () -> cluster.getCells().forEach(cell -> cell.pointCount += 400 * cell.hotspotPopularity);
    cluster.runFor(6);
    assertThat(cluster.runFor(60)).isLessThan(1);
    assertThat(cluster.countEvents(EventKind.SPLIT)).isGreaterThan(1);
    assertThat(cluster.getCells())
        .allMatch(cell -> cell.pointCount < 1.2 * SimulatedCluster.MAX_CELL_SIZE);
  }

  /**
   * An expected failure, of speed only: the planner adds too few caches, so a node stays
   * overloaded.
   */
  @Test
  void relievesSheddingCellWhoseReportsUnderstateItsCost() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(17, 128, 40);
    cluster.reportedCostShare = 0.16;
    cluster.demandCores = 25;
    cluster.setHotspot(10, 1, 0.95);
    cluster.runFor(6);

    double maxUtilization = cluster.runFor(30);
    assertThat(cluster.countCaches()).isLessThan(45);
    assertThatThrownBy(() -> assertThat(maxUtilization).isLessThan(1))
        .hasMessageContaining("to be less than");
  }

  @Test
  void addsNoCachesWhenEveryNodeIsEquallyOverloaded() {
    SimulatedCluster cluster = createServing(13, 80);
    cluster.demandCores = 1.5 * CLUSTER_SIZE;
    cluster.runFor(60);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void ignoresBriefStallOfSomeNodes() {
    SimulatedCluster cluster = createServing(14, 80);
    cluster.runFor(20);
    cluster.nodes.values().stream().limit(6).forEach(node -> node.speed = 0.3);
    cluster.runFor(0.4);
    cluster.nodes.values().forEach(node -> node.speed = 1);
    cluster.runFor(20);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void addsNoCachesForOneSlowNode() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(18, 6, 24);
    cluster.demandCores = 3.6;
    cluster.runFor(30);
    cluster.nodes.get(2L).speed = 0.1;
    cluster.runFor(15);
    assertThat(cluster.countEvents(EventKind.ADD_READ_REPLICA)).isZero();
  }

  @Test
  void keepsOtherCopiesWhenOneDestinationFails() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(15, 100, 60);
    cluster.demandCores = 20;
    cluster.runFor(10);
    SimulatedGroup cell = cluster.getCells().get(10);
    cluster.nodes.values().forEach(node -> node.isStalled = true);
    cluster.setHotspot(10, 1, 0.8);
    cluster.runFor(3);
    List<SimulatedNode> destinations = cell.getCacheNodes();
    destinations.getFirst().isRunning = false;
    cluster.stepListener =
        () ->
            assertThat(cell.getCacheNodes())
                .containsAll(destinations.subList(1, destinations.size()));
    cluster.runFor(8);
    assertThat(destinations).hasSizeGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void staysAheadOfARampOnThousandNodes(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, 1000, 640);
    cluster.demandCores = 130;
    cluster.runFor(10);
    long startNanos = cluster.nowNanos;
    cluster.stepListener =
        () -> cluster.setHotspot(100, 1, 0.4 * (cluster.nowNanos - startNanos) / (60 * SECOND));

    assertThat(cluster.runFor(60)).isLessThan(1);
    assertThat(cluster.countCaches()).isLessThan(180);
  }

  @Test
  void publishesOnlyFinishedCopiesAsReadyAndReplacesAStalledOne() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(16, 100, 60);
    cluster.demandCores = 20;
    cluster.runFor(10);
    cluster.nodes.values().forEach(node -> node.isStalled = node.id % 2 == 0);
    cluster.setHotspot(10, 1, 0.5);
    cluster.runFor(5);
    CacheSet first = cluster.getCacheSets().iterator().next();
    long[] stalledNodeIds = Arrays.stream(first.nodeIds()).filter(id -> id % 2 == 0).toArray();
    assertThat(first.readyNodeIds()).isNotEmpty().doesNotContain(stalledNodeIds);

    cluster.nodes.values().forEach(node -> node.isStalled = false);
    cluster.runFor(20);

    CacheSet second = cluster.getCacheSets().iterator().next();
    assertThat(second.nodeIds()).contains(first.readyNodeIds()).doesNotContain(stalledNodeIds);
    assertThat(second.readyNodeIds()).isEqualTo(second.nodeIds());
    assertThat(cluster.runFor(5)).isLessThan(0.8);
  }

  @Test
  void evictsIdleCachesWhenANewHotspotNeedsTheirMemory() {
    SimulatedCluster cluster = createServing(19, 80);
    cluster.maxCacheBytes = 264L * SimulatedCluster.MAX_CELL_SIZE * 4 / 5;
    cluster.stepListener =
        () -> assertThat(cluster.nodes.values()).allMatch(node -> node.cachedCells.size() <= 1);
    for (int cellIndex : new int[] {10, 40, 70}) {
      cluster.setHotspot(cellIndex, 1, 0.5);
      cluster.runFor(10);
      assertThat(cluster.runFor(5)).isLessThan(1);
    }
  }

  @Test
  void usesEveryNodeForAHotspotThatExceedsTheCluster() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(23, 8, 9);
    cluster.demandCores = 10;
    cluster.runFor(10);
    cluster.setHotspot(4, 1, 0.8);
    cluster.runFor(8);

    assertThat(cluster.getCells().get(4).caches).hasSize(5);
  }

  @Test
  void newPlannerAddsCachesToASaturatedCellAtOnce() {
    SimulatedCluster cluster = createServing(1, 60);
    cluster.setHotspot(10, 1, 0.4);
    cluster.replacePlanner(true, PlannerOptions.createDefault());

    cluster.runFor(2);

    assertThat(cluster.countCaches()).isPositive();
  }

  @Test
  void newPlannerKeepsTheCaches() {
    SimulatedCluster cluster = createServing(20, 80);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(20);
    cluster.clearHistory();
    cluster.replacePlanner(true, PlannerOptions.createDefault());

    assertThat(cluster.runFor(60)).isLessThan(1);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void keepsTheCachesOfANewCellThroughASlowSplit() {
    SimulatedCluster cluster = createServing(21, 80);
    SimulatedGroup cell = cluster.getCells().get(10);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(10);
    int cacheCount = cluster.countCaches();
    cell.pointCount = 1.1 * SimulatedCluster.MAX_CELL_SIZE;
    cluster.stepListener =
        () -> {
          if (cell.handoff instanceof Split split) {
            cell.handoffEndNanos = Long.MAX_VALUE;
            cluster
                .groups
                .get(split.newLabel())
                .caches
                .forEach(cache -> cache.copyEndNanos = Long.MAX_VALUE);
          }
        };

    cluster.runFor(5);
    int splitCacheCount = cluster.countCaches();
    cluster.runFor(25);

    assertThat(splitCacheCount).isGreaterThan(cacheCount);
    assertThat(cluster.countCaches()).isGreaterThanOrEqualTo(splitCacheCount);
  }

  @Test
  void dropsTheCachesOfAnAbortedSplit() {
    SimulatedCluster cluster = createServing(21, 80);
    SimulatedGroup cell = cluster.getCells().get(10);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(10);
    cluster.clearHistory();
    cell.hasIdenticalPoints = true;
    cell.pointCount = 1.1 * SimulatedCluster.MAX_CELL_SIZE;
    cluster.runFor(10);

    assertThat(cluster.getCacheSets()).hasSizeGreaterThan(1);
    assertThat(cluster.countCaches()).isEqualTo(cell.caches.size());
  }

  @Test
  void replacesReadReplicasOfAnEarlierRelease() {
    SimulatedCluster cluster = createServing(22, 80);

    SimulatedGroup cell = cluster.getCells().get(10);
    cluster.nodes.values().stream()
        .filter(node -> !node.groups.contains(cell))
        .limit(4)
        .forEach(node -> cell.addReplica(node, /* isVoter= */ false, 0));
    cluster.publish(cell);
    cluster.setHotspot(10, 1, 0.4);
    cluster.runFor(20);

    assertThat(cell.getNodes(false)).isEmpty();
    assertThat(cluster.runFor(10)).isLessThan(1);
  }

  @Test
  void leavesBalancedLoadAlone() {
    SimulatedCluster cluster = createServing(8, 80);
    cluster.runFor(60);
    cluster.replacePlanner(true, PlannerOptions.createDefault());
    cluster.runFor(60);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void ignoresLoadWhenBalancerIsDisabled() {
    SimulatedCluster cluster = createServing(9, 80);
    cluster.replacePlanner(false, PlannerOptions.createDefault());
    cluster.setHotspot(10, 1, 0.4);
    assertThat(cluster.runFor(60)).isGreaterThan(2);
    assertThat(cluster.events).isEmpty();
  }

  private static SimulatedCluster createServing(long seed, int cellCount) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, CLUSTER_SIZE, cellCount);
    cluster.demandCores = MEAN_UTILIZATION * CLUSTER_SIZE;
    cluster.runFor(10);
    return cluster;
  }
}
