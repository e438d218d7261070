package dev.coppice.protocol.runtime;

import dev.coppice.protocol.message.Message;

/**
 * The unit of transmission.
 *
 * @param requestId pairs a reply with its request; 0 for a one-way message
 * @param clusterId the sender's cluster, or 0 if it has none yet
 * @param load in a reply the sender's load, as defined by {@code PeerState}; 0 in a request
 * @param sendMillis in a reply below feature level 4 the sender's wall-clock time, which only
 *     release 0.6.0 reads; otherwise 0
 */
public record Envelope(
    long requestId, boolean isReply, long clusterId, int load, long sendMillis, Message message) {
  public Envelope(long requestId, boolean isReply, long clusterId, int load, Message message) {
    this(requestId, isReply, clusterId, load, 0, message);
  }
}
