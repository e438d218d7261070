package dev.coppice.protocol.runtime;

import dev.coppice.protocol.message.Message;

/**
 * The unit of transmission.
 *
 * @param requestId pairs a reply with its request; 0 for a one-way message
 * @param clusterId the cluster that a request is meant for, or 0 for any
 * @param load the sender's load, as defined by {@code PeerState}
 */
public record Envelope(
    long requestId, boolean isReply, long clusterId, int load, Message message) {}
