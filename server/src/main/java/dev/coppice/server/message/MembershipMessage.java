package dev.coppice.server.message;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.schema.Added;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joining a cluster, and the reports and orders between the nodes and the directory. */
public sealed interface MembershipMessage extends NodeMessage {
  /**
   * Asks a seed for its cluster.
   *
   * @param isProbe the sender needs only the identity, so the reply does not wait for the seed's
   *     eviction check
   * @param acceptsSummary unused
   */
  record JoinRequest(@Added boolean isProbe, @Added boolean acceptsSummary)
      implements MembershipMessage {
    public JoinRequest(boolean isProbe) {
      this(isProbe, true);
    }
  }

  /** A member's current record, and the seeds with which it was started. It has no reply. */
  record Announcement(NodeRecord node, List<String> seeds) implements MembershipMessage {}

  /**
   * The evicted nodes and the other nodes of the sender's map. It has no reply.
   *
   * @param recovery evicts the nodes that the sender has never known
   * @param senderAddress where a node of another history asks for the map
   */
  record EvictionNotice(
      long senderNodeId,
      long[] evictedNodeIds,
      long[] memberNodeIds,
      @Added Fact.@Nullable Recovery recovery,
      @Added String senderAddress)
      implements MembershipMessage {}

  /** The seed's identity, and its map unless it has no cluster yet. */
  record JoinReply(NodeRecord node, @Nullable MapDelta map) implements MembershipMessage {}

  /** Delivers a decision of the planner. It has no reply. */
  record OperationOrder(Operation operation) implements MembershipMessage, LeaderRequest {
    @Override
    public long groupId() {
      return operation.groupId();
    }
  }

  /**
   * A node's periodic report to the directory, whose reply is a map delta.
   *
   * @param isComplete whether {@code replicas} lists every replica, or only those that changed
   * @param facts what the node knows and the directory has not published
   * @param recoveryVersion that of the node's map
   * @param legacyFeatureLevel unused
   * @param enforcedFeatureLevel the committed level below which no release starts on the node's
   *     disk, or 0
   * @param heapBytes the node's maximum heap; 0 from release 0.7.0
   * @param isStopping the node holds a stop permit or is stopping, and joins no group
   */
  record NodeReport(
      NodeRecord node,
      NodeLoad load,
      NodeHealth health,
      List<ReplicaReport> replicas,
      boolean isComplete,
      long mapVersion,
      List<Fact> facts,
      @Added long recoveryVersion,
      @Added int legacyFeatureLevel,
      @Added int enforcedFeatureLevel,
      @Added long heapBytes,
      @Added boolean isStopping)
      implements MembershipMessage, LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }

  /**
   * The map delta that the reporting node lacks.
   *
   * @param delta null if it is large. The node then fetches it from any node that has it.
   * @param orders unused
   * @param departureCursor issued after the report arrived
   */
  record ReportReply(
      @Nullable MapDelta delta,
      boolean needsCompleteReport,
      List<Operation> orders,
      @Nullable ClusterHealth health,
      @Added @Nullable DepartureCursor departureCursor)
      implements MembershipMessage {}

  /** Asks the directory for a stop ticket, which voids the node's earlier one. */
  @Added
  record IssueTicket(long nodeId) implements MembershipMessage, LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }

  /** Succeeds if the directory has issued the ticket last, and no other run has redeemed it. */
  @Added
  record RedeemTicket(long nodeId, long ticketId, long runId)
      implements MembershipMessage, LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }

  /** The ticket that the directory has issued or accepted, or 0 if it has refused one. */
  @Added
  record TicketReply(long ticketId) implements MembershipMessage {}

  /** Forwards an operator's request to the directory. */
  record DirectoryRequest(ClientMessage request) implements MembershipMessage, LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }
}
