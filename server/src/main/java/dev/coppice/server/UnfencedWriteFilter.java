package dev.coppice.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.RelayedWrite;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.message.NodeMessage.JoinReply;
import dev.coppice.server.message.NodeMessage.JoinRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Rejects the writes of a removed node of 0.5.0, whose gateway drops write tokens until it exits.
 * Without credentials they look like those of a Java client of 0.5.0. So a connection may write
 * without fences only after a probe that no such node has answered. See
 * journal/removed-old-node-ignores-write-token.md.
 */
final class UnfencedWriteFilter {
  /** A connection's first write waits this long if a removed node's machine is powered off. */
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final class Probe {
    int pendingReplyCount;
    boolean hasOldNodeAnswered;
  }

  private final NodeContext context;

  /** The running probes, and those that no old node has answered. */
  private final Map<Object, Probe> probesByConnection = new WeakHashMap<>();

  UnfencedWriteFilter(NodeContext context) {
    this.context = context;
  }

  /**
   * Returns whether the direct or relayed write of {@code request} may proceed. If not, a retry
   * may.
   */
  boolean checkWrite(Request request) {
    WriteRequest write =
        request.getMessage() instanceof RelayedWrite relayed
            ? relayed.write()
            : (WriteRequest) request.getMessage();
    if (write.fence() != null
        || request.isLocal()
        || request.getRole() != Role.NODE
        || context.map().getCommittedFeatureLevel() < WriteTokenClock.FENCE_LEVEL) {
      return true;
    }
    Probe probe =
        probesByConnection.computeIfAbsent(request.getConnectionIdentity(), this::probeOldNodes);
    return probe.pendingReplyCount == 0;
  }

  private List<NodeRecord> findOldNodes() {
    return context.map().getNodes().stream()
        .filter(node -> node.featureLevel() < WriteTokenClock.FENCE_LEVEL && !hasSuccessor(node))
        .toList();
  }

  private boolean hasSuccessor(NodeRecord node) {
    return context.map().getNodes().stream()
        .filter(other -> other.nodeId() != node.nodeId() && other.state() == NodeState.UP)
        .anyMatch(other -> other.address().equals(node.address()));
  }

  private Probe probeOldNodes(Object connectionIdentity) {
    var probe = new Probe();
    for (NodeRecord node : findOldNodes()) {
      probe.pendingReplyCount++;
      context
          .rpc()
          .call(
              node.address(),
              new JoinRequest(/* isProbe= */ true),
              PROBE_TIMEOUT_NANOS,
              /* failureCount= */ 4,
              reply -> {
                probe.hasOldNodeAnswered |=
                    reply instanceof JoinReply(NodeRecord other, _)
                        && other.nodeId() == node.nodeId()
                        && other.featureLevel() < WriteTokenClock.FENCE_LEVEL;
                if (--probe.pendingReplyCount == 0 && probe.hasOldNodeAnswered) {
                  probesByConnection.remove(connectionIdentity);
                }
              });
    }
    return probe;
  }
}
