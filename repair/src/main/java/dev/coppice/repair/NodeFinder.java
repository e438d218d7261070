package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.AddressProbe;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the member of this cluster that runs at an address. */
final class NodeFinder {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long START_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private NodeFinder() {}

  /**
   * Merges the member's map, and yields its record. A silent address counts as absent at {@code
   * deadlineNanos}. Fails if a member is still starting then, and after {@link
   * #START_TIMEOUT_NANOS}, because it must not be evicted.
   */
  static CompletableFuture<Optional<NodeRecord>> findNode(
      RepairCaller caller, String address, long deadlineNanos) {
    return findNode(
        caller, address, deadlineNanos, caller.context.nanoTime() + START_TIMEOUT_NANOS);
  }

  private static CompletableFuture<Optional<NodeRecord>> findNode(
      RepairCaller caller, String address, long deadlineNanos, long startDeadlineNanos) {
    var inspect = new InspectNode(caller.context.map().getVersion(), new long[0]);
    return caller
        .callAddress(address, 0, inspect, deadlineNanos)
        .thenCompose(
            reply ->
                (reply instanceof RedirectReply
                        ? isNonMember(caller, address)
                        : completedFuture(reply instanceof NoReply))
                    .thenCompose(
                        isAbsent -> {
                          if (isAbsent) {
                            return completedFuture(Optional.empty());
                          }
                          CompletableFuture<Message> lastReply =
                              reply instanceof RedirectReply
                                      && caller.context.nanoTime() < startDeadlineNanos
                                  ? caller.callAddress(address, 0, inspect, startDeadlineNanos)
                                  : completedFuture(reply);
                          return lastReply.thenApply(
                              last -> Optional.of(caller.mergeInspection(address, last).node()));
                        }));
  }

  /** Like {@link #findNode}, but makes one attempt, and fails at once if a member is starting. */
  static CompletableFuture<Optional<NodeRecord>> probeAddress(RepairCaller caller, String address) {
    long nowNanos = caller.context.nanoTime();
    return findNode(caller, address, nowNanos, nowNanos);
  }

  /** Yields whether the node belongs to another cluster, or has no data of any. */
  private static CompletableFuture<Boolean> isNonMember(RepairCaller caller, String address) {
    return AddressProbe.pingAddress(caller.context.rpc(), address)
        .thenCompose(
            reply -> {
              if (!(reply instanceof PingReply ping && ping.clusterId() == 0)) {
                // Every node of this cluster answers a ping.
                return completedFuture(reply instanceof RedirectReply);
              }
              return sendRequest(caller, address, new JoinRequest(/* isProbe= */ true))
                  .thenApply(
                      join ->
                          join instanceof JoinReply(NodeRecord node, var map)
                              && map == null
                              && caller.context.map().getNode(node.nodeId()) == null);
            });
  }

  private static CompletableFuture<Message> sendRequest(
      RepairCaller caller, String address, Message request) {
    var future = new CompletableFuture<Message>();
    caller.context.rpc().call(address, request, TIMEOUT_NANOS, future::complete);
    return future;
  }
}
