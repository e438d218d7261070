package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pacer of a node that leads 16 of 64 shards. */
final class WritePacerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private double scanCores;
  private final WritePacer pacer =
      new WritePacer(scheduler, 64, () -> (long) (scanCores * scheduler.nanoTime()));

  @ParameterizedTest
  @CsvSource({"0.01, 1", "0.5, 100"})
  void startsWritesAtOnceWithFewScansOrFewWrites(double cores, int intervalMillis) {
    scanCores = cores;
    assertThat(measureDelays(intervalMillis, 1, 10_000)).containsOnly(0L);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 7, 24", "0.5, 7, 48", "0.5, 1, 12"})
  void choosesThePeriodFromScansAndWrites(double cores, int intervalMillis, long periodMillis) {
    scanCores = cores;
    assertThat(measureDelays(intervalMillis, 1, 10_000).last()).isEqualTo(periodMillis);
  }

  @Test
  void neverDelaysLargeRequestsOrShortTimeouts() {
    scanCores = 0.5;
    assertThat(measureDelays(7, 100, 10_000)).containsOnly(0L);
    assertThat(measureDelays(7, 1, 50)).containsOnly(0L);
  }

  @ParameterizedTest
  @CsvSource({"7, 3", "1, 1"})
  void commitsOnTheSyncTickOnlyWhileWritesArePaced(int intervalMillis, long expectedDelayMillis) {
    scanCores = 0.5;
    measureDelays(intervalMillis, 1, 10_000);
    scheduler.advanceMillis(5 - scheduler.currentTimeMillis() % 4);
    List<Long> delays = new ArrayList<>();
    pacer.scheduleCommit(recordDelay(delays));
    scheduler.advanceMillis(60_000);
    pacer.scheduleCommit(recordDelay(delays));
    scheduler.advanceMillis(0);
    assertThat(delays).containsExactly(expectedDelayMillis, 0L);
  }

  private NavigableSet<Long> measureDelays(int intervalMillis, int rowCount, int timeoutMillis) {
    List<Long> delays = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      var request =
          new WriteRequest(
              index % 16, "client", index, index, new long[rowCount], new float[0], timeoutMillis);
      delays.add(pacer.shouldWaitForTick(request) ? pacer.getPeriodMillis() : 0);
      scheduler.advanceMillis(intervalMillis);
    }
    scheduler.advanceMillis(48);
    assertThat(delays).hasSize(2000);
    return new TreeSet<>(delays);
  }

  private Runnable recordDelay(List<Long> delays) {
    long startMillis = scheduler.currentTimeMillis();
    return () -> delays.add(scheduler.currentTimeMillis() - startMillis);
  }
}
