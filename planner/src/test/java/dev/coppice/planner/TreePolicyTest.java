package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.message.Operation.RebuildSubtree;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When the planner orders subtree rebuilds and checks for unused balls. */
final class TreePolicyTest {
  @Test
  void ordersRebuildsOnlyAfterWrites() {
    SimulatedCluster cluster = createQueried(6);
    cluster.runFor(60);
    assertThat(cluster.countEvents(EventKind.REBUILD)).isZero();

    setWriteRate(cluster, 1000);
    cluster.runFor(40);
    setWriteRate(cluster, 0);
    cluster.runFor(60);
    assertThat(countOrders(cluster, RebuildSubtree.class)).isBetween(1L, 5L);

    cluster.clearHistory();
    cluster.runFor(600);
    assertThat(cluster.countEvents(EventKind.REBUILD)).isZero();
  }

  @Test
  void doesNotCollectMoreWritesThanOneCellBears() {
    SimulatedCluster cluster = createQueried(2);
    setWriteRate(cluster, 4500);
    cluster.runFor(60);
    assertThat(countOrders(cluster, RebuildSubtree.class)).isZero();

    setWriteRate(cluster, 0);
    cluster.runFor(30);
    assertThat(countOrders(cluster, RebuildSubtree.class)).isEqualTo(1);
  }

  @Test
  void checksACellThatGainedLeavesALimitedNumberOfTimes() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 6, 2);
    LongStream.range(1000, 1010).forEach(cluster.getCells().getFirst().leafIds::add);
    cluster.runFor(600);
    assertThat(countOrders(cluster, DropUnusedBalls.class)).isEqualTo(3);
  }

  @Test
  void keepsTheBallsOfAnEmptyCellWhileTheClusterFills() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 6, 2);
    SimulatedGroup empty = cluster.getCells().getFirst();
    SimulatedGroup filling = cluster.getCells().getLast();
    empty.pointCount = 0;
    filling.pointCount = 1000;
    cluster.replacePlanner(true, PlannerOptions.createDefault());
    for (int second = 0; second < 60; second++) {
      if (second == 10) {
        LongStream.range(1000, 1010).forEach(empty.leafIds::add);
      }
      filling.pointCount += 1000;
      cluster.runFor(1);
    }
    assertThat(countOrders(cluster, DropUnusedBalls.class)).isZero();
  }

  @Test
  void doesNotCollectCellsWhoseQueriesRarelyNeedEachOther() {
    SimulatedCluster cluster = createQueried(6);
    SimulatedCluster.shareQueries(cluster.getCells(), 0.02f);
    setWriteRate(cluster, 500);
    cluster.runFor(200);
    assertThat(countOrders(cluster, RebuildSubtree.class)).isZero();
  }

  private static SimulatedCluster createQueried(int cellCount) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 6, cellCount);
    cluster.demandCores = 0.3;
    SimulatedCluster.shareQueries(cluster.getCells(), 0.8f);
    return cluster;
  }

  private static void setWriteRate(SimulatedCluster cluster, double writeRate) {
    cluster.getCells().forEach(cell -> cell.writeRate = writeRate);
  }

  private static long countOrders(SimulatedCluster cluster, Class<? extends Operation> type) {
    return cluster.events.stream()
        .filter(event -> type.isInstance(event.decision().operation()))
        .count();
  }
}
