package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.model.PlannerOptions;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When the planner orders checks for unused balls. */
final class UnusedBallPolicyTest {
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

  private static long countOrders(SimulatedCluster cluster, Class<? extends Operation> type) {
    return cluster.events.stream()
        .filter(event -> type.isInstance(event.decision().operation()))
        .count();
  }
}
