package dev.coppice.server.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(200);

  private long nowNanos = SECONDS.toNanos(100);
  private final FailureDetector detector = new FailureDetector(nowNanos);

  @Test
  void detectsNodeThatStopsReporting() {
    detector.recordReport(1);
    detector.recordReport(2);
    advanceSeconds(2);
    detector.recordReport(2);
    assertThat(detector.hasTimedOut(1)).isFalse();
    advanceSeconds(2);
    assertThat(detector.hasTimedOut(1)).isTrue();
    assertThat(detector.hasTimedOut(2)).isFalse();
  }

  @Test
  void ignoresStallOfTheLeader() {
    detector.recordReport(1);
    nowNanos += SECONDS.toNanos(30);
    advanceSeconds(1);
    assertThat(detector.hasTimedOut(1)).isFalse();
    advanceSeconds(3);
    assertThat(detector.hasTimedOut(1)).isTrue();
  }

  @Test
  void waitsWhileFirstReportsKeepArriving() {
    for (long nodeId = 1; nodeId <= 10; nodeId++) {
      advanceSeconds(1);
      detector.recordReport(nodeId);
      assertThat(detector.hasTimedOut(99)).isFalse();
    }
    advanceSeconds(4);
    assertThat(detector.hasTimedOut(99)).isTrue();
    detector.recordReport(11);
    assertThat(detector.hasTimedOut(99)).isTrue();
  }

  private void advanceSeconds(int seconds) {
    for (long elapsed = 0; elapsed < SECONDS.toNanos(seconds); elapsed += STEP_NANOS) {
      nowNanos += STEP_NANOS;
      detector.advanceClock(nowNanos);
    }
  }
}
