package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupTrafficTest {
  private static final int OFFERED_RATE = 1000;

  private final GroupTraffic traffic = new GroupTraffic();
  private long nowNanos = SECONDS.toNanos(100);

  @Test
  void limitsReadsToTwiceTheCapacityAndReportsTheOthers() {
    IntStream.range(0, 4).forEach(_ -> sendForOneSecond(100));
    traffic.takeWithheldCount();

    int sentCount = sendForOneSecond(100);

    assertThat(sentCount).isBetween(130, 260);
    assertThat(traffic.takeWithheldCount()).isEqualTo(OFFERED_RATE - sentCount);
    assertThat(traffic.getReadRate()).isBetween(0.95 * OFFERED_RATE, 1.05 * OFFERED_RATE);
  }

  @Test
  void admitsEveryReadAfterTheCapacityHasGrown() {
    IntStream.range(0, 4).forEach(_ -> sendForOneSecond(10));
    IntStream.range(0, 2).forEach(_ -> sendForOneSecond(OFFERED_RATE));

    assertThat(sendForOneSecond(OFFERED_RATE)).isEqualTo(OFFERED_RATE);
  }

  @Test
  void probesAGroupWithoutAnswersAboutOncePerSecond() {
    assertThat(IntStream.range(0, 10).map(_ -> sendForOneSecond(0)).sum()).isBetween(8, 14);
  }

  @Test
  void staysSilentWhileReadsAreWithheld() {
    traffic.recordSilence(nowNanos);
    sendForOneSecond(0);
    assertThat(traffic.isSilent(nowNanos)).isTrue();

    assertThat(traffic.isSilent(nowNanos + MILLISECONDS.toNanos(600))).isFalse();
  }

  /** Returns the number of reads that reach a group that answers {@code capacity} per second. */
  private int sendForOneSecond(int capacity) {
    int sentCount = 0;
    double tokenCount = 0;
    for (int index = 0; index < OFFERED_RATE; index++) {
      nowNanos += SECONDS.toNanos(1) / OFFERED_RATE;
      tokenCount = Math.min(3, tokenCount + (double) capacity / OFFERED_RATE);
      traffic.recordRead(nowNanos);
      if (!traffic.tryAcquireToken(nowNanos)) {
        traffic.recordWithheldRead();
        continue;
      }
      sentCount++;
      traffic.recordAttempt();
      if (tokenCount >= 1) {
        tokenCount--;
        traffic.recordAnswer();
      }
    }
    return sentCount;
  }
}
