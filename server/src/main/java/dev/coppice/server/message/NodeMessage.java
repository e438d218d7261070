package dev.coppice.server.message;

import dev.coppice.geometry.partition.BallOverlap;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.partition.SubtreeSample;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.Added;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.SnapshotMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that only nodes may send. */
public sealed interface NodeMessage extends Message {
  @Override
  default boolean allowsFragments() {
    return true;
  }

  /** A request that the leader of a group handles. */
  sealed interface LeaderRequest extends NodeMessage {
    long groupId();
  }

  /** Asks the receiver to pass {@code request} to a node that the sender cannot reach. */
  record RelayRequest(long nodeId, LeaderRequest request) implements NodeMessage {}

  /**
   * Asks a seed for its cluster.
   *
   * @param isProbe the sender needs only the identity, so the reply does not wait for the seed's
   *     eviction check
   * @param acceptsSummary a large map may come without its routing tree; false from 0.5.0
   */
  record JoinRequest(@Added boolean isProbe, @Added boolean acceptsSummary) implements NodeMessage {
    public JoinRequest(boolean isProbe) {
      this(isProbe, true);
    }
  }

  /** A member's current record, and the seeds with which it was started. It has no reply. */
  record Announcement(NodeRecord node, List<String> seeds) implements NodeMessage {}

  /**
   * The evicted nodes and the other nodes of the sender's map. It has no reply.
   *
   * @param recovery evicts the nodes that the sender has never known; null from 0.5.0
   */
  record EvictionNotice(
      long senderNodeId,
      long[] evictedNodeIds,
      long[] memberNodeIds,
      @Added Fact.@Nullable Recovery recovery)
      implements NodeMessage {}

  /** The seed's identity, and its map unless it has no cluster yet. */
  record JoinReply(NodeRecord node, @Nullable MapDelta map) implements NodeMessage {}

  /**
   * Tells a node that its Raft messages for another have reached {@code successor}.
   *
   * @param socketId as in {@link RaftBatch}
   */
  record ReplacementNotice(NodeRecord successor, @Added long socketId) implements NodeMessage {}

  /** Tells a group that {@code node} is a member that recovers, and finds no leader. */
  record RecoveryNotice(long groupId, NodeRecord node) implements NodeMessage {}

  /** Tells a voter of the sender's groups, at each tick, which writes its disk cannot take. */
  @Added
  record DiskStallNotice(long nodeId, WriteRestriction restriction) implements NodeMessage {}

  /** One Raft message between two members. */
  record RaftPacket(long groupId, long fromMemberId, long toMemberId, RaftMessage message) {}

