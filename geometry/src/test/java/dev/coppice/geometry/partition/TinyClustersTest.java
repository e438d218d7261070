package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.routing.RoutingTree;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sample resolves thousands of clusters that are hardly larger than a query's result. */
final class TinyClustersTest {
  private static final int DIMENSION = 16;
  private static final int CLUSTER_COUNT = 2400;
  private static final int CLUSTER_SIZE = 8;
  private static final int QUERY_COUNT = 500;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void clustersInGroupsGetABallPerGroup() {
    float[] sample = createSample(/* groupCount= */ 60);

    RoutingTree tree = planTree(sample);

    assertThat(tree.getNodeCount()).isLessThan(CLUSTER_COUNT / 4);
    assertThat(computeMeanCellCount(tree, sample, 0.05)).isLessThan(1.1);
  }

  @Test
  void separateClustersKeepTheirBallsIfQueriesWouldVisitMoreCells() {
    float[] sample = createSample(/* groupCount= */ CLUSTER_COUNT, /* clusterWidth= */ 0.15f);

    RoutingTree tree = planTree(sample);

    assertThat(tree.getNodeCount()).isGreaterThan(2000);
  }

  private float[] createSample(int groupCount) {
    return createSample(groupCount, 0.005f);
  }

  private float[] createSample(int groupCount, float clusterWidth) {
    float[][] groupCenters = new float[groupCount][];
    Arrays.setAll(groupCenters, _ -> addNoise(new float[DIMENSION], 1));
    var sample = new float[CLUSTER_COUNT * CLUSTER_SIZE * DIMENSION];
    for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
      float[] center = addNoise(groupCenters[cluster % groupCount], 0.1f);
      for (int row = cluster * CLUSTER_SIZE; row < (cluster + 1) * CLUSTER_SIZE; row++) {
        System.arraycopy(addNoise(center, clusterWidth), 0, sample, row * DIMENSION, DIMENSION);
      }
    }
    return sample;
  }

  private float[] addNoise(float[] center, float width) {
    float[] vector = center.clone();
    for (int index = 0; index < DIMENSION; index++) {
      vector[index] += width * random.nextFloat();
    }
    return vector;
  }

  private RoutingTree planTree(float[] sample) {
    long pointCount = 3L * CLUSTER_COUNT * CLUSTER_SIZE;
    return BulkPlanner.createPlan(DIMENSION, sample, pointCount, 7000, 10_000, random)
        .createTree(DIMENSION);
  }

  private static double computeMeanCellCount(RoutingTree tree, float[] sample, double radius) {
    return IntStream.range(0, QUERY_COUNT)
        .map(query -> query * CLUSTER_SIZE * DIMENSION)
        .map(
            offset ->
                tree.countCells(
                    Arrays.copyOfRange(sample, offset, offset + DIMENSION), radius * radius))
        .average()
        .orElseThrow();
  }
}
