package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.Query;
import dev.coppice.simulation.MeteredCluster.Second;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More demand than a whole cluster can serve, from many clients. */
class OverloadTest {
  private static final int CLIENT_COUNT = 100;

  /** A small overload: 2.4% of the capacity. */
  private static final int EXCESS_QUERY_RATE = 400;

  /** A client waits for half of its timeout before it concludes that an overload lasts. */
  private static final int DETECTION_SECONDS = 7;

  private MeteredCluster cluster;
  private Duration timeout = Duration.ofSeconds(10);

  /** At 1, which is that of the points, about 2% of the queries need a second cell. */
  private double nearDeviation = 1;

  private double queryRate;
  private int farAnswerCount;

  @ParameterizedTest
  @CsvSource({"false, 9000, 1", "true, 3000, 2"})
  void keepsItsGoodputAndLatencyAndRecovers(boolean isFar, double capacity, long seed) {
    startCluster(CLIENT_COUNT, 2, seed);
    sendQueries(() -> search(isFar));
    cluster.repeat(1, () -> cluster.upsert(cluster.chooseCluster()));
    queryRate = 2 * capacity;
    Second doubled = runSeconds(DETECTION_SECONDS + 1).getLast();
    queryRate = 10 * capacity;
    List<Second> tenfold = runSeconds(3);
    queryRate = capacity / 3;
    List<Second> after = runSeconds(3).subList(2, 3);

    assertThat(doubled.failedQueryCount()).isPositive();
    assertThat(tenfold)
        .allSatisfy(
            second -> {
              assertThat(second.answerCount()).isGreaterThan(doubled.answerCount() * 9 / 10);
              // A far query has two rounds. Reading all clients once takes 36 ms at these costs.
              assertThat(second.p99Millis()).isLessThan(isFar ? 150 : 100);
              assertThat(second.failedWriteCount()).isZero();
            });
    assertThat(after).allMatch(second -> second.failedQueryCount() == 0);
    assertThat(after).allMatch(second -> second.p99Millis() <= 50);
  }

  @Test
  void answersWithin50MillisFromTheStartOfEachOverload() {
    assertThat(
            measureMaxP99Millis(
                /* isFar= */ false, /* costFactor= */ 2, /* capacity= */ 11_000, /* seed= */ 15))
        .isLessThanOrEqualTo(50);
  }

  /** Most seeds miss the bound, so the test ends at the first that does. */
  @Test
  void answersFarQueriesWithin50MillisFromTheStartOfEachOverload() {
    double maxP99Millis = 0;
    for (long seed = 6; seed <= 9 && maxP99Millis <= 50; seed++) {
      maxP99Millis =
          measureMaxP99Millis(/* isFar= */ true, /* costFactor= */ 1, /* capacity= */ 6000, seed);
    }

    KnownIssue.expectExcess(maxP99Millis, 50, /* knownLimit= */ 90);
  }

  /** One of 24 seeds misses the bound, by less than 1 ms. */
  @Test
  void answersWithin50MillisWithTheWorstKnownSeed() {
    double maxP99Millis =
        measureMaxP99Millis(
            /* isFar= */ false, /* costFactor= */ 2, /* capacity= */ 11_000, /* seed= */ 5);

    KnownIssue.expectExcess(maxP99Millis, 50, /* knownLimit= */ 51);
  }

