package dev.coppice.protocol.message;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.schema.Added;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.CollectionStatus;
import dev.coppice.protocol.status.FailureCount;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.protocol.status.RecoveryReport;
import java.util.List;

/** An operator's requests, and their replies. */
public sealed interface AdminMessage extends ClientMessage {
  /** Asks a node whether it has a cluster and, unless {@code isDryRun}, to found one now. */
  record InitRequest(@Added boolean isDryRun) implements AdminMessage {}

  /**
   * The reply to an {@link InitRequest}.
   *
   * @param clusterId 0 until the node has stored a cluster's map
   * @param seeds those with which the node was started; empty if it has a cluster
   * @param obstacle why the node has not founded a cluster on this request; empty if it has
   */
  record InitReply(
      @Added long nodeId, @Added long clusterId, @Added List<String> seeds, @Added String obstacle)
      implements AdminMessage {
    public static InitReply createForMember(long nodeId, long clusterId) {
      return new InitReply(nodeId, clusterId, List.of(), "it has a cluster");
    }
  }

  /** Asks for the state of the cluster. A summary does not grow with the cell count. */
  record StatusRequest(boolean isSummary) implements AdminMessage {}

  /**
   * The state of the cluster. It is encoded separately, so that no event loop need do that.
   *
   * @param namedProblems those of the kinds that release 0.7.0 cannot decode
   */
  record StatusReply(
      byte[] encodedStatus,
      @Added List<Problem> addedProblems,
      @Added List<CollectionStatus> collections,
      @Added int collectionCount,
      @Added List<FailureCount> failures,
      @Added List<NamedProblem> namedProblems)
      implements AdminMessage {
    @Override
    public boolean allowsFragments() {
      return true;
    }
  }

  /** A {@link Problem} that a receiver skips if it knows no kind with {@code kindName}. */
  record NamedProblem(String kindName, long count, String message) {}

  /**
   * Reports searches and writes that failed for their callers, on average {@code ageMillis} ago.
   */
  @Added
  record FailureReport(long count, long ageMillis) implements AdminMessage {}

  /** Asks for the counters of the receiving node. */
  record StatsRequest() implements AdminMessage {}

  /** The counters of one node. */
  record StatsReply(NodeStats stats) implements AdminMessage {}

  /**
   * Makes the receiver purge its files. A repeated {@code purgeId} only asks for the progress.
   *
   * @param minMapVersion that of the last deletion of a collection, which the receiver must know
   * @param allowsTransfers if false, a receiver without {@link PurgeReply#hasOwnWork} starts no
   *     handoff and adds no replica for a few seconds
   * @param keepsDamagedFiles whether the files that were set aside as damaged must stay
   */
  record PurgeRequest(
      long purgeId,
      @Added long minMapVersion,
      @Added boolean allowsTransfers,
      @Added boolean keepsDamagedFiles)
      implements AdminMessage {
    public PurgeRequest(long purgeId) {
      this(purgeId, 0, false, false);
    }
  }

  /**
   * The progress of one node's purge.
   *
   * @param isBlocked whether only replicas that keep failing are left; {@code pendingStep} names
   *     them
   * @param hasOwnWork whether it waits for an export, a backup, or a replica that it had at the
   *     beginning, and not only for what has been transferred to it since
   * @param hasDivergedData whether the node has a diverged store, which no purge erases
   * @param hasDamagedFiles whether its last finished purge has kept files that were set aside
   */
  record PurgeReply(
      boolean isDone,
      String pendingStep,
      @Added boolean isBlocked,
      @Added boolean hasOwnWork,
      @Added boolean hasDivergedData,
      @Added boolean hasDamagedFiles)
      implements AdminMessage {}

  /** Starts or cancels moving all replicas off the node at {@code address}. */
  record DrainRequest(String address, boolean isDraining) implements AdminMessage {}

  /**
   * Makes the receiver coordinate a repair. A repeated {@code runId} only asks for its report.
   *
   * @param isDryRun whether to stop after the plan
   * @param resumesGroups ignored; true in every supported client
   */
  record RecoverRequest(
      long runId,
      boolean isDryRun,
      boolean trustsDisks,
      boolean acceptsDataLoss,
      @Added boolean resumesGroups)
      implements AdminMessage {
    public RecoverRequest(
        long runId, boolean isDryRun, boolean trustsDisks, boolean acceptsDataLoss) {
      this(runId, isDryRun, trustsDisks, acceptsDataLoss, /* resumesGroups= */ true);
    }
  }

  /** Like {@code request}, but the repair fails unless its plan matches {@code approval}. */
  @Added
  record ApprovedRecoverRequest(RecoverRequest request, PlanApproval approval)
      implements AdminMessage {}

  /** Asks the coordinator of a repair for its report. */
  record RecoverPoll(long runId) implements AdminMessage {}

  /** The state of a repair. */
  record RecoverReply(RecoveryReport report) implements AdminMessage {
    @Override
    public boolean allowsFragments() {
      return true;
    }
  }

  /** Divides an empty cluster into the cells of a bulk import, before the points arrive. */
  record PartitionRequest(long label, List<TreeNode> nodes, List<long[]> leafGroups)
      implements AdminMessage {}
}
