package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.MeteredCluster.Second;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three nodes with four query loops each, on which messages and scans take CPU time. */
class MultiCoreTest {
  private static final int CORE_COUNT = 4;

  /**
   * The rates are 1.5 to 2 times the capacity of nodes with one core. One client has one connection
   * per node, which one loop reads.
   */
  @ParameterizedTest
  @CsvSource({"1, 40000", "40, 20000"})
  void servesCheapQueriesOnAllLoops(int clientCount, int queryRate) {
    MeteredCluster cluster = startCluster(clientCount, 1);
    long scanCount = cluster.getCount(Counter.SCANS);
    long loopScanCount = cluster.getCount(Counter.QUERY_LOOP_SCANS);

    Second second = runLoad(cluster, (double) queryRate / clientCount, 2);

    assertThat(second.answerCount()).isGreaterThan(queryRate * 95L / 100);
    assertThat(second.p99Millis()).isLessThan(25);
    assertThat(second.failedWriteCount()).isZero();
    assertThat(cluster.getCount(Counter.QUERY_LOOP_SCANS) - loopScanCount)
        .isGreaterThan((cluster.getCount(Counter.SCANS) - scanCount) * 9 / 10);
  }

  /** At these costs the scan and the socket calls of a query take a core about 5 ms. */
  @Test
  void schedulesCostlyScansOnTheOwnerAndShedsTheExcess() {
    MeteredCluster cluster = startCluster(10, 16);
    long loopScanCount = cluster.getCount(Counter.QUERY_LOOP_SCANS);

    Second second = runLoad(cluster, 1500, 7);

    assertThat(second.failedQueryCount()).isPositive();
    assertThat(second.answerCount()).isGreaterThan(3 * (CORE_COUNT - 1) * 200);
    assertThat(second.p99Millis()).isLessThan(200);
    assertThat(second.failedWriteCount()).isZero();
    assertThat(cluster.getCount(Counter.QUERY_LOOP_SCANS)).isEqualTo(loopScanCount);
  }

  private static MeteredCluster startCluster(int clientCount, int costFactor) {
    var cluster =
        new MeteredCluster(3, CORE_COUNT, clientCount, 4, /* isBalancerEnabled= */ false, 1);
    cluster.repeat(300.0 / clientCount, () -> cluster.search(cluster.chooseCluster()));
    cluster.runSecond();
    cluster.setCostFactor(costFactor);
    cluster.repeat(20.0 / clientCount, () -> cluster.upsert(cluster.chooseCluster()));
    cluster.runSecond();
    return cluster;
  }

  private static Second runLoad(MeteredCluster cluster, double ratePerClient, int secondCount) {
    cluster.repeat(ratePerClient, () -> cluster.search(cluster.chooseCluster()));
    for (int second = 1; second < secondCount; second++) {
      cluster.runSecond();
    }
    return cluster.runSecond();
  }
}
