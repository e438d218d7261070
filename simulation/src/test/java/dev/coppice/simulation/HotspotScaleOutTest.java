package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.MeteredCluster.Second;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotspotScaleOutTest {
  @Test
  void servesACellThatIsOfferedTenTimesItsCapacity() {
    var simulation =
        new HotspotSimulation(/* serverCount= */ 128, /* costFactor= */ 10, /* seed= */ 1);
    simulation.startHotQueries();

    List<Second> seconds = Stream.generate(simulation::runSecond).limit(15).toList();

    assertThat(seconds.getLast().cacheCount()).isGreaterThanOrEqualTo(24);
    assertThat(seconds.subList(12, 15)).allMatch(second -> second.failedQueryCount() == 0);
  }

  @Test
  void suddenHotspotFailsNoQuery() {
    var simulation =
        new HotspotSimulation(/* serverCount= */ 32, /* costFactor= */ 10, /* seed= */ 1);
    simulation.startHotQueries();

    int failedCount =
        Stream.generate(simulation::runSecond).limit(10).mapToInt(Second::failedQueryCount).sum();

    assertThat(failedCount).isZero();
  }

  /** Everything takes ten times as long as on the machines whose costs are modelled. */
  @ParameterizedTest
  @CsvSource({"1, 12", "2, 12", "3, 12", "1, 4", "2, 4", "3, 4"})
  void addsAllCachesAtOnceAndThenServesTheWholeDemand(long seed, int warmUpSeconds) {
    var simulation =
        new HotspotSimulation(/* serverCount= */ 32, /* costFactor= */ 10, seed, warmUpSeconds);
    Second before = simulation.runSecond();
    simulation.startHotQueries();
    List<Second> seconds = Stream.generate(simulation::runSecond).limit(14).toList();

    assertThat(before.cacheCount()).isZero();
    assertThat(seconds).allMatch(second -> second.failedQueryCount() == 0);
    assertThat(seconds.get(2).cacheCount()).isGreaterThanOrEqualTo(6);
    assertThat(seconds.getLast().cacheCount()).isLessThan(24);
    assertThat(seconds.subList(12, 14))
        .allMatch(second -> second.answerCount() > 5 * before.answerCount());
  }
}
