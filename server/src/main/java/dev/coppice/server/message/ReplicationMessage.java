package dev.coppice.server.message;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.state.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Raft traffic, notices about voters, and the creation of groups. */
public sealed interface ReplicationMessage extends NodeMessage {
  /**
   * Tells a node that its Raft messages for another have reached {@code successor}.
   *
   * @param socketId as in {@link RaftBatch}
   */
  record ReplacementNotice(NodeRecord successor, @Added long socketId)
      implements ReplicationMessage {}

  /** Tells a group that {@code node} is a member that recovers, and finds no leader. */
  record RecoveryNotice(long groupId, NodeRecord node) implements ReplicationMessage {}

  /** Tells a voter of the sender's groups, at each tick, which writes its disk cannot take. */
  @Added
  record DiskStallNotice(long nodeId, WriteRestriction restriction) implements ReplicationMessage {}

  /** Tells a voter of the sender's groups that the sender is stopping in an orderly way. */
  @Added
  record StopNotice(long nodeId) implements ReplicationMessage {}

  /**
   * Asks whether the recipient reaches {@code nodeId}.
   *
   * @param unreachingNodeId the sender, if it does not reach that node; otherwise 0
   */
  @Added
  record LinkInquiry(long nodeId, long unreachingNodeId) implements ReplicationMessage {}

  /** The reply to a {@link LinkInquiry}. */
  @Added
  record LinkReply(boolean isUp) implements ReplicationMessage {}

  /** Asks whether the recipient counts in its groups, and is not about to stop. */
  @Added
  record AvailabilityInquiry() implements ReplicationMessage {}

  /** The reply to an {@link AvailabilityInquiry}. */
  @Added
  record AvailabilityReply(long nodeId, boolean isAvailable) implements ReplicationMessage {}

  /** Asks for the last commits that these cells have reported to the recipient. */
  @Added
  record WitnessInquiry(long[] labels) implements ReplicationMessage {}

  /** The reply to a {@link WitnessInquiry}. It omits the cells that have reported none. */
  @Added
  record WitnessReply(List<WitnessedCommit> commits) implements ReplicationMessage {}

  /** An entry that the cell has committed. */
  record WitnessedCommit(long label, LogPosition position) {}

  /** One Raft message between two members. */
  record RaftPacket(long groupId, long fromMemberId, long toMemberId, RaftMessage message) {}

  /**
   * The Raft messages of one turn, for all groups.
   *
   * @param socketId identifies the sender's listening socket; 0 if it is unknown
   * @param stamp null in the ping by which a node asks for a {@link ReplacementNotice}
   */
  record RaftBatch(
      List<RaftPacket> packets, @Added long socketId, @Added @Nullable BatchStamp stamp)
      implements ReplicationMessage {
    public RaftBatch(List<RaftPacket> packets, long socketId) {
      this(packets, socketId, null);
    }
  }

  /**
   * The number of a batch among those of the sender's run.
   *
   * @param recipientSequence the highest that the sender has received from {@code recipientRunId}
   */
  record BatchStamp(long runId, long sequence, long recipientRunId, long recipientSequence) {}

  /** A request that succeeds with a {@link FounderReply}. */
  sealed interface FounderRequest extends ReplicationMessage {}

  /** Asks the receiver to pass {@code request} to a node that the sender cannot reach. */
  @Added
  record RelayedFounderRequest(long nodeId, FounderRequest request) implements ReplicationMessage {}

  /** Asks a voter of a group that does not exist yet to send each voter a {@link GroupInquiry}. */
  @Added
  record PrepareGroup(Placement placement) implements FounderRequest {}

  /** Succeeds if the node has no trace of the group whose first placement has {@code version}. */
  @Added
  record GroupInquiry(long groupId, long version) implements FounderRequest {}

  /** The reply to a {@link PrepareGroup} or {@link GroupInquiry} that succeeds. */
  @Added
  record FounderReply(long nodeId) implements ReplicationMessage {}

  /** Creates the first replica of a new cell. */
  record CreateGroup(Placement placement) implements ReplicationMessage {}
}
