package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.coppice.simulation.HotspotScenario.Period;
import org.junit.jupiter.api.Test;

/** One cell gets 2,000 queries/s and 5,000 writes/s. The leader's figures include all its work. */
class HotLeaderLoadTest {
  private final HotspotScenario scenario =
      new HotspotScenario(
          NetworkCosts.TUNNEL,
          /* nodeCount= */ 36,
          /* queryRate= */ 5000,
          /* uniformShare= */ 0,
          /* isBalancerEnabled= */ false,
          /* seed= */ 1);

  @Test
  void bytesAndCpuTimeOfTheLeaderDoNotDependOnTheCacheCount() {
    Period few = measureWithCaches(4);
    Period many = measureWithCaches(20);

    assertThat(many.leaderMegabytesPerSecond())
        .isCloseTo(few.leaderMegabytesPerSecond(), withinPercentage(20));
    assertThat(many.leaderCores()).isCloseTo(few.leaderCores(), withinPercentage(20));
  }

  private Period measureWithCaches(int count) {
    scenario.setHotspot(0, 0);
    scenario.setCacheCount(count);
    scenario.runPeriod(2);
    scenario.setHotspot(0, 1);
    scenario.runPeriod(1);
    Period period = scenario.runPeriod(1);
    assertThat(period.readyCacheCount()).isEqualTo(count);
    assertThat(period.queries().failureCount + period.writes().failureCount).isZero();
    return period;
  }
}
