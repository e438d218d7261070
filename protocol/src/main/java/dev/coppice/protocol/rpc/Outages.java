package dev.coppice.protocol.rpc;

import static java.util.stream.Collectors.joining;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import java.util.Arrays;
import java.util.function.Predicate;

/** Describes why a group is unavailable, and the remedy. */
public final class Outages {
  /** Stands for the seeds among awaited node ids. No node has this id. */
  public static final long SEEDS_NODE_ID = 0;

  private Outages() {}

  /** Returns the error of a group whose restarted replicas wait for {@code awaitedNodeIds}. */
  public static ErrorReply createWaitingError(ClusterMap map, long groupId, long[] awaitedNodeIds) {
    return new ErrorReply(
        ErrorCode.UNAVAILABLE,
        ("%s is unavailable: after a restart it waits for the replica on %s, which is down, is only"
             + " unreachable, or has lost its data. Reconnect that node or start it with its data"
             + " directory. Only if its data is gone, run `coppice recover`, whose plan says"
             + " whether it needs --trust-disks")
            .formatted(Ids.formatGroup(groupId), formatNodes(map, awaitedNodeIds)));
  }

  /**
   * Describes the wait that {@code reporterNodeId} reports. A replica awaits its own node if its
   * log lacks an entry that an earlier run knew to be committed.
   */
  public static String describeWait(
      ClusterMap map, long groupId, long[] awaitedNodeIds, long reporterNodeId) {
    if (Arrays.equals(awaitedNodeIds, new long[] {SEEDS_NODE_ID})) {
      return ("%s is unavailable: its only voter %s has rebooted, and its data directory may be a"
              + " copy from before other nodes joined. Start or reconnect its seeds and the other"
              + " nodes. Only if they are gone, run `coppice recover`")
          .formatted(Ids.formatGroup(groupId), formatNodes(map, new long[] {reporterNodeId}));
    }
    return Arrays.equals(awaitedNodeIds, new long[] {reporterNodeId})
        ? ("%s is unavailable: %s is running, but its data directory lacks committed writes, as a"
               + " restored copy does. Start that node with its latest data directory. Only if that"
               + " is gone, run `coppice recover`, whose plan says whether it needs --trust-disks")
            .formatted(Ids.formatGroup(groupId), formatNodes(map, awaitedNodeIds))
        : createWaitingError(map, groupId, awaitedNodeIds).message();
  }

  /**
   * Returns the error of a group that does not answer, for a caller that cannot know whether it
   * waits after a restart or has lost its majority.
   */
  public static ErrorReply createUnavailableError(ClusterMap map, Rpc rpc, long groupId) {
    long nowNanos = rpc.getScheduler().nanoTime();
    return new ErrorReply(
        ErrorCode.UNAVAILABLE,
        describeOutage(map, groupId, address -> rpc.getPeer(address).isUnresponsive(nowNanos)));
  }

  /** Names the voters that the map has as down or replaced, or that {@code isUnresponsive}. */
  public static String describeOutage(
      ClusterMap map, long groupId, Predicate<String> isUnresponsive) {
    Placement placement = map.getPlacement(groupId);
    long[] absentNodeIds =
        Arrays.stream(placement == null ? new long[0] : placement.getActiveVoterNodeIds())
            .filter(nodeId -> isDown(map, nodeId) || isUnresponsive.test(map.getAddress(nodeId)))
            .toArray();
    return absentNodeIds.length == 0
        ? describeMissingMajority(groupId)
        : ("%s, or those that restarted wait for the others. Reconnect or start %s; run `coppice"
                + " recover` only for nodes that are permanently lost")
            .formatted(describeMissingMajority(groupId), formatNodes(map, absentNodeIds));
  }

  static String describeMissingMajority(long groupId) {
    return Ids.formatGroup(groupId)
        + " is unavailable: no majority of its replicas answered. They may be down, or only"
        + " unreachable from here";
  }

  /** Returns whether the node is unknown, down or replaced. */
  public static boolean isDown(ClusterMap map, long nodeId) {
    NodeRecord node = map.getNode(nodeId);
    return node == null || node.state() == NodeState.DOWN || node.state() == NodeState.REPLACED;
  }

  private static String formatNodes(ClusterMap map, long[] nodeIds) {
    return Arrays.stream(nodeIds)
        .mapToObj(
            nodeId -> {
              NodeRecord node = map.getNode(nodeId);
              return node == null ? "node " + nodeId : node.address();
            })
        .collect(joining(" and "));
  }
}
