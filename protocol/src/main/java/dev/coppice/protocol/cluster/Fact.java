package dev.coppice.protocol.cluster;

import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One record of the cluster map. Each key has a single writer at a time, so copies merge by keeping
 * the record with the highest version.
 */
public sealed interface Fact {
  /**
   * A node. The directory writes its state, and the node itself the rest; see {@code
   * NodeAnnouncer}.
   *
   * @param machineId equal for the nodes of one machine; empty if unknown
   * @param featureLevel the {@link FeatureLevel} of the node's release
   */
  record NodeRecord(
      long nodeId,
      long version,
      String address,
      String httpUrl,
      String zone,
      NodeState state,
      String machineId,
      int featureLevel)
      implements Fact {
    /** Creates the record of a node of this release whose machine is unknown. */
    public NodeRecord(
        long nodeId, long version, String address, String httpUrl, String zone, NodeState state) {
      this(nodeId, version, address, httpUrl, zone, state, "", FeatureLevel.CURRENT);
    }

    public NodeRecord withState(NodeState newState) {
      return withVersion(version + 1, newState);
    }

    /** Returns the final record of a node that was absent during a recovery. */
    public NodeRecord createEvicted() {
      return withVersion(Long.MAX_VALUE, NodeState.REPLACED);
    }

    /** Returns whether the node must set its data aside, and rejoin with a new id. */
    public boolean isEvicted() {
      return version == Long.MAX_VALUE;
    }

    public NodeRecord withVersion(long newVersion, NodeState newState) {
      return new NodeRecord(
          nodeId, newVersion, address, httpUrl, zone, newState, machineId, featureLevel);
    }
  }

  /**
   * The nodes that hold a group. The group's log writes it. A retired cell has no voters.
   *
   * @param demotedNodeIds the part of {@code voterNodeIds} that counts in no quorum until it
   *     returns
   */
  record Placement(
      long groupId, long version, long[] voterNodeIds, long[] learnerNodeIds, long[] demotedNodeIds)
      implements Fact {
    public Placement(long groupId, long version, long[] voterNodeIds, long[] learnerNodeIds) {
      this(groupId, version, voterNodeIds, learnerNodeIds, new long[0]);
    }

    public static Placement createRetired(long groupId) {
      return new Placement(groupId, Long.MAX_VALUE, new long[0], new long[0]);
    }

    public boolean hasNode(long nodeId) {
      return LongArrayList.wrap(voterNodeIds).contains(nodeId)
          || LongArrayList.wrap(learnerNodeIds).contains(nodeId);
    }

    /** Returns the voters that are not demoted. */
    public long[] getActiveVoterNodeIds() {
      return demotedNodeIds.length == 0
          ? voterNodeIds
          : Arrays.stream(voterNodeIds)
              .filter(nodeId -> !LongArrayList.wrap(demotedNodeIds).contains(nodeId))
              .toArray();
    }

    public boolean isRetired() {
      return version == Long.MAX_VALUE;
    }
  }

  /** A node of the routing tree. The log of the cell that owns its region writes it. */
  record Region(TreeNode node) implements Fact {}

  /**
   * The state of the latest recovery of lost groups. Its coordinator writes it.
   *
   * @param groupIds the groups that are being rebuilt; no handoff begins unless it is empty
   * @param readOnlyGroupIds the ID shards that have recently lost their client sessions
   */
  record Recovery(long version, long[] groupIds, long[] readOnlyGroupIds) implements Fact {
    public static final Recovery NONE = new Recovery(0, new long[0], new long[0]);

    public boolean isRunning() {
      return groupIds.length > 0;
    }

    public boolean isRebuilding(long groupId) {
      return LongArrayList.wrap(groupIds).contains(groupId);
    }
  }
}
