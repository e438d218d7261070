package dev.coppice.protocol.runtime;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Message delivery between processes. A message may be lost, delayed or reordered, but is never
 * duplicated or altered. The listener is never called from within {@link Connection#send}.
 */
public interface Transport {
  /** An outbound connection without traffic for this long may close, without a disconnect event. */
  Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** The request id of the ping of {@link Listener#onRequestProgress}. */
  long PROGRESS_REQUEST_ID = -2;

  /** Receives events on the owner thread. */
  interface Listener {
    void onEnvelope(Connection connection, Envelope envelope);

    /** Reports, several times per second, that an incomplete reply is arriving. */
    default void onReplyProgress(Connection connection) {}

    /** The same for a request. The answer to {@code ping} tells its sender of the progress. */
    default void onRequestProgress(Connection connection, Envelope ping) {}

    /**
     * Reports that {@code connection} failed to open or was closed.
     *
     * @param rejection the reason, if the peer refused the credentials or the protocol version
     */
    void onDisconnect(Connection connection, @Nullable ErrorReply rejection);
  }

  void setListener(Listener listener);

  /** Returns how long the requests of clients wait before they are read. */
  default long getInputDelayNanos() {
    return 0;
  }

  /** Stops or resumes reading the requests of clients. */
  default void setInputSuspended(boolean isSuspended) {}

  /** Returns the duration of the owner thread's previous turn, for which input may have waited. */
  default long getLastTurnNanos() {
    return 0;
  }

  /**
   * Returns the outbound connection to {@code address} ({@code host:port}): the same object on each
   * call. It opens on the first send, and again on a send after a disconnect.
   */
  Connection getConnection(String address);
}
