package dev.coppice.protocol.net;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.runtime.Backoff;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one address, across reconnects.
 *
 * <p>No new session starts while a disconnect is still to be reported. So a report concerns exactly
 * the envelopes sent before it, and a caller that resends on each report cannot spin.
 */
final class OutboundConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundConnection.class);
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();

  private final NettyTransport transport;
  private final EventLoop loop;
  private final String address;
  private @Nullable OutboundSession session;
  private @Nullable ErrorReply lastRejection;
  private boolean isReportPending;

  /** Each failed attempt moves on to the next IP address of a host name. */
  private int failedAttemptCount;

  private final Backoff backoff = new Backoff(MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
  private long nextAttemptNanos;

  /** The last session has ended other than by being idle. */
  private boolean isRedial;

  /** From {@link DialBudget#reserveTurn}, if the last attempt has failed. */
  private long turnNanos = Long.MIN_VALUE;

  OutboundConnection(NettyTransport transport, String address) {
    this.transport = transport;
    this.address = address;
    loop = transport.getLoop();
  }

  @Override
  public void send(Envelope envelope) {
    if (session != null) {
      session.send(envelope);
    } else if (isReportPending
        || transport.isClosed()
        || loop.nanoTime() < nextAttemptNanos
        || !DialBudget.PROCESS.isTurnDue(turnNanos)) {
      scheduleReport();
    } else {
      var newSession = new OutboundSession(transport, this);
      session = newSession;
      newSession.start(address, failedAttemptCount, isRedial);
      newSession.send(envelope);
    }
  }

  @Override
  public long getUnsentBytes() {
    return session == null ? 0 : session.getUnsentBytes();
  }

  @Override
  public void probeListener(Consumer<Boolean> onDone) {
    ListenerProbe.start(address, loop, onDone);
  }

  @Override
  public Role getRole() {
    return Role.NODE;
  }

  /** Forgets an idle session, so that its end is not reported as a disconnect. */
  void detachSession() {
    session = null;
  }

  void onSessionOpen() {
    if (backoff.getFailureCount() > 0) {
      DialBudget.PROCESS.recordSuccessfulRedial();
    }
    backoff.reset();
    isRedial = false;
  }

  void onSessionEnd(boolean wasOpen, @Nullable ErrorReply rejection) {
    if (session == null) {
      return;
    }
    session = null;
    if (rejection != null && !rejection.equals(lastRejection)) {
      // A client also gets this as an error; a node retries and has only its log.
      LOGGER.info("{}", rejection.message());
    }
    lastRejection = rejection;
    isRedial = true;
    if (!wasOpen && !transport.isClosed()) {
      failedAttemptCount++;
      nextAttemptNanos = loop.nanoTime() + backoff.recordFailure(loop.getRandom());
      turnNanos = DialBudget.PROCESS.reserveTurn();
    }
    scheduleReport();
  }

  private void scheduleReport() {
    if (!isReportPending) {
      isReportPending = true;
      loop.schedule(
          0,
          () -> {
            isReportPending = false;
            transport.reportDisconnect(this, lastRejection);
          });
    }
  }

  @Override
  public String toString() {
    return address;
  }
}
