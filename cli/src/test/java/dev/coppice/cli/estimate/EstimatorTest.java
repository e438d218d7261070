package dev.coppice.cli.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.coppice.geometry.Distance;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EstimatorTest {
  private static final int SAMPLE_SIZE = Estimator.MIN_POINT_COUNT;
  private static final int K = 20;

  private final Random random = new Random(1);

  @Test
  void radiusMatchesThatInTwentyTimesAsManyPoints() {
    List<float[]> points = createPoints(20 * SAMPLE_SIZE, 6);
    List<float[]> queries = createPoints(40, 6);
    var sample = new Sample(points.subList(0, SAMPLE_SIZE), queries, K, 130_000);

    double predictedSum = 0;
    double actualSum = 0;
    for (float[] query : queries) {
      predictedSum += QueryBall.predict(sample, query, points.size()).radius().expected();
      actualSum +=
          Math.sqrt(
              points.stream()
                  .mapToDouble(point -> Distance.computeSquaredDistance(query, point))
                  .sorted()
                  .toArray()[K - 1]);
    }

    assertThat(predictedSum).isCloseTo(actualSum, withinPercentage(10));
  }

  @Test
  void dataWithoutStructureNeedsAlmostAllVectorsAndCells() {
    Estimate flat = estimate(createPoints(SAMPLE_SIZE, 2), createPoints(50, 2));
    Estimate unstructured = estimate(createPoints(SAMPLE_SIZE, 32), createPoints(50, 32));

    assertThat(flat.vectorsPerQuery().expected()).isLessThan(1000);
    assertThat(flat.cellsPerQuery().expected()).isLessThan(1.2);
    assertThat(unstructured.vectorsPerQuery().expected()).isGreaterThan(900_000);
    assertThat(unstructured.cellsPerQuery().expected()).isGreaterThan(8);
    assertThat(unstructured.cores().low()).isGreaterThan(flat.cores().high());
  }

  @Test
  void identicalVectorsGiveAFiniteEstimate() {
    List<float[]> points = Collections.nCopies(SAMPLE_SIZE, new float[] {1, 2});

    Estimate estimate = estimate(points, points.subList(0, 5));

    assertThat(estimate.cellsPerQuery().expected()).isEqualTo(1);
    assertThat(estimate.cores().high()).isFinite();
  }

  private static Estimate estimate(List<float[]> points, List<float[]> queries) {
    return Estimator.createEstimate(new Sample(points, queries, K, 130_000), 1_000_000, 100_000);
  }

  private List<float[]> createPoints(int count, int dimension) {
    return Stream.generate(
            () -> {
              var point = new float[dimension];
              for (int index = 0; index < dimension; index++) {
                point[index] = (float) random.nextGaussian();
              }
              return point;
            })
        .limit(count)
        .toList();
  }
}
