package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BulkPlanSizeTest {
  private static final int DIMENSION = 64;
  private static final int CLUSTER_COUNT = 400;
  private static final int CLUSTER_SIZE = 8;
  private static final int MAX_CENTER_BYTES = 100 * DIMENSION * Float.BYTES;

  @Test
  void planOfManySmallClustersStaysWithinTwiceItsCenterLimit() {
    assertThat(countCenterBytes(createPlan(Integer.MAX_VALUE))).isGreaterThan(3 * MAX_CENTER_BYTES);
    BulkPlan plan = createPlan(MAX_CENTER_BYTES);
    assertThat(countCenterBytes(plan)).isLessThan(2 * MAX_CENTER_BYTES);
    assertThat(plan.leafGroups()).hasSizeBetween(4, 8);
  }

  private static BulkPlan createPlan(int maxCenterBytes) {
    var random = new SplittableRandom(1);
    var sample = new float[CLUSTER_COUNT * CLUSTER_SIZE * DIMENSION];
    for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
      for (int column = 0; column < DIMENSION; column++) {
        float center = random.nextFloat();
        for (int row = cluster * CLUSTER_SIZE; row < (cluster + 1) * CLUSTER_SIZE; row++) {
          sample[row * DIMENSION + column] = center + 0.02f * random.nextFloat();
        }
      }
    }
    return BulkPlanner.createPlan(
        DIMENSION,
        sample,
        CLUSTER_COUNT * CLUSTER_SIZE,
        700,
        1000,
        maxCenterBytes,
        BulkPlanner.NO_CELLS,
        random);
  }

  private static int countCenterBytes(BulkPlan plan) {
    return plan.nodes().stream()
        .map(TreeNode::division)
        .filter(Objects::nonNull)
        .map(Division::centers)
        .mapToInt(centers -> centers.length * Float.BYTES)
        .sum();
  }
}