  /** Runs three overloads, checks their goodput and recovery, and returns their highest p99. */
  private double measureMaxP99Millis(boolean isFar, int costFactor, double capacity, long seed) {
    timeout = Duration.ofMillis(500);
    startCluster(/* clientCount= */ 8, costFactor, seed);
    nearDeviation = 0.1;
    sendQueries(() -> search(isFar));
    cluster.repeat(10, () -> cluster.upsert(cluster.chooseCluster()));
    queryRate = capacity / 2;
    cluster.runPeriod(2);

    double peakGoodput = capacity;
    double maxP99Millis = 0;
    for (int factor : new int[] {2, 5, 10}) {
      queryRate = factor * capacity;
      Second overload = cluster.runPeriod(2);
      queryRate = capacity / 2;
      Second recovery = cluster.runSecond();
      Second after = cluster.runSecond();

      assertThat(overload.failedQueryCount()).isPositive();
      double goodput = overload.answerCount() / 2.0;
      assertThat(goodput).isGreaterThan(0.9 * peakGoodput);
      peakGoodput = Math.max(peakGoodput, goodput);
      assertThat(List.of(overload, recovery, after))
          .allMatch(period -> period.failedWriteCount() == 0);
      assertThat(after.failedQueryCount()).isZero();
      assertThat(after.p99Millis()).isLessThanOrEqualTo(50);
      maxP99Millis = Math.max(maxP99Millis, Math.max(overload.p99Millis(), recovery.p99Millis()));
    }
    return maxP99Millis;
  }

  /**
   * The overload lasts longer than a query may wait, but its backlog does not. The capacity depends
   * on the placement, so the rate follows the answers.
   */
  @Test
  void failsNoQueryInASmallOverload() {
    startCluster(/* clientCount= */ 8, /* costFactor= */ 2, /* seed= */ 8);
    nearDeviation = 0.1;
    sendQueries(() -> search(/* isFar= */ false));
    queryRate = 17_000;
    var periods = new ArrayList<Second>();
    double backlogCount = 0;
    for (int second = 1; second <= 6; second++) {
      periods.add(cluster.runSecond());
      long answerCount = periods.getLast().answerCount();
      backlogCount += queryRate - (double) answerCount;
      queryRate = (double) answerCount + EXCESS_QUERY_RATE * (second + 1) - backlogCount;
    }
    assertThat(periods.getLast().p99Millis()).as("a backlog has formed").isGreaterThan(500);
    assertThat(periods.stream().mapToLong(Second::answerCount).sum()).isGreaterThan(90_000);
    queryRate = 1000;
    periods.add(cluster.runPeriod(2));

    assertThat(periods)
        .allMatch(period -> period.failedQueryCount() == 0 && period.p99Millis() < 2500);
  }

  @ParameterizedTest
  @CsvSource({"100, false, 3", "100, false, 4", "4, true, 7"})
  void answersCheapQueriesBesideAFloodOfExpensiveOnes(
      int clientCount, boolean isClientShared, long seed) {
    startCluster(clientCount, 1, seed);
    cluster.repeat(1000.0 / clientCount, () -> search(/* isFar= */ false));
    cluster.repeat(
        18_000.0 / clientCount,
        () ->
            cluster.searchUnmeasured(
                Query.create(cluster.drawFarVector(), 20), isClientShared, () -> farAnswerCount++));

    List<Second> seconds = runSeconds(DETECTION_SECONDS + 2);

    assertThat(seconds).allMatch(second -> second.failedQueryCount() == 0);
    assertThat(seconds).allMatch(second -> second.p99Millis() <= 50);
    assertThat(farAnswerCount).isBetween(2000 * seconds.size(), 15_000 * seconds.size());
  }

  private void startCluster(int clientCount, int costFactor, long seed) {
    cluster = new MeteredCluster(6, clientCount, 12, /* isBalancerEnabled= */ false, seed);
    cluster.repeat(500.0 / clientCount, () -> search(/* isFar= */ false));
    runSeconds(3);
    cluster.setCostFactor(costFactor);
    cluster.reportTurns();
  }

  private void sendQueries(Runnable search) {
    double seconds = cluster.events.getRandom().nextExponential() / Math.max(1000, queryRate);
    cluster.events.schedule(
        (long) (seconds * 1e9),
        () -> {
          if (cluster.events.getRandom().nextDouble(1000) < queryRate) {
            search.run();
          }
          sendQueries(search);
        });
  }

  private void search(boolean isFar) {
    float[] vector =
        isFar
            ? cluster.drawFarVector()
            : cluster.drawNearVector(cluster.chooseCluster(), nearDeviation);
    cluster.search(Query.create(vector, 20).withTimeout(timeout));
  }

  private List<Second> runSeconds(int count) {
    return Stream.generate(cluster::runSecond).limit(count).toList();
  }
}
