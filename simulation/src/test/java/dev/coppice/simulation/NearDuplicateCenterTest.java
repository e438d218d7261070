package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.clustering.KMeans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A purge does not erase centers, so none may reveal a vector. */
final class NearDuplicateCenterTest {
  @Test
  void nearlyDuplicatedVectorIsNoCenter() {
    var random = new SplittableRandom(1);
    float[] vector = {10.1f, 20.2f};
    var points = new ArrayList<>(Collections.nCopies(270, vector));
    points.addAll(Collections.nCopies(30, new float[] {Math.nextUp(vector[0]), vector[1]}));
    for (int row = 0; row < 1500; row++) {
      points.add(new float[] {random.nextFloat(), random.nextFloat()});
    }

    double minDistance =
        KMeans.findCenters(points, 2, random).stream()
            .mapToDouble(center -> Math.sqrt(Distance.computeSquaredDistance(center, vector)))
            .min()
            .orElseThrow();

    KnownIssue.expectFailure(
        "distance to the nearest center",
        () -> assertThat(minDistance).as("distance to the nearest center").isGreaterThan(1e-4));
  }
}
