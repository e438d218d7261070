package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClockLeadTest {
  private SenderClock clock = new SenderClock(0, 0);
  private SenderLag lag = SenderLag.ABSENT;
  private long nowMillis;

  @ParameterizedTest
  @ValueSource(longs = {-30_000, -500, 0, 500, 30_000})
  void senderWithAConstantLeadRevealsEveryPause(long leadMillis) {
    clock = new SenderClock(leadMillis, 0);
    for (long pausedMillis = 0; pausedMillis < 2000; pausedMillis += 500) {
      assertThat(sendRequests(leadMillis + pausedMillis, 4000)).isFalse();
      assertThat(sendRequests(leadMillis + pausedMillis + 500, 10)).isTrue();
      assertThat(sendRequests(leadMillis + pausedMillis + 500, 1000)).isTrue();
    }
  }

  @Test
  void detectsASecondPauseAfterASlew() {
    for (long leadMillis = 1500; leadMillis > 0; leadMillis -= 4) {
      sendRequests(leadMillis, 100);
    }
    assertThat(sendRequests(1000, 10)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500, 1500, 3000, 60_000})
  void futureSendTimeHidesNoPause(long idleMillis) {
    sendRequests(60_000, 10);
    nowMillis += idleMillis;
    assertThat(sendRequests(1000, 10)).isTrue();
  }

  @Test
  void newHttpSenderThatLagsRevealsAPause() {
    clock = new SenderClock(-30_000, 0, SenderLag.UNKNOWN);

    assertThat(sendRequests(-30_000, 1000)).isTrue();
    assertThat(sendRequests(-30_000, 500)).isFalse();
    assertThat(sendRequests(-29_000, 10)).isTrue();
  }

  @Test
  void newHttpSenderRevealsAPauseThatEqualsItsLag() {
    long pauseMillis = 30_000;
    long lagMillis = 30_000;
    clock = new SenderClock(pauseMillis - lagMillis, 0, SenderLag.UNKNOWN);

    assertThat(sendRequests(pauseMillis - lagMillis, 10)).isTrue();
    assertThat(sendRequests(pauseMillis - lagMillis, 1000)).isTrue();
    assertThat(sendRequests(pauseMillis - lagMillis, 200)).isFalse();
  }

  @Test
  void httpSenderWhoseClockWasJustSetBackRevealsAPause() {
    lag = SenderLag.UNKNOWN;
    long pauseMillis = 1000;
    sendRequests(0, 4000);
    sendRequests(-30_000, 1000);

    assertThat(sendRequests(-30_000 + pauseMillis, 10)).isTrue();
  }

  @Test
  void queuedRequestsKeepTheirLeases() {
    sendRequests(0, 3000);
    for (long delayMillis = 100; delayMillis < 900; delayMillis += 20) {
      assertThat(sendRequests(-delayMillis, 200)).isFalse();
    }
    assertThat(sendRequests(0, 10)).isFalse();
  }

  @Test
  void replyRevealsAGainButNotADelay() {
    var replies = new ReplyClock();
    replies.recordReply(-30_900, 901, 1);
    replies.recordReply(-30_000, 1, 2);
    assertThat(replies.hasGainedSince(0)).isFalse();
    replies.recordReply(-29_800, 1, 3);
    replies.recordReply(-29_800, 1, 4);
    assertThat(replies.hasGainedSince(3)).isTrue();
    assertThat(replies.hasGainedSince(4)).isFalse();
  }

  /** Sends a request every 10 ms, and returns whether the last one is suspect. */
  private boolean sendRequests(long leadMillis, long durationMillis) {
    boolean isSuspect = false;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
      isSuspect = clock.recordLead(leadMillis, MILLISECONDS.toNanos(nowMillis), lag);
    }
    return isSuspect;
  }
}
