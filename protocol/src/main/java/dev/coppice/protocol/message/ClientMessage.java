package dev.coppice.protocol.message;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.codec.Added;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.protocol.status.RecoveryReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that a client may send to any node, and their replies. */
public sealed interface ClientMessage extends Message {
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
   */
  record PingReply(long clusterId, @Added long soleVoterVersion) implements ClientMessage {}

  /** Asks for a page of the whole cluster map. A new client sends {@link #FIRST}. */
  record MapPageRequest(long snapshotId, int pageIndex) implements ClientMessage {
    public static final MapPageRequest FIRST = new MapPageRequest(0, 0);
  }

  /** A page of the cluster map. {@code nextRequest} is null in the last one. */
  record MapPage(MapDelta delta, @Nullable MapPageRequest nextRequest) implements ClientMessage {}

  /** A point in the history of one process's map. No process has {@code sourceId} 0. */
  record MapCursor(long sourceId, long mergeCount) {
    public static final MapCursor NONE = new MapCursor(0, 0);
  }

  /**
   * Asks for the part of the cluster map that is newer than {@code sinceVersion}.
   *
   * @param cursor from the receiver's previous reply, whose unpublished facts it need not repeat
   */
  record SyncRequest(long sinceVersion, MapCursor cursor) implements ClientMessage {}

  record SyncReply(MapDelta delta, MapCursor cursor) implements ClientMessage {
    @Override
    public boolean allowsFragments() {
      return true;
    }
  }

  /** A part of an encoded envelope that exceeds a frame. Only a node's transport sends it. */
  record Fragment(@Added int totalBytes, @Added int offset, @Added byte[] bytes)
      implements ClientMessage {}

  /**
   * Every fact that the directory published after the requested version up to {@code version}, and
   * every fact that the sender knows and the directory has not published.
   *
   * @param publishedVersions for each fact, the map version that published it, or 0
   * @param committedFeatureLevel the highest cluster level that the directory has committed, or 0
   * @param enabledFeatureLevel the highest committed level that every node has stored, or 0
   */
  record MapDelta(
      long clusterId,
      ClusterSettings settings,
      long version,
      List<Fact> facts,
      long[] publishedVersions,
      @Added int committedFeatureLevel,
      @Added int enabledFeatureLevel)
      implements ClientMessage {
    /** The version of a delta that omits the routing tree, which its receiver fetches in pages. */
    public static final long SUMMARY_VERSION = -1;

    public MapDelta(
        long clusterId,
        ClusterSettings settings,
        long version,
        List<Fact> facts,
        long[] publishedVersions) {
      this(clusterId, settings, version, facts, publishedVersions, 0, 0);
    }
  }

  /**
   * Asks the node to coordinate one query.
   *
   * @param isWide the query has had a {@link WideQueryReply}
   * @param demandCount the client's queries for the same cell since its previous request, including
   *     those that wait for a credit, which the planner counts as offered load
   * @param isLastCredit the client has no other credit at this node
   * @param maxDistance the greatest distance of a neighbor, or infinity
   * @param costClass the class that the client expects, whose credit the request spends
   * @param isLeaseForbidden each cell must be read by ReadIndex
   * @param cellTimeoutMillis how long to wait for an unavailable cell; 0 from release 0.5.0
   * @param willRetry the client asks another node if this one finds a cell unavailable
   */
  record SearchRequest(
      float[] vector,
      int k,
      boolean allowPartial,
      int timeoutMillis,
      boolean isWide,
      int demandCount,
      boolean isLastCredit,
      double maxDistance,
      @Added int costClass,
      @Added boolean isLeaseForbidden,
      @Added int cellTimeoutMillis,
      @Added boolean willRetry)
      implements ClientMessage {
    public SearchRequest(
        float[] vector,
        int k,
        boolean allowPartial,
        int timeoutMillis,
        boolean isWide,
        int demandCount,
        boolean isLastCredit,
        double maxDistance,
        int costClass,
        boolean isLeaseForbidden) {
      this(
          vector,
          k,
          allowPartial,
          timeoutMillis,
          isWide,
          demandCount,
          isLastCredit,
          maxDistance,
          costClass,
          isLeaseForbidden,
          0,
          false);
    }

    public SearchRequest(float[] vector, int k, boolean allowPartial, int timeoutMillis) {
      this(
          vector,
          k,
          allowPartial,
          timeoutMillis,
          false,
          1,
          false,
          Double.POSITIVE_INFINITY,
          0,
          false);
    }

    public SearchRequest withoutLeases() {
      return new SearchRequest(
          vector,
          k,
          allowPartial,
          timeoutMillis,
          isWide,
          demandCount,
          isLastCredit,
          maxDistance,
          costClass,
          true,
          cellTimeoutMillis,
          willRetry);
    }
  }

