package dev.coppice.simulation;

import org.junit.jupiter.api.Test;

final class OutageSearchTest {
  /** The seed of journal/healthy-search-fails-after-split.md. */
  @Test
  void searchOfHealthyCellsSucceedsInAnOutageAfterASplit() {
    Simulation.run(Scenario.DIRECTORY_OUTAGE, 9_201_975, /* hasPayloads= */ false, _ -> {});
  }
}
