package dev.coppice.protocol.rpc;

import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.ClientMessage.StatusReply;
import dev.coppice.protocol.status.ClusterStatus;

/** Converts between a status and its reply, on any thread. */
public final class StatusReplies {
  private static final RecordCodec<ClusterStatus> CODEC = RecordCodec.of(ClusterStatus.class);

  private StatusReplies() {}

  public static StatusReply encode(ClusterStatus status) {
    return new StatusReply(CODEC.encode(status));
  }

  public static ClusterStatus decode(StatusReply reply) {
    return CODEC.decode(reply.encodedStatus());
  }
}
