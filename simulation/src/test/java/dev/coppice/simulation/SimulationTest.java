package dev.coppice.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void answersAreExactAndClusterRecovers(long seed) {
    Coverage coverage = runSimulation(seed);
    for (String name : List.of("client_searches_exact", "handoffs_finished", "checkpoints")) {
      assertTrue(coverage.counts().getOrDefault(name, 0L) > 0, name + " is 0");
    }
  }

  @Test
  void seedDeterminesRun() {
    assertEquals(runSimulation(2), runSimulation(2));
  }

  private static Coverage runSimulation(long seed) {
    return new Simulation(seed, _ -> {}).run();
  }
}
