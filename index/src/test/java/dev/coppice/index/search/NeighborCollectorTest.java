package dev.coppice.index.search;

import dev.coppice.index.Row;
import dev.coppice.index.StoreFixtures;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NeighborCollectorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 20, 200})
  void matchesSortingWithRepeatedIdsTiesAndLimits(int k) {
    var random = new SplittableRandom(k);
    var collector = new NeighborCollector(k);
    List<Row> offered = new ArrayList<>();
    double squaredRadius = Double.POSITIVE_INFINITY;
    for (int step = 0; step < 2000; step++) {
      int distance = random.nextInt(30);
      if (random.nextInt(500) == 0) {
        collector.limitRadius(distance * distance);
        squaredRadius = Math.min(squaredRadius, distance * distance);
      } else {
        offered.add(new Row(random.nextLong(-50, 50), 0, new float[] {(float) distance}));
        collector.offer(offered.getLast().id(), distance * distance);
      }

      // Reading the entries sorts them, so most offers must meet the heap of earlier ones.
      if (random.nextInt(8) == 0) {
        StoreFixtures.assertMatchesLinearScan(
            collector.toNeighbors(), offered, new ScanQuery(new float[1], k, squaredRadius));
      }
    }
  }
}
