package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.simulation.InterruptedRepair.Crash;
import dev.coppice.simulation.InterruptedRepair.Outage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes the coordinator and each participant at every message of {@code recover}. */
final class RepairCrashTest {
  /** Adds the other outages and kinds of crash, which take several minutes. */
  private static final boolean IS_EXHAUSTIVE = Boolean.getBoolean("coppice.allRepairCrashes");

  private static final long SEED = Long.getLong("coppice.repairCrashSeed", 1);

  static Stream<Arguments> listCases() {
    return IS_EXHAUSTIVE
        ? Stream.of(Outage.values())
            .flatMap(outage -> Stream.of(Crash.values()).map(crash -> Arguments.of(outage, crash)))
        : Stream.of(
            Arguments.of(Outage.RESTORED_MAJORITY, Crash.POWER_LOSS_AND_RETURN),
            Arguments.of(Outage.LOST_CELL, Crash.POWER_LOSS));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void repeatedRepairKeepsEveryWriteInOneHistory(Outage outage, Crash crash) {
    var uninterrupted = new InterruptedRepair(SEED, outage);
    int nodeCount = uninterrupted.getPresentCount();
    List<String> steps = uninterrupted.listSteps();
    assertThat(steps)
        .contains("PrepareHistory", "SwitchHistory", "UpdateNode", outage.expectedStep);

    IntStream.range(0, steps.size() * nodeCount)
        .parallel()
        .forEach(
            index ->
                new InterruptedRepair(SEED, outage)
                    .checkCrash(crash, index / nodeCount, index % nodeCount));
  }
}
