package dev.coppice.protocol.runtime;

import dev.coppice.protocol.message.Message;

/**
 * The unit of transmission.
 *
 * @param requestId pairs a reply with its request; 0 for a one-way message
 * @param clusterId the sender's cluster, or 0 if it has none yet
 * @param load in a reply the sender's load, as defined by {@code PeerState}; in a request {@link
 *     #TIMELY_CLOCK}, {@link #LAGGING_CLOCK} or {@link #SET_BACK_CLOCK}, or 0 from 0.5.0
 * @param sendMillis the sender's wall-clock time, or 0; see {@code PauseDetector}
 */
public record Envelope(
    long requestId, boolean isReply, long clusterId, int load, long sendMillis, Message message) {
  /** A reply has shown that the wall clock of the sender lags. 0.5.0 ignores it. */
  public static final int LAGGING_CLOCK = 1;

  /** The sender's wall clock was set back since its last answered call. 0.5.0 ignores it. */
  public static final int SET_BACK_CLOCK = 2;

  /** The sender checks its wall clock, and has neither of those to report. 0.5.0 ignores it. */
  public static final int TIMELY_CLOCK = 3;

  public Envelope(long requestId, boolean isReply, long clusterId, int load, Message message) {
    this(requestId, isReply, clusterId, load, 0, message);
  }

  /**
   * Returns the id of the sender's {@code ClusterHistory}, which replaces the time unless it is 0.
   */
  public long getHistoryId() {
    return Math.min(sendMillis, 0);
  }
}
