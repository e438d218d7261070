package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.KMeans;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A purge does not erase centers, so none may be a copy of a vector. */
final class TreeCenterTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<float[]> points =
      Stream.generate(() -> new float[] {random.nextFloat(), random.nextFloat()})
          .limit(200)
          .toList();

  @Test
  void ballCenterIsNoSampledVector() {
    List<Probe> probes = points.stream().map(point -> new Probe(point, 0, 0)).toList();

    var ball = (Division.Balls) ClusterCutter.fitBall(probes, 0.5, random);

    assertThat(points).doesNotContain(ball.centers());
  }

  @Test
  void isolatedVectorIsNoCenter() {
    float[] outlier = {1e6f, 2e6f};
    var sample = new ArrayList<>(points);
    sample.add(outlier);

    List<float[]> centers = KMeans.findCenters(sample, 3, random);

    assertThat(centers).doesNotContain(outlier);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "2, 8", "7, 2", "60, 2", "60, 32", "600, 8"})
  void duplicatedVectorIsNoCenter(int distinctCount, int dimension) {
    for (int uniqueCount : new int[] {0, 1, 2000}) {
      List<float[]> distinct = createVectors(distinctCount, dimension);
      var sample = new ArrayList<>(createVectors(uniqueCount, dimension));
      IntStream.range(0, 4200).forEach(index -> sample.add(distinct.get(index % distinctCount)));
      float[] rows = Vectors.concatenate(sample);
      var cell =
          new CellSample(
              dimension,
              List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, 1)),
              new long[] {TreeNode.ROOT_ID},
              sample.size(),
              rows,
              List.of());

      var nodes = new ArrayList<>(BulkPlanner.planRepartition(cell, 1, 1, 500, random).nodes());
      Optional<SplitPlan> split = SplitPlanner.planSizeSplit(cell, 1, 1, 4000, random);
      split.ifPresent(plan -> nodes.addAll(plan.refinements()));

      assertThat(split.isPresent() || distinctCount == 1).isTrue();
      for (TreeNode node : nodes) {
        float[] centers = node.isLeaf() ? new float[0] : node.division().centers();
        for (int offset = 0; offset < centers.length; offset += dimension) {
          float[] center = Arrays.copyOfRange(centers, offset, offset + dimension);
          assertThat(sample.stream().anyMatch(vector -> Arrays.equals(vector, center))).isFalse();
        }
      }
    }
  }

  private List<float[]> createVectors(int count, int dimension) {
    var vectors = new ArrayList<float[]>();
    for (int row = 0; row < count; row++) {
      vectors.add(new float[dimension]);
      for (int axis = 0; axis < dimension; axis++) {
        vectors.getLast()[axis] = random.nextFloat();
      }
    }
    return vectors;
  }
}
