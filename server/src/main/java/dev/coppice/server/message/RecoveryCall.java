package dev.coppice.server.message;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** A request of a repair's coordinator. Each is safe to repeat, except {@link ReadRows}. */
public sealed interface RecoveryCall {
  /**
   * Asks a node for its map since {@code mapVersion}, and its replicas of {@code groupIds}.
   *
   * @param coordinatorLevel the sender's {@link FeatureLevel}
   */
  record InspectNode(long mapVersion, long[] groupIds, @Added int coordinatorLevel)
      implements RecoveryCall {
    public InspectNode(long mapVersion, long[] groupIds) {
      this(mapVersion, groupIds, FeatureLevel.CURRENT);
    }
  }

  /**
   * Makes a node durably store {@code history} as pending. Until it knows the outcome, it takes no
   * Raft message from a node that the history would evict.
   */
  @Added
  record PrepareHistory(ClusterHistory history) implements RecoveryCall {}

  /** Makes the coordinator durably decide that the nodes switch to a pending history. */
  @Added
  record CommitHistory(long historyId) implements RecoveryCall {}

  /**
   * Asks the coordinator of a pending history for its outcome. The reply is an error while that is
   * undecided, and comes from that history if it was committed.
   */
  @Added
  record ResolveHistory(long historyId) implements RecoveryCall {}

  /** Makes a node durably switch to a pending history, which evicts the nodes that lack it. */
  @Added
  record SwitchHistory(long historyId) implements RecoveryCall {}

  /** Ends the restart rule of a node's replicas of {@code groupIds} for this run of the node. */
  record TrustDisks(long[] groupIds) implements RecoveryCall {}

  /**
   * Lets a node's replicas of {@code groupIds} lead without the maps of their absent voters, for
   * this run of the node. They still need a quorum.
   */
  @Added
  record SkipDemotedVoterCheck(long[] groupIds) implements RecoveryCall {}

  /**
   * Makes a node durably halt its replicas of {@code haltedGroupIds}, merge {@code facts}, and
   * start its replicas of the new groups among them.
   */
  record UpdateNode(long[] haltedGroupIds, List<Fact> facts) implements RecoveryCall {}

  /**
   * Makes a node durably replace its replica of an ID shard or the directory by that of a new Raft
   * group, or by none if it is not a voter.
   *
   * @param firstCommand starts the new group's log, unless it is empty
   */
  record ReplaceGroup(Placement placement, byte[] firstCommand) implements RecoveryCall {}

  /** Asks a cell's leader for the state after all its proposals, and its map. */
  record InspectCell(long mapVersion) implements RecoveryCall {}

  /**
   * Reads the first page of a snapshot of a cell or an ID shard.
   *
   * @param shardIndexes selects the rows of these ID shards; sorted
   * @param pathNodes selects the rows in these leaves; empty for all of space
   * @param isHalted reads a halted replica, which may be behind; otherwise the read is linearizable
   * @param memberId selects the halted replica
   */
  record OpenRows(
      int[] shardIndexes, List<TreeNode> pathNodes, boolean isHalted, @Added long memberId)
      implements RecoveryCall {}

  /** Reads the next page from the node that sent the previous one. */
  record ReadRows(long cursorId) implements RecoveryCall {}

  /** Asks a node for its halted replicas of cells and ID shards. */
  @Added
  record ListSurvivors() implements RecoveryCall {}

  /**
   * Asks for the state of the halted replica {@code memberId}, apart from its stored rows.
   *
   * @param isCommittedOnly an ID shard omits its unapplied entries, and so reads no row
   */
  @Added
  record InspectSurvivor(long memberId, boolean isCommittedOnly) implements RecoveryCall {}

  /** Looks {@code ids} up in the halted replica {@code memberId}, or linearizably if that is 0. */
  @Added
  record FindRows(long memberId, long[] ids) implements RecoveryCall {}

  /**
   * Asks the halted replica {@code memberId} of a cell, or the available cell if that is 0, for its
   * tombstones.
   */
  @Added
  record ReadTombstones(long memberId) implements RecoveryCall {}

  /**
   * An entry for the log of an ID shard that is being rebuilt. The removals apply first; an
   * insertion applies only if its id is absent.
   *
   * @param maxVersion the shard assigns only higher versions afterwards; 0 until it has all rows
   */
  record Refill(PointChanges changes, long maxVersion) implements RecoveryCall {}
}
