package dev.coppice.protocol.runtime;

import dev.coppice.protocol.message.Message;

/**
 * The unit of transmission.
 *
 * @param requestId pairs a reply with its request; 0 for a one-way message
 * @param clusterId the sender's cluster, or 0 if it has none yet
 * @param load in a reply the sender's load, as defined by {@code PeerState}; in a request {@link
 *     #REQUEST_LOAD}
 * @param historyIdOrMillis the id of the sender's {@code ClusterHistory}, which is 0 or negative.
 *     See {@link #hasWallClockTime} for positive values.
 */
public record Envelope(
    long requestId,
    boolean isReply,
    long clusterId,
    int load,
    long historyIdOrMillis,
    Message message) {
  /** Not 0, which identifies the releases before 0.6.0. */
  public static final int REQUEST_LOAD = 3;

  public Envelope(long requestId, boolean isReply, long clusterId, int load, Message message) {
    this(requestId, isReply, clusterId, load, 0, message);
  }

  public long getHistoryId() {
    return Math.min(historyIdOrMillis, 0);
  }

  /** Release 0.6.0 sends one in every envelope, and 0.7.0 in its replies below feature level 4. */
  public boolean hasWallClockTime() {
    return historyIdOrMillis > 0;
  }
}
