package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.LeafSet;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.server.message.Departure;
import dev.coppice.server.query.scan.NeighborMerger;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LeafCoverageTest {
  private final LeafCoverage coverage =
      new LeafCoverage(
          new ScriptedCluster(2).map,
          CollectionSpec.DEFAULT_ID,
          new float[1],
          QueryRegion.create(CollectionSpec.createDefault(1, 1), new float[1], null));

  @BeforeEach
  void readBothCells() {
    for (long label = 1; label <= 2; label++) {
      CellRead read = coverage.startRead(label, 0);
      coverage.recordLeaves(read, new LeafSet(new long[] {label}));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followsATiedPointOnlyIfItsIdWouldWin(int scanCount) {
    var neighbors = new NeighborMerger(1, Double.POSITIVE_INFINITY);
    for (int scan = 0; scan < scanCount; scan++) {
      neighbors.addNeighbors(new long[] {5}, new double[] {1});
    }

    coverage.recordDeparture(new Departure(-1, 1, new float[] {-1}, new float[] {1}, 2));
    assertThat(coverage.findNeededCells(neighbors, 10)).isEmpty();

    coverage.recordDeparture(new Departure(4, 1, new float[] {-1}, new float[] {1}, 2));
    assertThat(coverage.findNeededCells(neighbors, 10).keySet().toLongArray()).containsExactly(2);
  }

  /** Comparing all pairs takes about a minute, and a linear pass a fraction of a second. */
  @Test
  void manyDeparturesTakeLinearTime() {
    int neighborCount = 10_000;
    var neighbors = new NeighborMerger(neighborCount + 1, Double.POSITIVE_INFINITY);
    neighbors.addNeighbors(LongStream.range(0, neighborCount).toArray(), new double[neighborCount]);
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();

    for (int id = 0; id < 100_000; id++) {
      coverage.recordDeparture(new Departure(id, 1, new float[] {0}, new float[] {1}, 2));
    }

    assertThat(coverage.findNeededCells(neighbors, 10).keySet().toLongArray()).containsExactly(2);
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(3));
  }
}
