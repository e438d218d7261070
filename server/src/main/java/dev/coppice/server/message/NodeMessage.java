package dev.coppice.server.message;

import dev.coppice.protocol.message.Message;

/** The messages that only nodes may send. */
public sealed interface NodeMessage extends Message
    permits NodeMessage.RelayRequest,
        MembershipMessage,
        ReplicationMessage,
        SnapshotMessage,
        CacheMessage,
        ScanMessage,
        CellWriteMessage,
        TokenMessage,
        HandoffMessage,
        RepairMessage,
        CatalogMessage,
        FillMessage,
        LeaderRequest {
  @Override
  default boolean allowsFragments() {
    return true;
  }

  /** Asks the receiver to pass {@code request} to a node that the sender cannot reach. */
  record RelayRequest(long nodeId, LeaderRequest request) implements NodeMessage {}
}
