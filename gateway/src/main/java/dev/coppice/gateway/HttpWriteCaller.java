package dev.coppice.gateway;

import dev.coppice.client.WriteCaller;
import java.util.function.BooleanSupplier;

/**
 * The sender of an HTTP write. An open connection does not show that it still waits, because a
 * proxy can keep one open. So it counts as waiting only until its write token was issued.
 *
 * @param tokenNanos the {@link System#nanoTime} at or after which the request's token was issued
 */
record HttpWriteCaller(long tokenNanos, BooleanSupplier isDisconnected) implements WriteCaller {
  @Override
  public long getNanosSinceWaiting() {
    return Math.max(0, System.nanoTime() - tokenNanos);
  }

  /** The sender expects a response within one timeout. */
  @Override
  public boolean allowsDivision() {
    return false;
  }

  @Override
  public boolean isAbandoned() {
    return isDisconnected.getAsBoolean();
  }
}
