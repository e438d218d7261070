package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.RecoveryCall;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryCall.ReadRows;
import dev.coppice.server.message.RecoveryResult;
import dev.coppice.server.message.RecoveryResult.Applied;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The coordinator's calls to nodes and groups. One that fails throws a {@link CoppiceException}.
 */
final class RepairCaller {
  /** Long enough for an election, or for the restart of a node. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(20);

  /** The calls in flight in a step that concerns every node or every group. */
  static final int MAX_CALL_COUNT = 256;

  static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** Lets a peer be unresponsive for 2 s before an attempt ends. */
  private static final int FAILURE_COUNT = 4;

  final NodeContext context;
  final Scheduler scheduler;

  /** That of the run's latest {@link Recovery} fact, or 0 while it plans. */
  long recoveryVersion;

  RepairCaller(NodeContext context) {
    this.context = context;
    scheduler = context.scheduler();
  }

  static CoppiceException createFailure(String message) {
    return new CoppiceException(ErrorCode.UNAVAILABLE, message);
  }

  /** Returns the result in {@code reply}, which {@code source} has sent. */
  static <T extends RecoveryResult> T getResult(Message reply, Class<T> type, String source) {
    if (reply instanceof RecoveryReply(RecoveryResult result) && type.isInstance(result)) {
      return type.cast(result);
    }
    throw createFailure(source, reply);
  }

  static CoppiceException createFailure(String source, Message reply) {
    return createFailure(
        switch (reply) {
          case ErrorReply error -> "a call to %s failed: %s".formatted(source, error.message());
          case NoReply _ -> source + " did not answer";
          case RedirectReply _ -> source + " does not serve requests now";
          default -> "%s replied %s".formatted(source, reply);
        });
  }

  <T> CompletableFuture<Void> forEach(Collection<T> items, Function<T, CompletableFuture<?>> task) {
    return Futures.forEach(scheduler, items, MAX_CALL_COUNT, task);
  }

  /** Yields the first reply of a node that is ready, or else the last one before the deadline. */
  CompletableFuture<Message> callAddress(
      String address, long groupId, RecoveryCall call, long deadlineNanos) {
    return callOnce(address, groupId, call, deadlineNanos - context.nanoTime())
        .thenCompose(
            reply ->
                (reply instanceof NoReply || reply instanceof RedirectReply)
                        && context.nanoTime() < deadlineNanos
                    ? Futures.delay(scheduler, RETRY_DELAY_NANOS)
                        .thenCompose(_ -> callAddress(address, groupId, call, deadlineNanos))
                    : completedFuture(reply));
  }

  /** Has {@code call} take effect on each of {@code nodes}. */
  CompletableFuture<Void> applyOnNodes(Collection<NodeRecord> nodes, RecoveryCall call) {
    return forEach(
        nodes,
        node ->
            callAddress(node.address(), 0, call, createDeadline())
                .thenAccept(
                    reply -> {
                      String source = "node " + node.address();
                      if (getResult(reply, Applied.class, source).nodeId() != node.nodeId()) {
                        throw createFailure(source + " has lost its data");
                      }
                    }));
  }

  /** Merges the node's map, and yields the state of its replicas of {@code groupIds}. */
  CompletableFuture<NodeInspection> inspectNode(NodeRecord node, long[] groupIds) {
    var call = new InspectNode(context.map().getVersion(), groupIds);
    return callAddress(node.address(), 0, call, createDeadline())
        .thenApply(reply -> mergeInspection(node.address(), reply));
  }

  NodeInspection mergeInspection(String address, Message reply) {
    NodeInspection inspection = getResult(reply, NodeInspection.class, "node " + address);
    context.map().merge(inspection.map());
    return inspection;
  }

  CompletableFuture<?> waitForQuorum(long groupId) {
    return callLeader(groupId, () -> new QuorumProbe(groupId), createDeadline())
        .thenAccept(
            outcome -> {
              if (outcome.reply() instanceof ErrorReply error) {
                throw error.toException();
              }
            });
  }

  CompletableFuture<GroupCaller.Outcome> callLeader(
      long groupId, Supplier<Message> createRequest, long deadlineNanos) {
    var future = new CompletableFuture<GroupCaller.Outcome>();
    context.caller().callLeader(groupId, createRequest, deadlineNanos, future::complete);
    return future;
  }

  CompletableFuture<GroupCaller.Outcome> callLeader(long groupId, RecoveryCall call) {
    return callLeader(
        groupId, () -> new RecoveryRequest(groupId, recoveryVersion, call), createDeadline());
  }

  long createDeadline() {
    return context.nanoTime() + TIMEOUT_NANOS;
  }

  CompletableFuture<Message> callOnce(
      String address, long groupId, RecoveryCall call, long timeoutNanos) {
    var future = new CompletableFuture<Message>();
    long maxTimeoutNanos = call instanceof ReadRows ? TIMEOUT_NANOS : ATTEMPT_TIMEOUT_NANOS;
    context
        .rpc()
        .call(
            address,
            new RecoveryRequest(groupId, recoveryVersion, call),
            Math.clamp(timeoutNanos, 5 * RETRY_DELAY_NANOS, maxTimeoutNanos),
            FAILURE_COUNT,
            future::complete);
    return future;
  }
}
