package dev.coppice.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftCounters.Event;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link RandomScenario}. {@code -Draft.firstSeed} and {@code -Draft.seedCount} vary it. */
final class RaftSimulationTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long DEFAULT_SEED_COUNT = 1000;
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", DEFAULT_SEED_COUNT);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsInvariantsUnderRandomFaults(boolean hasIntactIndexes) {
    Map<Event, Long> counts = new ConcurrentSkipListMap<>();
    var probedReadCount = new LongAdder();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runScenario(seed, hasIntactIndexes))
        .forEach(
            group -> {
              probedReadCount.add(group.probedReadCount);
              for (Event event : Event.values()) {
                counts.merge(event, group.getCount(event), Long::sum);
              }
            });
    if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
      assertThat(probedReadCount.sum()).isGreaterThan(20 * SEED_COUNT);
      // Scripted tests reach the excluded events.
      assertThat(
              EnumSet.complementOf(
                  EnumSet.of(Event.READ_QUEUE_OVERFLOWED, Event.ELECTION_WON_WITH_ERASED_VOTER)))
          .allSatisfy(event -> assertThat(counts.get(event)).as("%s", event).isPositive());
    }
  }

  @Test
  void repeatsTraceForEqualSeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(runScenario(seed, false).network.traceHash)
          .isEqualTo(runScenario(seed, false).network.traceHash);
    }
  }

  private static SimulatedGroup runScenario(long seed, boolean hasIntactIndexes) {
    RandomScenario scenario = new RandomScenario(seed, hasIntactIndexes);
    try {
      scenario.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "failed with -Draft.firstSeed=%d%n%s".formatted(seed, scenario.group.describeMembers()),
          e);
    }
    return scenario.group;
  }
}
