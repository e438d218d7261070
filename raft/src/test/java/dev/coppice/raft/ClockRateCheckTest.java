package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockRateCheckTest {
  private final ClockRateCheck check = new ClockRateCheck();

  @ParameterizedTest
  @CsvSource({"50, false", "105, false", "108, true", "300, true"})
  void detectsOnlyALocalClockThatIsTooFast(int localRatePercent, boolean isExpected) {
    for (long step = 0; step < 200; step++) {
      recordReading(1, 100 * step, localRatePercent * step);
    }

    assertThat(check.isTooSlow()).isEqualTo(isExpected);
  }

  @Test
  void delayedMessageHasNoLastingEffect() {
    recordReading(1, 0, 0);
    recordReading(1, 100, 5000);
    recordReading(1, 5000, 5001);

    assertThat(check.isTooSlow()).isFalse();
  }

  @Test
  void clockOfANewRunIsNotCompared() {
    recordReading(1, 9000, 0);
    recordReading(2, 0, 1000);

    assertThat(check.isTooSlow()).isFalse();
  }

  private void recordReading(long bootId, long sentMillis, long receivedMillis) {
    check.recordReading(bootId, sentMillis * MILLISECOND, receivedMillis * MILLISECOND);
  }
}
