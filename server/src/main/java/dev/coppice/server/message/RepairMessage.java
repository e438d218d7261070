package dev.coppice.server.message;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;

/** The steps of {@code coppice recover}, which its coordinator sends to the other nodes. */
public sealed interface RepairMessage extends NodeMessage {
  /**
   * A call of a repair's coordinator.
   *
   * @param groupId 0 in a call to a node
   * @param recoveryVersion that of the coordinator's {@link Fact.Recovery}, or 0 while it plans
   */
  record RecoveryRequest(long groupId, long recoveryVersion, RecoveryCall call)
      implements RepairMessage, LeaderRequest {}

  /** The reply to a {@link RecoveryRequest}. */
  record RecoveryReply(RecoveryResult result) implements RepairMessage {}

  /** Tells a node that the sender has a pending history that may evict it. It has no reply. */
  @Added
  record OpenSwitchNotice(String senderAddress) implements RepairMessage {}
}
