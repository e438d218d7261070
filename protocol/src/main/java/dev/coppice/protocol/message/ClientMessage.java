package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/** The requests that a client may send to any node, and their replies. */
public sealed interface ClientMessage extends Message
    permits ClientMessage.OkReply,
        ClientMessage.ErrorReply,
        ClientMessage.RedirectReply,
        ClientMessage.PingRequest,
        ClientMessage.PingReply,
        ClientMessage.Fragment,
        MapMessage,
        SearchMessage,
        WriteMessage,
        LookupMessage,
        CollectionMessage,
        ImportMessage,
        AdminMessage {
  /** The reply to a request that succeeded and has no result. */
  record OkReply() implements ClientMessage {}

  /** The reply to a request that failed and had no effect. */
  record ErrorReply(ErrorCode code, String message) implements ClientMessage {
    public CoppiceException toException() {
      return new CoppiceException(this);
    }
  }

  /**
   * The reply of a node that cannot serve the group; the request had no effect.
   *
   * @param leaderNodeId the leader as far as the node knows, or 0
   */
  record RedirectReply(long leaderNodeId, @Nullable Placement placement) implements ClientMessage {}

  /** Asks for an {@link PingReply}, to tell a slow node from a stopped one. */
  record PingRequest() implements ClientMessage {}

  /**
   * The cluster of the node, or 0 if it has not joined one.
   *
   * @param soleVoterVersion that of the directory's placement if the node is its only voter, or 0
   * @param avoidedShare the share of its reads that callers should send to other nodes: 1 if it is
   *     slow, and falling to 0 after its start
   * @param isDelayed the node's timers, or its pings to all its peers, are late
   */
  record PingReply(
      long clusterId,
      @Added long soleVoterVersion,
      @Added float avoidedShare,
      @Added boolean isDelayed)
      implements ClientMessage {}

  /** A part of an encoded envelope that exceeds a frame. Only a node's transport sends it. */
  record Fragment(@Added int totalBytes, @Added int offset, @Added byte[] bytes)
      implements ClientMessage {}
}
