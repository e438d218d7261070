package dev.coppice.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.WriteCaller;
import dev.coppice.protocol.message.PipelinePosition;
import java.util.OptionalLong;

/**
 * The sender of an HTTP write. An open connection does not show that it still waits, because a
 * proxy can keep one open. So it counts as waiting only until its write token was issued or,
 * without a token, until the request stalled or was read. If it may have closed the connection, the
 * idle time before the request counts as a stall too.
 *
 * @param tokenNanos the {@link System#nanoTime} at or after which the request's token was issued
 */
record HttpWriteCaller(Request request, OptionalLong tokenNanos) implements WriteCaller {
  /**
   * Requests without a token that are read this close together count as concurrent, unless the
   * earlier one's connection is closed. A timeout within it is one that preceded the arrival.
   */
  private static final long CONCURRENCY_WINDOW_NANOS = MILLISECONDS.toNanos(10);

  /** A closed connection looks like a half-closed one, whose sender needs a few attempts. */
  private static final long HALF_CLOSED_TIMEOUT_NANOS = SECONDS.toNanos(1);

  @Override
  public long getNanosSinceWaiting() {
    boolean isOpen =
        !request.isCancelled() && !request.isInputClosed() && !request.isCloseUndetectable();
    InputStalls.Times times = request.getStallTimes();
    long inputNanos = times.stallNanos().orElse(request.getReadNanos());
    long waitingNanos =
        tokenNanos.orElse(
            isOpen ? inputNanos + CONCURRENCY_WINDOW_NANOS : times.idleNanos().orElse(inputNanos));
    return Math.max(0, System.nanoTime() - waitingNanos);
  }

  @Override
  public boolean mayHaveBeenDelayed() {
    return tokenNanos.isEmpty();
  }

  /**
   * A write with a token has none. A proxy may have held it, and have sent another caller's later
   * write on the same connection first.
   */
  @Override
  public PipelinePosition getPipelinePosition() {
    return tokenNanos.isEmpty() ? request.getPipelinePosition() : PipelinePosition.NONE;
  }

  /** The sender expects a response within one timeout. */
  @Override
  public boolean allowsDivision() {
    return false;
  }

  @Override
  public boolean isAbandoned() {
    return request.isCancelled()
        || (request.isInputClosed()
            && System.nanoTime() - request.getReadNanos() > HALF_CLOSED_TIMEOUT_NANOS);
  }
}
