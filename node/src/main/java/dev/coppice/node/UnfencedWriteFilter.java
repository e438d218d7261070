package dev.coppice.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.WriteMessage.ClockRequest;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Rejects the writes of a removed node of 0.5.0, whose gateway drops write tokens until it exits.
 * With credentials its certificate identifies it. Otherwise its writes look like those of a Java
 * client of 0.5.0, so a connection may write without fences only once no such node listens. See
 * journal/removed-old-node-ignores-write-token.md.
 */
final class UnfencedWriteFilter {
  /** A connection's first write waits this long if packets to a removed node are dropped. */
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final class Probe {
    int pendingReplyCount;
    boolean mayBeOldNode;
  }

  private final NodeContext context;

  /** The running probes, and those that have ruled out every old node. */
  private final Map<Object, Probe> probesByConnection = new WeakHashMap<>();

  private final Set<Object> upgradedConnections = Collections.newSetFromMap(new WeakHashMap<>());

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
        || context.map().getCommittedFeatureLevel() < WriteTokenClock.FENCE_LEVEL) {
      return true;
    }
    if (!checkSender(request)) {
      return false;
    }
    if (request.getMessage() instanceof RelayedWrite relayed) {
      String address = context.map().getAddress(relayed.nodeId());
      if (address != null) {
        // The receiver calls recordUpgradedSender, and so accepts the write from this relay.
        context.rpc().send(address, new ClockRequest());
      }
    }
    return true;
  }

  /** Records the connection of a {@link ClockRequest}, a message that 0.5.0 does not have. */
  void recordUpgradedSender(Request request) {
    upgradedConnections.add(request.getConnectionIdentity());
  }

  private boolean checkSender(Request request) {
    if (request.isLocal()
        || request.getRole() != Role.NODE
        || upgradedConnections.contains(request.getConnectionIdentity())) {
      return true;
    }
    if (request.hasNodeCertificate()) {
      return false;
    }
    Probe probe =
        probesByConnection.computeIfAbsent(
            request.getConnectionIdentity(), _ -> probeOldNodes(request));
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

  private Probe probeOldNodes(Request request) {
    Object connectionIdentity = request.getConnectionIdentity();
    var probe = new Probe();
    for (NodeRecord node : findOldNodes()) {
      probe.pendingReplyCount++;
      boolean mayBeSender = request.mayComeFrom(node.address());
      context
          .rpc()
          .call(
              node.address(),
              new JoinRequest(/* isProbe= */ true),
              PROBE_TIMEOUT_NANOS,
              /* failureCount= */ 4,
              reply -> {
                probe.mayBeOldNode |=
                    reply instanceof JoinReply(NodeRecord other, _)
                        ? (mayBeSender || other.nodeId() == node.nodeId())
                            && other.featureLevel() < WriteTokenClock.FENCE_LEVEL
                        : mayBeSender;
                if (--probe.pendingReplyCount == 0 && probe.mayBeOldNode) {
                  probesByConnection.remove(connectionIdentity);
                }
              });
    }
    return probe;
  }
}
