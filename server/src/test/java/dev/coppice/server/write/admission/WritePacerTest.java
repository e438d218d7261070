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