  /**
   * Refuses a query because a queue is too long. {@code pauseMicros} is as in a marked reply.
   *
   * @param isReplicaUnready the reason is instead that the node's read replica of the home cell
   *     waits for its copy or a lease
   */
  record BusyReply(int pauseMicros, @Added boolean isReplicaUnready) implements ClientMessage {
    public BusyReply(int pauseMicros) {
      this(pauseMicros, false);
    }
  }

  /** The query needs many cells. The client should have a random node coordinate it. */
  record WideQueryReply() implements ClientMessage {}

  /**
   * The neighbors in ascending order.
   *
   * @param missingCells the cells that the query needed and could not read; empty if it is exact
   * @param mapVersion the version of the coordinator's map
   * @param homeLabel the cell that owns the query's leaf in that map
   * @param homePlacementVersion the version of that cell's placement in that map, or 0
   * @param pauseMicros 0, or a mark of congestion: the time until the client's last credit is valid
   * @param congestion the queueing delay that the query met, divided by the target delay
   * @param isOverloaded the clients of the node start more queries of this class than it answers
   * @param costClass the class of the query's measured cost, from 0 for the cheapest
   */
  record SearchReply(
      long[] ids,
      double[] squaredDistances,
      long[] missingCells,
      double exactWithinDistance,
      int cellsVisited,
      int nodesVisited,
      long vectorsScanned,
      long mapVersion,
      long homeLabel,
      long homePlacementVersion,
      int pauseMicros,
      @Added float congestion,
      @Added boolean isOverloaded,
      @Added int costClass)
      implements ClientMessage {
    /** Returns whether the query met more than half of the target delay. */
    public boolean isCongested() {
      return congestion > 0.5;
    }
  }

  /**
   * Upserts distinct ids of one ID shard, or deletes them if {@code vectors} is empty.
   *
   * @param minOpenSequence the client will never again wait for a lower sequence
   * @param fence null from release 0.5.0, whose writes are ordered only within their client
   */
  record WriteRequest(
      int shardIndex,
      String clientId,
      long sequence,
      long minOpenSequence,
      long[] ids,
      float[] vectors,
      int timeoutMillis,
      @Added @Nullable WriteFence fence)
      implements ClientMessage {
    public WriteRequest(
        int shardIndex,
        String clientId,
        long sequence,
        long minOpenSequence,
        long[] ids,
        float[] vectors,
        int timeoutMillis) {
      this(shardIndex, clientId, sequence, minOpenSequence, ids, vectors, timeoutMillis, null);
    }
  }

  /** Asks the receiver to pass {@code write} to a node that the client cannot reach. */
  record RelayedWrite(long nodeId, WriteRequest write) implements ClientMessage {}

  /**
   * The outcome of a write. Ids in neither array are acknowledged.
   *
   * @param isStale some ids are refused because of the request's fence; one with {@code token} may
   *     admit them
   * @param isDeferred the refused and unknown ids still wait, and the client should ask again
   * @param isConflict some ids are refused because they have a vector that the fence protects
   */
  record WriteReply(
      long[] refusedIds,
      long[] unknownIds,
      String reason,
      @Added @Nullable WriteToken token,
      @Added boolean isStale,
      @Added boolean isDeferred,
      @Added boolean isConflict)
      implements ClientMessage {
    public WriteReply(long[] refusedIds, long[] unknownIds, String reason) {
      this(refusedIds, unknownIds, reason, null, false, false, false);
    }
  }

