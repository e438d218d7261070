package dev.coppice.cli;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an export while a node has no cursor for it. Thread-safe. */
final class OverloadRetry {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Exceeds the 60 s for which a node keeps the cursors of a killed export. */
  private static final Duration TIMEOUT = Duration.ofSeconds(75);

  private static final Logger LOGGER = LoggerFactory.getLogger(OverloadRetry.class);

  interface Attempt<T> {
    T run() throws IOException;
  }

  private final AtomicBoolean isLogged = new AtomicBoolean();

  /** Repeats {@code attempt} until {@link #TIMEOUT} after its first {@code OVERLOADED} error. */
  <T> T runAttempts(Attempt<T> attempt) throws IOException {
    Long deadlineNanos = null;
    while (true) {
      try {
        return attempt.run();
      } catch (CoppiceException e) {
        if (deadlineNanos == null) {
          deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        }
        if (e.getCode() != ErrorCode.OVERLOADED || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        if (!isLogged.getAndSet(true)) {
          LOGGER.warn("The export waits up to {} s: {}", TIMEOUT.toSeconds(), e.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
