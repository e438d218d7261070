package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.MeteredCluster.Second;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More demand than a whole cluster can serve, from many clients. */
class OverloadTest {
  private static final int CLIENT_COUNT = 100;

  /** A client waits for half of its timeout before it concludes that an overload lasts. */
  private static final int DETECTION_SECONDS = 7;

  private MeteredCluster cluster;
  private double queryRate;
  private int farAnswerCount;

  @ParameterizedTest
  @CsvSource({"false, 9000, 1", "true, 3000, 2"})
  void keepsItsGoodputAndLatencyAndRecovers(boolean isFar, double capacity, long seed) {
    startCluster(2, seed);
    sendQueries(isFar ? this::searchFar : this::searchNear);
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
              assertThat(second.p99Millis()).isLessThan(isFar ? 200 : 100);
              assertThat(second.failedWriteCount()).isZero();
            });
    assertThat(after)
        .allMatch(second -> second.failedQueryCount() == 0 && second.p99Millis() <= 50);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void answersCheapQueriesBesideAFloodOfExpensiveOnes(long seed) {
    startCluster(1, seed);
    cluster.repeat(10, this::searchNear);
    cluster.repeat(
        120, () -> cluster.searchUnmeasured(cluster.drawFarVector(), () -> farAnswerCount++));

    List<Second> seconds = runSeconds(DETECTION_SECONDS + 2);

    assertThat(seconds).allMatch(second -> second.failedQueryCount() == 0);
    assertThat(seconds).allMatch(second -> second.p99Millis() <= 50);
    assertThat(farAnswerCount).isBetween(2000 * seconds.size(), 10_000 * seconds.size());
  }

  private void startCluster(int costFactor, long seed) {
    cluster = new MeteredCluster(6, CLIENT_COUNT, 12, /* isBalancerEnabled= */ false, seed);
    cluster.repeat(5, this::searchNear);
    runSeconds(3);
    cluster.setCostFactor(costFactor);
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

  private void searchNear() {
    cluster.search(cluster.chooseCluster());
  }

  private void searchFar() {
    cluster.search(cluster.drawFarVector());
  }

  private List<Second> runSeconds(int count) {
    return Stream.generate(cluster::runSecond).limit(count).toList();
  }
}
