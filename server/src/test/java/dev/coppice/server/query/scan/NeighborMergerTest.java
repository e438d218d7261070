package dev.coppice.server.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.search.NeighborCollector;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.server.runtime.PayloadBudget;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NeighborMergerTest {
  /** Few ids and distances, so that ties and repeated ids are common. */
  @Test
  void payloadsOfTheFarthestNeighborsGiveWay() {
    var payloads = new NeighborPayloads(new PayloadBudget(new NodeMemory(1 << 20)), 100);
    assertThat(payloads.tryReserve()).isTrue();
    var merger = new NeighborMerger(3, Double.POSITIVE_INFINITY, payloads);
    byte[] large = new byte[60];
    byte[] small = new byte[20];

    merger.addNeighbors(new long[] {7, 8, 9}, new double[] {7, 8, 9}, List.of(large, large, small));
    assertThat(merger.getPayloads()).containsExactly(large);

    merger.addNeighbors(new long[] {1, 2}, new double[] {1, 2}, List.of(small, small));
    assertThat(merger.getPayloads()).containsExactly(small, small, large);

    merger.addNeighbors(new long[] {0}, new double[] {0}, List.of(new byte[61]));
    assertThat(merger.getPayloads()).hasSize(2);
  }

  @Test
  void largeLimitsLeaveMemoryForSmallOnes() {
    var budget = new PayloadBudget(new NodeMemory(256 << 20));
    var largest = new NeighborPayloads(budget, Long.MAX_VALUE);
    assertThat(largest.getLimitBytes()).isEqualTo(8 << 20);
    assertThat(largest.tryReserve()).isTrue();
    assertThat(new NeighborPayloads(budget, 8 << 20).tryReserve()).isFalse();
    largest.release();
    largest.release();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(largest.tryReserve()).isTrue();
    assertThat(new NeighborPayloads(budget, 4 << 20).tryReserve()).isTrue();
    assertThat(new NeighborPayloads(budget, 1 << 20).tryReserve()).isFalse();
    assertThat(new NeighborPayloads(budget, 20 << 10).tryReserve()).isTrue();
  }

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
