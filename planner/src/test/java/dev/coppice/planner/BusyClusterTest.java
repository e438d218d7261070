package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The planner's reaction to load must not become a load of its own. */
final class BusyClusterTest {
  private static final int NODE_COUNT = 100;
  private static final int CELL_COUNT = 120;
  private static final int HOT_CELL_COUNT = 3;

  @Test
  void movingHotspotLeavesABoundedNumberOfIdleCaches() {
    SimulatedCluster cluster = createServing(0.5);
    int neededCount = 0;
    for (int step = 0; step < 12; step++) {
      cluster.setHotspot(step * HOT_CELL_COUNT, HOT_CELL_COUNT, 0.3);
      cluster.runFor(22);
      assertThat(cluster.findMaxUtilization()).isLessThan(1);
      neededCount = Math.max(neededCount, countHotCaches(cluster));
      assertThat(cluster.countCaches()).isLessThanOrEqualTo(3 * neededCount);
    }
  }

  /** An expected failure: the planner cannot estimate how long a hotspot will last. */
  @Test
  void quicklyMovingHotspotLeavesABoundedNumberOfIdleCaches() {
    int hotCellCount = 20;
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 200, 1200);
    cluster.demandCores = 100;
    cluster.runFor(20);
    int neededCount = 0;
    int maxCacheCount = 0;
    for (int step = 0; step < 20; step++) {
      cluster.setHotspot(step * hotCellCount, hotCellCount, 0.3);
      cluster.runFor(3);
      neededCount = Math.max(neededCount, countHotCaches(cluster));
      maxCacheCount = Math.max(maxCacheCount, cluster.countCaches());
    }

    assertThat(maxCacheCount).isLessThanOrEqualTo(8 * neededCount);
    assertThat(maxCacheCount).as("the known issue no longer shows").isGreaterThan(3 * neededCount);
  }

  /** Each node that gets a copy of the cell slows down, and then has no room for its scans. */
  @Test
  void cachesOfACellFollowItsDemandAlthoughTheirNodesAreBusy() {
    SimulatedCluster cluster = createServing(0.6);
    cluster.setHotspot(0, 1, 0.015);
    SimulatedGroup hotCell = cluster.getCells().getFirst();
    cluster.stepListener =
        () -> {
          hotCell.replicas.forEach(replica -> replica.node.speed = 0.4);
          hotCell.caches.forEach(cache -> cache.node.speed = 0.4);
        };
    cluster.runFor(120);

    // On the slow nodes its scans need 2.7 cores, which are 30 margins.
    assertThat(hotCell.caches).hasSizeLessThan(50);
    assertThat(cluster.countCaches()).isLessThan(NODE_COUNT);
  }

  @Test
  void newPlannerKeepsCachesReadyUntilTheirNodesReport() {
    SimulatedCluster cluster = createServing(0.5);
    cluster.setHotspot(0, HOT_CELL_COUNT, 0.3);
    cluster.runFor(15);
    List<CacheSet> cacheSets = List.copyOf(cluster.getCacheSets());
    cluster.nodes.values().forEach(node -> node.nextReportNanos += 5 * SimulatedCluster.SECOND);
    cluster.replacePlanner(/* isBalancerEnabled= */ true, PlannerOptions.createDefault());
    cluster.runFor(4);

    assertThat(cacheSets).isNotEmpty();
    assertThat(cluster.getCacheSets()).containsExactlyElementsOf(cacheSets);
  }

  @Test
  void nodesOfALeaderlessGroupGetNoCache() {
    SimulatedCluster cluster = createServing(0.5);
    List<SimulatedGroup> leaderlessCells =
        cluster.getCells().subList(HOT_CELL_COUNT, HOT_CELL_COUNT + 10);
    cluster.stepListener = () -> leaderlessCells.forEach(cell -> cell.leader = null);
    cluster.runFor(2);
    cluster.setHotspot(0, HOT_CELL_COUNT, 0.3);
    cluster.runFor(10);

    assertThat(cluster.getCells().stream().flatMap(cell -> cell.getCacheNodes().stream()))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(
            leaderlessCells.stream().flatMap(cell -> cell.getNodes(true).stream()).toList());
  }

  @Test
  void firstQueriesAfterAStripedImportMoveFewLeaderships() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 48, 48 * 20);
    StripeTest.shareQueriesWithNeighbors(cluster);
    cluster.runFor(30);

    assertThat(cluster.countEvents(EventKind.TRANSFER_LEADER))
        .isLessThan(cluster.getCells().size() / 20);
  }

  private static int countHotCaches(SimulatedCluster cluster) {
    return cluster.getCells().stream()
        .filter(cell -> cell.hotspotPopularity > 0)
        .mapToInt(cell -> cell.caches.size())
        .sum();
  }

  private static SimulatedCluster createServing(double utilization) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, NODE_COUNT, CELL_COUNT);
    cluster.demandCores = utilization * NODE_COUNT;
    cluster.runFor(20);
    return cluster;
  }
}
