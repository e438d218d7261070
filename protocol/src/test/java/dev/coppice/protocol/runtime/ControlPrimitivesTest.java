package dev.coppice.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ControlPrimitivesTest {
  @Test
  void backoffDoublesUpToItsLimitUntilReset() {
    var backoff = new Backoff(10, 50);
    assertThat(LongStream.generate(backoff::recordFailure).limit(2000).toArray())
        .startsWith(10, 20, 40, 50)
        .endsWith(50);
    assertThat(backoff.recordFailure(new SplittableRandom(1))).isBetween(25L, 50L);
    backoff.reset();
    assertThat(backoff.recordFailure()).isEqualTo(10);
  }

  @Test
  void tokenBucketRefillsUpToItsCapacityAndRepaysANegativeBalance() {
    var bucket = new TokenBucket(2);
    bucket.refill(10, 5_000_000_000L);
    assertThat(bucket.getTokenCount()).isEqualTo(2);
    bucket.acquireTokens(3);
    bucket.refill(10, 5_100_000_000L);
    assertThat(bucket.tryAcquireToken()).isFalse();
    bucket.addTokens(1);
    assertThat(bucket.tryAcquireToken()).isTrue();
  }

  @Test
  void movingAverageWeightsSamplesAndLimitsOutliers() {
    var average = new MovingAverage(100, 30);
    average.addSample(200, 10);
    assertThat(average.getMean()).isEqualTo(125);
    average.addLimitedSample(1e12, 30);
    assertThat(average.getMean()).isEqualTo((125 + 8 * 125) / 2.0);
  }
}
