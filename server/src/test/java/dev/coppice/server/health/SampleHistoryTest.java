package dev.coppice.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.status.ClusterStatus.Sample;
import org.junit.jupiter.api.Test;

class SampleHistoryTest {
  @Test
  void keepsAPeakAndTheFailuresBetweenTwoEntries() {
    var history = new SampleHistory();
    for (int timeMillis = 0; timeMillis <= 2000; timeMillis += 400) {
      boolean isPeak = timeMillis == 800;
      history.addSample(
          new Sample(timeMillis, 10, 0, 0, isPeak ? 5 : 0, 1, isPeak ? 510 : 3, 0, 0));
    }

    assertThat(history.toList())
        .containsExactly(
            new Sample(0, 10, 0, 0, 0, 1, 3, 0, 0), new Sample(2000, 10, 0, 0, 1, 1, 510, 0, 0));
  }
}
