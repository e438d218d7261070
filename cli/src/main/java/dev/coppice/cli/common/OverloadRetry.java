package dev.coppice.cli.common;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an export while a node has no cursor for it. Thread-safe. */
public final class OverloadRetry {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Exceeds the 60 s for which a node keeps the cursors of a killed export. */
  private static final Duration TIMEOUT = Duration.ofSeconds(75);

  private static final Logger LOGGER = LoggerFactory.getLogger(OverloadRetry.class);

  public interface Attempt<T> {
    T run() throws IOException;
  }

  private final AtomicBoolean isLogged = new AtomicBoolean();
  private final Duration timeout;

  public OverloadRetry() {
    this(TIMEOUT);
  }

  OverloadRetry(Duration timeout) {
    this.timeout = timeout;
  }

  /** Repeats {@code attempt} until the timeout after its first {@code OVERLOADED} error. */
  public <T> T runAttempts(Attempt<T> attempt) throws IOException {
    return runAttempts(attempt, () -> 0);
  }

  /** Also restarts the timeout whenever an attempt fails with a new maximum of {@code progress}. */
  public <T> T runAttempts(Attempt<T> attempt, IntSupplier progress) throws IOException {
    Long deadlineNanos = null;
    int maxProgress = 0;
    while (true) {
      try {
        return attempt.run();
      } catch (CoppiceException e) {
        if (deadlineNanos == null || progress.getAsInt() > maxProgress) {
          maxProgress = progress.getAsInt();
          deadlineNanos = System.nanoTime() + timeout.toNanos();
        }
        if (e.getCode() != ErrorCode.OVERLOADED || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        if (!isLogged.getAndSet(true)) {
          LOGGER.warn("The export waits up to {} s: {}", timeout.toSeconds(), e.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
