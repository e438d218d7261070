package dev.coppice.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OverloadRetryTest {
  /** The timeout is below the retry delay, so an attempt without progress is the last. */
  @Test
  void onlyProgressRestartsTheTimeout() {
    var retry = new OverloadRetry(Duration.ofMillis(900));
    var attemptCount = new AtomicInteger();
    OverloadRetry.Attempt<Void> attempt =
        () -> {
          attemptCount.incrementAndGet();
          throw new CoppiceException(ErrorCode.OVERLOADED, "no cursor is free");
        };

    assertThatThrownBy(() -> retry.runAttempts(attempt, () -> Math.min(attemptCount.get(), 3)))
        .isInstanceOf(CoppiceException.class);
    assertThat(attemptCount).hasValueGreaterThan(3);
  }
}