  /** Asks for a {@link ClockReply}, which gives the age of an earlier one. */
  record ClockRequest() implements ClientMessage {}

  /** A reading of a node's monotonic clock. {@code clockId} changes when the node restarts. */
  record ClockReply(@Added long nodeId, @Added long clockId, @Added long nanos)
      implements ClientMessage {}

  /** Reads one point from its ID shard. */
  record GetRequest(long id) implements ClientMessage {}

  /** The vector, or null if the id is absent. */
  record GetReply(float @Nullable [] vector) implements ClientMessage {}

  /** Restarts the timeout of an export cursor, or closes the cursor. */
  enum CursorAction {
    RENEW,
    RELEASE
  }

  /**
   * Reads the next page of an ID shard. {@code cursorId} 0 opens a snapshot of the shard.
   *
   * @param action if not null, it replaces the read, and the reply is an {@link OkReply}
   */
  record ExportRequest(int shardIndex, long cursorId, @Added @Nullable CursorAction action)
      implements ClientMessage {
    public ExportRequest(int shardIndex, long cursorId) {
      this(shardIndex, cursorId, null);
    }
  }

  /**
   * One page. {@code cursorId} is valid on the same node, and is 0 after the last page.
   *
   * @param acceptsAction the cursor accepts a {@link CursorAction}; false from release 0.5.0, which
   *     would read a page instead
   */
  record ExportReply(long cursorId, long[] ids, float[] vectors, @Added boolean acceptsAction)
      implements ClientMessage {
    public ExportReply(long cursorId, long[] ids, float[] vectors) {
      this(cursorId, ids, vectors, /* acceptsAction= */ cursorId != 0);
    }
  }

  /** Asks for the state of the cluster. A summary does not grow with the cell count. */
  record StatusRequest(boolean isSummary) implements ClientMessage {}

  /** The state of the cluster. It is encoded separately, so that no event loop need do that. */
  record StatusReply(byte[] encodedStatus, @Added List<Problem> addedProblems)
      implements ClientMessage {}

  /** Asks for the counters of the receiving node. */
  record StatsRequest() implements ClientMessage {}

  /** The counters of one node. */
  record StatsReply(NodeStats stats) implements ClientMessage {}

  /** Makes the receiver purge its files. A repeated {@code purgeId} only asks for the progress. */
  record PurgeRequest(long purgeId) implements ClientMessage {}

  /** The progress of one node's purge. */
  record PurgeReply(boolean isDone, String pendingStep) implements ClientMessage {}

  /** Starts or cancels moving all replicas off the node at {@code address}. */
  record DrainRequest(String address, boolean isDraining) implements ClientMessage {}

  /**
   * Makes the receiver coordinate a recovery. A repeated {@code runId} only asks for its report.
   *
   * @param isDryRun whether to stop after the plan
   * @param resumesGroups the client knows that a plan can resume waiting groups; that of 0.5.0
   *     prints such a plan as a mere wait
   */
  record RecoverRequest(
      long runId,
      boolean isDryRun,
      boolean trustsDisks,
      boolean acceptsDataLoss,
      @Added boolean resumesGroups)
      implements ClientMessage {
    public RecoverRequest(
        long runId, boolean isDryRun, boolean trustsDisks, boolean acceptsDataLoss) {
      this(runId, isDryRun, trustsDisks, acceptsDataLoss, /* resumesGroups= */ true);
    }
  }

  /** Asks the coordinator of a recovery for its report. */
  record RecoverPoll(long runId) implements ClientMessage {}

  /** The state of a recovery. */
  record RecoverReply(RecoveryReport report) implements ClientMessage {}

  /** Divides an empty cluster into the cells of a bulk import, before the points arrive. */
  record PartitionRequest(long label, List<TreeNode> nodes, List<long[]> leafGroups)
      implements ClientMessage {}
}
