package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({"5, 6", "30, 31", "480, 1440"})
  void nodeWithShortRunsOrLongDowntimesPurges(int uptimeMinutes, int periodMinutes) {
    assertEveryNodePurges(uptimeMinutes, periodMinutes);
  }

  @Test
  void restartRightAfterAPurgeAddsNone() {
    assertThat(Purger.findOverdueDelayNanos(1, START_TIME_MILLIS + 1000, START_TIME_MILLIS))
        .isEmpty();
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
        .map(
            startTimeMillis ->
                Math.min(
                    Purger.computeFirstDelayNanos(nodeId, startTimeMillis),
                    Purger.findOverdueDelayNanos(nodeId, startTimeMillis, START_TIME_MILLIS)
                        .orElse(Long.MAX_VALUE)))
        .anyMatch(delayNanos -> delayNanos < MINUTES.toNanos(uptimeMinutes));
  }
}
