package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PurgerTest {
  private static final long START_TIME_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(ints = {2, 6, 12, 24})
  void restartedNodePurgesWithin48HoursOfUptime(int periodHours) {
    assertEveryNodePurges(60 * periodHours - 5, 60 * periodHours);
  }

  /** The time of the last purge is not stored; see journal/periodic-purge-gaps.md. */
  @ParameterizedTest
  @CsvSource({"30, 31", "480, 1440"})
  void nodeWithShortRunsOrLongDowntimesPurges(int uptimeMinutes, int periodMinutes) {
    assertThatThrownBy(
            () -> assertEveryNodePurges(uptimeMinutes, periodMinutes),
            "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  private static void assertEveryNodePurges(int uptimeMinutes, int periodMinutes) {
    assertThat(
            LongStream.rangeClosed(1, 1000)
                .filter(nodeId -> !hasPurge(nodeId, uptimeMinutes, periodMinutes))
                .count())
        .as("nodes without a purge")
        .isZero();
  }

  private static boolean hasPurge(long nodeId, int uptimeMinutes, int periodMinutes) {
    return LongStream.range(0, HOURS.toMinutes(48) / uptimeMinutes)
        .map(runIndex -> START_TIME_MILLIS + MINUTES.toMillis(runIndex * periodMinutes))
        .map(startTimeMillis -> Purger.computeFirstDelayNanos(nodeId, startTimeMillis))
        .anyMatch(delayNanos -> delayNanos < MINUTES.toNanos(uptimeMinutes));
  }
}
