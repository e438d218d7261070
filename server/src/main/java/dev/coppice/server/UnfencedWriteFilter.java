package dev.coppice.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.server.message.NodeMessage.JoinReply;
import dev.coppice.server.message.NodeMessage.JoinRequest;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rejects the writes of a removed node of 0.5.0, whose gateway drops write tokens until it exits.
 * They look like those of a Java client of 0.5.0. So a client without fences is accepted only when
 * it retries after a probe that no such node has answered. See
 * journal/removed-old-node-ignores-write-token.md.
 */
final class UnfencedWriteFilter {
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final int MAX_CLIENT_COUNT = 10_000;

  private final NodeContext context;

  /** Least recently used first. */
  private final ObjectLinkedOpenHashSet<String> acceptedClientIds = new ObjectLinkedOpenHashSet<>();

  /** The clients that were rejected since the running probe started. */
  private Set<String> waitingClientIds = new HashSet<>();

  private int pendingReplyCount;
  private boolean hasOldNodeAnswered;

  UnfencedWriteFilter(NodeContext context) {
    this.context = context;
  }

  /** Returns whether {@code write} may proceed. If not, a retry may. */
  boolean checkWrite(WriteRequest write) {
    if (write.fence() != null
        || context.map().getCommittedFeatureLevel() < WriteTokenClock.FENCE_LEVEL) {
      return true;
    }
    if (acceptedClientIds.contains(write.clientId()) || findOldNodes().isEmpty()) {
      acceptClient(write.clientId());
      return true;
    }
    if (waitingClientIds.size() < MAX_CLIENT_COUNT) {
      waitingClientIds.add(write.clientId());
    }
    if (pendingReplyCount == 0) {
      probeOldNodes();
    }
    return false;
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

  private void probeOldNodes() {
    Set<String> clientIds = waitingClientIds;
    waitingClientIds = new HashSet<>();
    List<NodeRecord> oldNodes = findOldNodes();
    pendingReplyCount = oldNodes.size();
    hasOldNodeAnswered = false;
    for (NodeRecord node : oldNodes) {
      context
          .rpc()
          .call(
              node.address(),
              new JoinRequest(/* isProbe= */ true),
              PROBE_TIMEOUT_NANOS,
              /* failureCount= */ 4,
              reply -> {
                hasOldNodeAnswered |=
                    reply instanceof JoinReply(NodeRecord other, _)
                        && other.nodeId() == node.nodeId()
                        && other.featureLevel() < WriteTokenClock.FENCE_LEVEL;
                if (--pendingReplyCount == 0 && !hasOldNodeAnswered) {
                  clientIds.forEach(this::acceptClient);
                }
              });
    }
  }

  private void acceptClient(String clientId) {
    acceptedClientIds.addAndMoveToLast(clientId);
    if (acceptedClientIds.size() > MAX_CLIENT_COUNT) {
      acceptedClientIds.removeFirst();
    }
  }
}
