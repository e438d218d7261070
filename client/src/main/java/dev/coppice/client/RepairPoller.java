package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.message.AdminMessage.ApprovedRecoverRequest;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.AddressProbe;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts a repair on one node, and follows it to its end. */
final class RepairPoller {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Rpc rpc;
  private final String address;
  private final long timeoutNanos;
  private final Consumer<RecoveryReport> onProgress;
  private final CompletableFuture<RecoveryReport> result = new CompletableFuture<>();
  private long deadlineNanos;

  /** {@code timeoutNanos} bounds the time without a reply of the node at {@code address}. */
  RepairPoller(Rpc rpc, String address, long timeoutNanos, Consumer<RecoveryReport> onProgress) {
    this.rpc = rpc;
    this.address = address;
    this.timeoutNanos = timeoutNanos;
    this.onProgress = onProgress;
    deadlineNanos = rpc.getScheduler().nanoTime() + timeoutNanos;
  }

  CompletableFuture<RecoveryReport> start(RecoveryOptions options) {
    long runId = rpc.getScheduler().getRandom().nextLong();
    var request =
        new RecoverRequest(
            runId, options.isDryRun(), options.trustsDisks(), options.acceptsDataLoss());
    PlanApproval approval = options.approval();
    if (approval == null) {
      sendRequest(runId, request);
      return result;
    }
    // A partition may hide a running node from the coordinator, but not from this process.
    return AddressProbe.checkStopped(rpc, approval.evictedNodes(), /* allowsMembers= */ false)
        .thenCompose(
            _ -> {
              deadlineNanos = rpc.getScheduler().nanoTime() + timeoutNanos;
              sendRequest(runId, new ApprovedRecoverRequest(request, approval));
              return result;
            });
  }

  private void sendRequest(long runId, Message request) {
    rpc.call(address, request, timeoutNanos, reply -> handleReply(runId, request, reply));
  }

  /** A poll starts no run, so a node that has restarted does not evict others unasked. */
  private void handleReply(long runId, Message request, Message reply) {
    Scheduler scheduler = rpc.getScheduler();
    if (reply instanceof RecoverReply(RecoveryReport report)) {
      onProgress.accept(report);
      deadlineNanos = scheduler.nanoTime() + timeoutNanos;
      if (report.state() == State.SUCCEEDED || report.state() == State.FAILED) {
        result.complete(report);
      } else {
        scheduler.schedule(POLL_INTERVAL_NANOS, () -> sendRequest(runId, new RecoverPoll(runId)));
      }
    } else if (reply instanceof ErrorReply error && error.code() == ErrorCode.NOT_FOUND) {
      result.completeExceptionally(
          new CoppiceException(error.code(), error.message() + "; run the command again"));
    } else if (reply instanceof ErrorReply error && Replies.isUnsupported(error)) {
      result.completeExceptionally(
          new CoppiceException(
              error.code(),
              ("the coordinating node %s runs an earlier release, which cannot check an approved"
                      + " plan. Restart every present node with this release, without waiting for"
                      + " /readyz, and start again with a dry run. Nothing was changed")
                  .formatted(address)));
    } else if (reply instanceof ErrorReply error) {
      result.completeExceptionally(error.toException());
    } else if (scheduler.nanoTime() < deadlineNanos) {
      scheduler.schedule(POLL_INTERVAL_NANOS, () -> sendRequest(runId, request));
    } else {
      result.completeExceptionally(
          new CoppiceException(
              ErrorCode.UNAVAILABLE,
              "the coordinating node %s does not answer; run the command again"
                  .formatted(address)));
    }
  }
}
