package dev.coppice.server.write.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteThrottleTest {
  private final ManualScheduler scheduler = new ManualScheduler();

  /** The rows that a node with a capacity of {@code rowsPerMillisecond} has yet to process. */
  private double backlogRowCount;

  private final WriteThrottle throttle =
      new WriteThrottle(scheduler, 2000, () -> backlogRowCount > 1000);

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void floodConvergesToTheCapacity(int rowsPerMillisecond) {
    runFlood(10_000, rowsPerMillisecond);
    assertThat(runFlood(20_000, rowsPerMillisecond) / 20_000.0 / rowsPerMillisecond)
        .isBetween(0.8, 1.1);
    assertThat(backlogRowCount).isLessThan(500.0 * rowsPerMillisecond);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void minimumRatePassesThroughAnyCongestion(int rowsPerMillisecond) {
    runFlood(5000, rowsPerMillisecond);
    assertThat(runFlood(10_000, rowsPerMillisecond)).isBetween(19_900L, 20_100L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 60_000})
  void floodAfterAPauseStartsAtTheMinimumRate(int pauseMillis) {
    runFlood(5000, 100);
    scheduler.advanceMillis(pauseMillis);
    backlogRowCount = 5000;
    assertThat(runFlood(100, 100)).isLessThan(300);
  }

  /** Offers batches of 10 rows without limit, and returns how many rows were admitted. */
  private long runFlood(int durationMillis, int rowsPerMillisecond) {
    long rowCount = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      while (throttle.tryAcquire(10)) {
        rowCount += 10;
        backlogRowCount += 10;
      }
      backlogRowCount = Math.max(0, backlogRowCount - rowsPerMillisecond);
      scheduler.advanceMillis(1);
    }
    return rowCount;
  }
}
