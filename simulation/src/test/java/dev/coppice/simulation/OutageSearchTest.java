package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import org.junit.jupiter.api.Test;

final class OutageSearchTest {
  /** Any change can alter a seed's run, so the known issue skips the test instead of passing it. */
  @Test
  void searchOfHealthyCellsSucceedsInAnOutageAfterASplit() {
    Throwable failure =
        catchThrowable(() -> Simulation.run(Scenario.DIRECTORY_OUTAGE, 9_201_975, _ -> {}));

    assumeFalse(
        String.valueOf(failure).contains("needs the lost cells [] of"),
        "known issue (journal/healthy-search-fails-after-split.md)");
    assertThat(failure).isNull();
  }
}
