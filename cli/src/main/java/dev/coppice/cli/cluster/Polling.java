package dev.coppice.cli.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that have no notification. */
final class Polling {
  static final Duration INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}
