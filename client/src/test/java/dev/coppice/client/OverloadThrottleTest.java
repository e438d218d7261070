package dev.coppice.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadThrottleTest {
  private static final long LABEL = 7;
  private static final int OFFERED_RATE = 1000;

  private final OverloadThrottle throttle = new OverloadThrottle(new SplittableRandom(1));
  private long nowNanos = SECONDS.toNanos(100);

  @Test
  void admitsEveryQueryWithoutRefusals() {
    throttle.recordRefusal(LABEL + 1, nowNanos);

    assertThat(IntStream.range(0, 10_000)).allMatch(_ -> throttle.tryAdmit(LABEL, nowNanos));
  }

  @Test
  void limitsQueriesToTwiceTheCapacityAndReportsTheOthers() {
    IntStream.range(0, 4).forEach(_ -> sendForOneSecond(100));
    throttle.takeWithheldCount(LABEL, nowNanos);

    int sentCount = sendForOneSecond(100);

    assertThat(sentCount).isBetween(130, 260);
    assertThat(throttle.takeWithheldCount(LABEL, nowNanos)).isEqualTo(OFFERED_RATE - sentCount);
  }

  @Test
  void admitsEveryQueryAfterTheCapacityHasGrown() {
    IntStream.range(0, 4).forEach(_ -> sendForOneSecond(10));
    IntStream.range(0, 2).forEach(_ -> sendForOneSecond(OFFERED_RATE));

    assertThat(sendForOneSecond(OFFERED_RATE)).isEqualTo(OFFERED_RATE);
  }

  /** Returns the number of queries that reach a cell that answers {@code capacity} per second. */
  private int sendForOneSecond(int capacity) {
    int sentCount = 0;
    int tokenCount = 0;
    for (int index = 0; index < OFFERED_RATE; index++) {
      nowNanos += SECONDS.toNanos(1) / OFFERED_RATE;
      tokenCount = Math.min(3, tokenCount + (index % (OFFERED_RATE / capacity) == 0 ? 1 : 0));
      if (throttle.tryAdmit(LABEL, nowNanos)) {
        sentCount++;
        if (tokenCount > 0) {
          tokenCount--;
          throttle.recordAnswer(LABEL, nowNanos);
        } else {
          throttle.recordRefusal(LABEL, nowNanos);
        }
      }
    }
    return sentCount;
  }
}
