package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.clustering.KMeans;
import dev.coppice.geometry.clustering.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A purge does not erase centers, so none should equal a vector that has no duplicate. */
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

    assertThatThrownBy(
            () -> assertThat(centers).doesNotContain(outlier), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }
}
