package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.NeighborCollector;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NeighborMergerTest {
  /** Few ids and distances, so that ties and repeated ids are common. */
  @Test
  void matchesOneCollectorOfAllNeighbors() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      int k = random.nextInt(1, 6);
      var merger = new NeighborMerger(k, Double.POSITIVE_INFINITY);
      var expected = new NeighborCollector(k);
      for (int scanCount = random.nextInt(4); scanCount > 0; scanCount--) {
        var scan = new NeighborCollector(k);
        for (int rowCount = random.nextInt(8); rowCount > 0; rowCount--) {
          long id = random.nextLong(-6, 6);
          double squaredDistance = random.nextInt(5);
          scan.offer(id, squaredDistance);
          expected.offer(id, squaredDistance);
        }
        merger.addNeighbors(scan.getIds(), scan.getSquaredDistances());
      }
      assertThat(merger.getIds()).isEqualTo(expected.getIds());
      assertThat(merger.getSquaredDistances()).isEqualTo(expected.getSquaredDistances());
      assertThat(merger.getSquaredRadius()).isEqualTo(expected.getSquaredRadius());
      assertThat(merger.contains(0)).isEqualTo(expected.contains(0));
    }
  }
}
