package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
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

  /** A node that has sent anything more recently is slow, and not lost. */
  private static final long MIN_ABSENCE_NANOS = SECONDS.toNanos(1);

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
   * Returns the error of a group that does not answer. It blames a lost majority only if the caller
   * has evidence of one, and cannot be the one that is cut off from all nodes.
   */
  public static ErrorReply createUnavailableError(ClusterMap map, Rpc rpc, long groupId) {
    long nowNanos = rpc.getScheduler().nanoTime();
    long[] absentNodeIds = findAbsentVoters(map, rpc, groupId);
    String message;
    if (rpc.getLocalAddress() == null && rpc.areAllPeersSilent(0, nowNanos)) {
      message =
          Ids.formatGroup(groupId)
              + " is unavailable: no node answers this client. Check its network connection, and"
              + " that the nodes are running";
    } else if (absentNodeIds.length == 0
        || lacksMajority(map, rpc, groupId)
        || Arrays.stream(absentNodeIds).anyMatch(nodeId -> isDown(map, nodeId))) {
      message = describeAbsence(map, groupId, absentNodeIds);
    } else {
      message =
          "%s. The link to %s may be cut, or they wait for it after a restart. See `coppice status`, and run `coppice recover` only if that node is permanently lost"
              .formatted(describeDelay(groupId), formatNodes(map, absentNodeIds));
    }
    return new ErrorReply(ErrorCode.UNAVAILABLE, message);
  }

  /** Names the voters that the map has as down or replaced, or that {@code isUnresponsive}. */
  public static String describeOutage(
      ClusterMap map, long groupId, Predicate<String> isUnresponsive) {
    return describeAbsence(map, groupId, findAbsentVoters(map, groupId, isUnresponsive));
  }

  static boolean lacksMajority(ClusterMap map, Rpc rpc, long groupId) {
    return 2 * findAbsentVoters(map, rpc, groupId).length >= getActiveVoters(map, groupId).length;
  }

  /** Returns the voters that are down, disconnected, or silent for longer than a slow node is. */
  private static long[] findAbsentVoters(ClusterMap map, Rpc rpc, long groupId) {
    long nowNanos = rpc.getScheduler().nanoTime();
    return findAbsentVoters(
        map,
        groupId,
        address -> {
          PeerState peer = rpc.getPeer(address);
          return peer.isDisconnected() || peer.isUnresponsiveFor(MIN_ABSENCE_NANOS, nowNanos);
        });
  }

  private static long[] findAbsentVoters(
      ClusterMap map, long groupId, Predicate<String> isUnresponsive) {
    return Arrays.stream(getActiveVoters(map, groupId))
        .filter(nodeId -> isDown(map, nodeId) || isUnresponsive.test(map.getAddress(nodeId)))
        .toArray();
  }

  private static long[] getActiveVoters(ClusterMap map, long groupId) {
    Placement placement = map.getPlacement(groupId);
    return placement == null ? new long[0] : placement.getActiveVoterNodeIds();
  }

  private static String describeAbsence(ClusterMap map, long groupId, long[] absentNodeIds) {
    return absentNodeIds.length == 0
        ? describeDelay(groupId)
        : ("%s, or those that restarted wait for the others. Reconnect or start %s; run `coppice"
                + " recover` only for nodes that are permanently lost")
            .formatted(describeMissingMajority(groupId), formatNodes(map, absentNodeIds));
  }

  private static String describeDelay(long groupId) {
    return Ids.formatGroup(groupId)
        + " is unavailable: it did not answer in time, although most of its nodes seem to be up."
        + " They may lack CPU or disk time, be electing a leader, or not reach each other";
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
