package dev.coppice.protocol.rpc;

import static java.util.stream.Collectors.joining;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import java.util.Arrays;

/** Describes why a group is unavailable, and the remedy. */
public final class Outages {
  private Outages() {}

  /** Returns the error of a group whose restarted replicas wait for {@code awaitedNodeIds}. */
  public static ErrorReply createWaitingError(ClusterMap map, long groupId, long[] awaitedNodeIds) {
    return new ErrorReply(
        ErrorCode.UNAVAILABLE,
        ("%s is unavailable: after a restart it waits for the replica on %s, which is absent or has"
             + " lost its data. Start that node with its data directory, or, if no disk of the"
             + " group was restored from a copy or a snapshot, run `coppice recover --trust-disks`")
            .formatted(Ids.formatGroup(groupId), formatNodes(map, awaitedNodeIds)));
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