  /**
   * The Raft messages of one turn, for all groups.
   *
   * @param socketId identifies the sender's listening socket; 0 if it is unknown
   * @param stamp null from release 0.5.0
   */
  record RaftBatch(
      List<RaftPacket> packets, @Added long socketId, @Added @Nullable BatchStamp stamp)
      implements NodeMessage {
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

  /** Asks a voter of a group that does not exist yet to send each voter a {@link GroupInquiry}. */
  @Added
  record PrepareGroup(Placement placement) implements NodeMessage {}

  /** Succeeds if the node has no trace of the group whose first placement has {@code version}. */
  @Added
  record GroupInquiry(long groupId, long version) implements NodeMessage {}

  /** The reply to a {@link PrepareGroup} or {@link GroupInquiry} that succeeds. */
  @Added
  record FounderReply(long nodeId) implements NodeMessage {}

  /** Creates the first replica of a new cell. */
  record CreateGroup(Placement placement) implements NodeMessage {}

  /** Asks a group's leader where the replica on {@code nodeId} should copy a snapshot from. */
  record SnapshotSourceRequest(long groupId, long nodeId) implements NodeMessage {}

  /**
   * The reply to a {@link SnapshotSourceRequest}.
   *
   * @param isPaced the copy is for a new voter and yields to queries, unlike that of a read replica
   */
  record SnapshotSourceReply(long nodeId, @Added boolean isPaced) implements NodeMessage {}

  /**
   * Asks a replica to pin a snapshot whose index is at least {@code minIndex}.
   *
   * @param allowsRelay whether a replica that is still copying may offer what it receives
   * @param nodeId the receiver; 0 from release 0.5.0
   */
  record SnapshotRequest(long groupId, long minIndex, boolean allowsRelay, @Added long nodeId)
      implements NodeMessage {}

  /** A pinned snapshot. {@code fileSizes} follows the order of {@code image.getFileIds()}. */
  record SnapshotOffer(
      long sessionId, SnapshotMetadata metadata, MachineImage image, long[] fileSizes)
      implements NodeMessage {}

  /** Reads a pinned file from {@code offset}. */
  record ChunkRequest(long sessionId, long fileId, long offset) implements NodeMessage {}

  /** The next bytes of a file. */
  record ChunkReply(byte[] bytes) implements NodeMessage {}

  /** Ends a snapshot session. {@code isCorrupt} asks the source to verify its files. */
  record SnapshotRelease(long sessionId, boolean isCorrupt) implements NodeMessage {}

  /**
   * Asks a node for the nearest points of some of its cells within a closed ball.
   *
   * @param lowerBounds for each cell, the radius below which the sender does not need it
   * @param lookbackNanos how far before its arrival the request needs departure records
   * @param timeoutNanos how long after its arrival a scan is still worth starting
   * @param costClass selects the queue; 0 is that of the cheapest queries
   * @param demandCount the queries that this one represents, including those waiting at its client
   * @param isRetry the sender has no better replica, so a scan waits for one that lags
   * @param isLeaseForbidden each cell must be read by ReadIndex
   */
  record ScanRequest(
      long[] labels,
      double[] lowerBounds,
      float[] query,
      int k,
      double squaredRadius,
      long lookbackNanos,
      long timeoutNanos,
      int costClass,
      int demandCount,
      boolean isRetry,
      @Added boolean isLeaseForbidden)
      implements NodeMessage {
    public ScanRequest withoutLeases() {
      return new ScanRequest(
          labels,
          lowerBounds,
          query,
          k,
          squaredRadius,
          lookbackNanos,
          timeoutNanos,
          costClass,
          demandCount,
          isRetry,
          true);
    }
  }

  /**
   * The linearizable read of one whole cell, or the redirect or error that prevented it.
   *
   * @param leafIds the leaves that the cell owned in the state that was read, sorted
   */
  record CellOutcome(long label, long[] leafIds, @Nullable ClientMessage failure) {}

  /**
   * The merged result of a {@link ScanRequest}.
   *
   * @param cells omits the cells that the other cells' neighbors have excluded
   * @param departures the recent departures whose two vectors both lie in the ball
   * @param coveredNanos {@code departures} is complete for this long before the reply
   * @param scanNanos the request's share of the time of its passes
   * @param delayNanos the node's queueing delay for the request's cost class
   */
  record ScanReply(
      List<CellOutcome> cells,
      long[] ids,
      double[] squaredDistances,
      List<Departure> departures,
      long coveredNanos,
      long vectorsScanned,
      long scanNanos,
      long delayNanos)
      implements NodeMessage {}

  /**
   * Succeeds if the group has a leader with a majority.
   *
   * @param acceptsCellWriteReply a cell may answer with its read-only leaves
   */
  record QuorumProbe(long groupId, @Added boolean acceptsCellWriteReply) implements LeaderRequest {
    public QuorumProbe(long groupId) {
      this(groupId, false);
    }
  }

  /**
   * Applies the changes whose leaves the cell owns. It is safe to repeat.
   *
   * @param recoveryVersion that of the sender's {@link Fact.Recovery}
   */
  record CellWrite(
      long groupId, List<Watermark> watermarks, PointChanges changes, long recoveryVersion)
      implements LeaderRequest {}

  /**
   * The changes of all leaves except {@code unownedLeafIds} are durable and visible.
   *
   * @param fencedIds the insertions that were ignored, because a watermark has them as completed
   * @param readOnlyLeafIds all leaves to which a handoff of the cell forbids writes, sorted
   * @param refusesUpserts no majority of the cell has the disk space for new upserts
   */
  record CellWriteReply(
      long[] unownedLeafIds,
      @Added long[] fencedIds,
      @Added long[] readOnlyLeafIds,
      @Added boolean refusesUpserts)
      implements NodeMessage {}

  /** Starts one attempt to copy a handoff's points, and discards those of earlier attempts. */
  record HandoffStage(long groupId, HandoffAttempt attempt) implements LeaderRequest {}

  /** Adds chunk number {@code chunkIndex} to the staged points. */
  record HandoffChunk(long groupId, HandoffAttempt attempt, int chunkIndex, PointChanges changes)
      implements LeaderRequest {}

  /** Makes the recipient the owner, provided that it has staged {@code chunkCount} chunks. */
  record HandoffActivate(
      long groupId,
      HandoffAttempt attempt,
      int chunkCount,
      LeafTransfer transfer,
      DepartureHistory departures,
      boolean isReadOnly)
      implements LeaderRequest {}

  /** Tells the recipient that no replica of the donor serves the leaves, so it may take writes. */
  record HandoffRelease(long groupId, HandoffAttempt attempt) implements LeaderRequest {}

  /** Asks the donor whether a handoff is still open; the answer is accepted or refused. */
  record HandoffInquiry(long groupId, long handoffId) implements LeaderRequest {}

  /**
   * Asks any replica of a donor or recipient whether it is ready for the seal.
   *
   * @param minChunkCount the chunks that a recipient must have staged
   */
  record HandoffReadiness(long label, int minChunkCount) implements NodeMessage {}

  /** The reply to each handoff request. */
  record HandoffReply(HandoffStatus status) implements NodeMessage {}

  /** The state of a handoff after a request. */
  enum HandoffStatus {
    ACCEPTED,
    REFUSED,
    ACTIVATED
  }

  /** Asks a cell for its share of the sample on which a subtree rebuild is decided. */
  record SubtreeSampleRequest(long groupId, long subtreeId) implements LeaderRequest {}

  /** The reply to a {@link SubtreeSampleRequest}. */
  record SubtreeSampleReply(SubtreeSample sample) implements NodeMessage {}

  /**
   * Asks a cell to hand its leaves below {@code subtreeId} to the collector of a rebuild. A busy
   * cell ignores it; the reply is the same.
   */
  record SubtreeTransferRequest(long groupId, long subtreeId, long collectorLabel)
      implements LeaderRequest {}

  /** The same for the parts of the cell's leaves that the collector needs to drop unused balls. */
  record OverlapTransferRequest(long groupId, List<BallOverlap> overlaps, long collectorLabel)
      implements LeaderRequest {}

  /** Gives a cell's leader the sampled queries of a replica where many scans find no neighbor. */
  record QuerySampleUpdate(long groupId, List<QueryBall> queries) implements LeaderRequest {}

  /** Delivers a decision of the planner. It has no reply. */
  record OperationOrder(Operation operation) implements LeaderRequest {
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
   * @param durableFeatureLevel the committed level that the node has synced to its disk, or 0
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
      @Added int durableFeatureLevel)
      implements LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }

  /**
   * The map delta that the reporting node lacks.
   *
   * @param delta null if it is large. The node then fetches it from any node that has it.
   * @param orders urgent orders that the node has not carried out. An overloaded node may be slow
   *     to accept the directory's connection, whereas the report's connection is known to work.
   */
  record ReportReply(
      @Nullable MapDelta delta,
      boolean needsCompleteReport,
      List<Operation> orders,
      @Nullable ClusterHealth health)
      implements NodeMessage {}

  /**
   * A call of a recovery's coordinator.
   *
   * @param groupId 0 in a call to a node
   * @param recoveryVersion that of the coordinator's {@link Fact.Recovery}, or 0 while it plans
   */
  record RecoveryRequest(long groupId, long recoveryVersion, RecoveryCall call)
      implements LeaderRequest {}

  /** The reply to a {@link RecoveryRequest}. */
  record RecoveryReply(RecoveryResult result) implements NodeMessage {}

  /** Forwards an operator's request to the directory. */
  record DirectoryRequest(ClientMessage request) implements LeaderRequest {
    @Override
    public long groupId() {
      return Ids.DIRECTORY;
    }
  }
}
