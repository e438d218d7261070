package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.HotspotScenario.Period;
import org.junit.jupiter.api.Test;

/** A small {@link HotspotScenario}: the leaders of 256 ID shards send one cell 5,000 writes/s. */
class WriteRelayTest {
  private static final int NODE_COUNT = 40;
  private static final double QUERY_RATE = 1000;

  @Test
  void boundsTheMessagesOfAHotLeaderAndSurvivesFailedRelays() {
    var scenario =
        new HotspotScenario(
            NetworkCosts.TUNNEL,
            NODE_COUNT,
            QUERY_RATE,
            /* uniformShare= */ 1,
            /* isBalancerEnabled= */ true,
            /* seed= */ 1);
    assertThat(scenario.countShardLeaderNodes()).isGreaterThan(32);
    scenario.setHotspot(0, 1);
    scenario.runPeriod(1);

    Period steady = scenario.runPeriod(1);
    assertHealthy(steady);
    // Eight relays send 667 batches per second. The node also leads some ID shards.
    assertThat(steady.cellWriteRate()).isLessThan(700);

    scenario.findBusiestRelay().process.pause(SECONDS.toNanos(3));
    Period paused = scenario.runPeriod(1);
    scenario.findBusiestRelay().process.kill();
    Period killed = scenario.runPeriod(1);

    assertHealthy(paused);
    assertHealthy(killed);
    // A relay carries an eighth of the writes. The slowest few wait for its own groups' elections.
    double maxMillis = steady.writes().getPercentileMillis(95) + 150;
    assertThat(paused.writes().getPercentileMillis(95)).isLessThan(maxMillis);
    assertThat(killed.writes().getPercentileMillis(95)).isLessThan(maxMillis);
  }

  private static void assertHealthy(Period period) {
    assertThat(period.queries().failureCount).isZero();
    assertThat(period.writes().failureCount).isZero();
    assertThat(period.writes().getRequestCount()).isGreaterThan(5000);
  }
}
