package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.HotspotSimulation.Second;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HotspotReliefTest {
  @Test
  void relievesACellThatIsOfferedTenTimesItsCapacity() {
    var simulation = new HotspotSimulation(/* costFactor= */ 10, /* seed= */ 1);
    simulation.startHotQueries();

    List<Second> seconds = Stream.generate(simulation::runSecond).limit(15).toList();

    assertThat(seconds.getLast().readReplicaCount()).isGreaterThanOrEqualTo(24);
    assertThat(seconds.subList(12, 15)).allMatch(second -> second.failedQueryCount() == 0);
  }
}
