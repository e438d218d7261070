package dev.coppice.client.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.ImportMessage.ImportStatus;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Backoff;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Repeats one request of an importer, through any node, until the directory's reply passes a test.
 */
final class DirectoryPoll {
  /** A node gives up on the directory after 1.5 s. */
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final MapSynchronizer synchronizer;
  private final ImportControl control;
  private final Predicate<BulkImport> isDone;
  private final long timeoutNanos;
  private final Backoff backoff = new Backoff(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  private final CompletableFuture<ImportStatus> result = new CompletableFuture<>();
  private long lastReplyNanos;

  /** The poll fails if the directory is silent, or reports a stall, for {@code timeoutNanos}. */
  DirectoryPoll(
      Rpc rpc,
      MapSynchronizer synchronizer,
      ImportControl control,
      Predicate<BulkImport> isDone,
      long timeoutNanos) {
    this.rpc = rpc;
    this.synchronizer = synchronizer;
    this.control = control;
    this.isDone = isDone;
    this.timeoutNanos = timeoutNanos;
    scheduler = rpc.getScheduler();
    lastReplyNanos = scheduler.nanoTime();
  }

  CompletableFuture<ImportStatus> start() {
    sendRequest();
    return result;
  }

  private void sendRequest() {
    rpc.call(
        synchronizer.chooseAnyAddress(),
        control,
        ATTEMPT_TIMEOUT_NANOS,
        /* failureCount= */ 2,
        this::handleReply);
  }

  private void handleReply(Message reply) {
    String failure = "";
    if (reply instanceof ImportStatus status) {
      if (isDone.test(status.state())) {
        result.complete(status);
        return;
      }
      lastReplyNanos = scheduler.nanoTime();
      failure =
          MILLISECONDS.toNanos(status.stallMillis()) > timeoutNanos ? status.stallReason() : "";
    } else if (reply instanceof ErrorReply error && Replies.isFinal(error.code())) {
      result.completeExceptionally(error.toException());
      return;
    } else if (scheduler.nanoTime() - lastReplyNanos > timeoutNanos) {
      failure = GroupCaller.createUnavailableError(Ids.DIRECTORY).message();
    }
    if (failure.isEmpty()) {
      scheduler.schedule(backoff.recordFailure(scheduler.getRandom()), this::sendRequest);
    } else {
      result.completeExceptionally(new CoppiceException(ErrorCode.UNAVAILABLE, failure));
    }
  }
}
