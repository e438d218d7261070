package dev.coppice.server.replica;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;

/** What a replica does while it leads. One instance lasts for one term. */
public interface LeaderRole {
  void handleRequest(Request request);

  /** Returns the reply to a probe for which the group has confirmed its quorum. */
  default Message createProbeReply(QuorumProbe probe) {
    return new OkReply();
  }

  /** Runs about twice a second. */
  default void tick() {}

  /** Ends the role. Proposals that are still open then fail. */
  void close();
}
