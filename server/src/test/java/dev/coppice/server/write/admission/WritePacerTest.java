package dev.coppice.server.write.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WritePacerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private double scanNanos;
  private double processCpuRatio = 2;
  private final WritePacer pacer =
      new WritePacer(
          scheduler,
          () -> (long) scanNanos,
          () -> (long) (2 * scanNanos),
          () -> (long) (processCpuRatio * scanNanos),
          1);

  @ParameterizedTest
  @CsvSource({
    "0.5, 7, 10000, true",
    "0.01, 7, 10000, false",
    "0.5, 100, 10000, false",
    "0.5, 7, 50, false"
  })
  void delaysOnlyFrequentWritesWithLongTimeoutsBesideScans(
      double scanCores, int intervalMillis, int timeoutMillis, boolean isWaitExpected) {
    sendWrites(scanCores, intervalMillis, timeoutMillis);
    assertThat(sendWrites(scanCores, intervalMillis, timeoutMillis)).containsOnly(isWaitExpected);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 2, 11, 0", "0.3, 1, 23, 3", "0.1, 6, 23, 3"})
  void usesTheLongTickAndTheSyncTickOnlyOnABusyNode(
      double scanCores,
      double processCpuPerScanCpu,
      long writeDelayMillis,
      long commitDelayMillis) {
    processCpuRatio = processCpuPerScanCpu;
    sendWrites(scanCores, 7, 10_000);
    scheduler.advanceMillis(25 - scheduler.currentTimeMillis() % 24);
    List<Long> delays = new ArrayList<>();
    pacer.scheduleCommit(recordDelay(delays));
    pacer.scheduleWrites(recordDelay(delays));

    scheduler.advanceMillis(24);

    assertThat(delays).containsExactly(commitDelayMillis, writeDelayMillis);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 1, 23", "0.3, 1, 35", "0.1, 3, 11", "0.3, 3, 23"})
  void usesALongerTickDuringABurstButNotDuringAFlood(
      double scanCores, int writesPerMillisecond, long expectedDelayMillis) {
    runLoad(scanCores, writesPerMillisecond, () -> pacer.shouldWaitForTick(10_000));
    List<Long> delays = new ArrayList<>();
    pacer.scheduleWrites(recordDelay(delays));

    scheduler.advanceMillis(WritePacer.BURST_PERIOD_MILLIS);

    assertThat(delays).containsExactly(expectedDelayMillis);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 1, 1", "0.01, 1, 0", "0.1, 0, 0"})
  void delaysCellCallsOnlyDuringABurstBesideScans(
      double scanCores, int callsPerMillisecond, long expectedDelayMillis) {
    runLoad(scanCores, callsPerMillisecond, () -> pacer.scheduleCellCall(() -> {}));
    List<Long> delays = new ArrayList<>();
    pacer.scheduleCellCall(recordDelay(delays));

    scheduler.advanceMillis(10);

    assertThat(delays).containsExactly(expectedDelayMillis);
  }

  @Test
  void commitsOnTheSyncTickOnlyBesideScans() {
    sendWrites(0.5, 7, 10_000);
    scheduler.advanceMillis(7 - scheduler.currentTimeMillis() % 4);
    List<Long> delays = new ArrayList<>();
    pacer.scheduleCommit(recordDelay(delays));
    scheduler.advanceMillis(60_000);
    pacer.scheduleCommit(recordDelay(delays));
    scheduler.advanceMillis(0);
    assertThat(delays).containsExactly(1L, 0L);
  }

  /** Runs for several sampling intervals, until 1 ms after an instant that all ticks share. */
  private void runLoad(double scanCores, int requestsPerMillisecond, Runnable sendRequest) {
    for (int millis = 0; millis < 300 || scheduler.currentTimeMillis() % 72 != 1; millis++) {
      for (int index = 0; index < requestsPerMillisecond; index++) {
        sendRequest.run();
      }
      pacer.scheduleCommit(() -> {});
      scheduler.advanceMillis(1);
      scanNanos += scanCores * 1e6;
    }
  }

  /** Returns for each of 100 writes whether it waits for the tick. */
  private List<Boolean> sendWrites(double scanCores, int intervalMillis, int timeoutMillis) {
    List<Boolean> decisions = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      decisions.add(pacer.shouldWaitForTick(timeoutMillis));
      scheduler.advanceMillis(intervalMillis);
      scanNanos += scanCores * intervalMillis * 1e6;
    }
    return decisions;
  }

  private Runnable recordDelay(List<Long> delays) {
    long startMillis = scheduler.currentTimeMillis();
    return () -> delays.add(scheduler.currentTimeMillis() - startMillis);
  }
}
