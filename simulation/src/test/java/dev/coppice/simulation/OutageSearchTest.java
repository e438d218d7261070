package dev.coppice.simulation;

import org.junit.jupiter.api.Test;

final class OutageSearchTest {
  /** With this seed, the directory and three of four cells lose their majorities after splits. */
  @Test
  void searchOfHealthyCellsSucceedsInAnOutageAfterASplit() {
    Simulation.run(Scenario.DIRECTORY_OUTAGE, 9_201_975, /* hasPayloads= */ false, _ -> {});
  }
}
