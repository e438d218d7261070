package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the nodes and Java clients before 0.7.0, whose reads and writes depend on clocks. Their
 * handshake equals that of later releases, but their requests have a wall-clock time, or {@code
 * load} 0.
 */
final class ReleaseFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseFilter.class);
  private static final long WARNING_INTERVAL_NANOS = MINUTES.toNanos(1);

  private static final ErrorReply REFUSAL =
      new ErrorReply(
          ErrorCode.INVALID_ARGUMENT,
          "the node refuses clients and nodes before release 0.7.0. Upgrade the client; for nodes, "
              + FeatureLevel.UPGRADE_ADVICE);

  private final Scheduler scheduler;
  private long nextWarningNanos;

  ReleaseFilter(Scheduler scheduler) {
    this.scheduler = scheduler;
    nextWarningNanos = scheduler.nanoTime();
  }

  /** Returns false if it has refused {@code request}. A ping has no effect, and passes. */
  boolean acceptRequest(Connection connection, Envelope request) {
    if ((request.load() != 0 && !request.hasWallClockTime())
        || request.message() instanceof PingRequest) {
      return true;
    }
    // For a one-way message this has request id 0, which makes the sender log it and disconnect.
    connection.send(new Envelope(request.requestId(), true, 0, 0, REFUSAL));
    if (scheduler.nanoTime() >= nextWarningNanos) {
      nextWarningNanos = scheduler.nanoTime() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("Refusing {}, which runs a release before 0.7.0", connection);
    }
    return false;
  }

  /**
   * Returns whether {@code reply} answers a client's request from below {@link
   * FeatureLevel#MIN_SUPPORTED}, and so counts as lost. A map passes, as it shows the release.
   */
  static boolean isRefusedReply(Envelope reply) {
    return reply.hasWallClockTime()
        && reply.message() instanceof ClientMessage
        && !(reply.message() instanceof MapMessage);
  }
}
