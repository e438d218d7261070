package dev.coppice.client.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportChunk;
import dev.coppice.protocol.message.ImportMessage.ImportPart;
import dev.coppice.protocol.message.ImportMessage.ImportProgress;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sends one part to its ID shard's leader, and again to each new one, until it is committed. */
final class PartUpload {
  /** The heap that a node needs for a row, besides its vector and payload. */
  private static final int ROW_KEY_BYTES = 2 * Long.BYTES;

  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final GroupCaller caller;
  private final int shardIndex;
  private final ShardRows rows;
  private final BooleanSupplier isAbandoned;
  private final CompletableFuture<Long> storedPosition = new CompletableFuture<>();
  private ImportPart part;
  private long failureDeadlineNanos = Long.MAX_VALUE;

  /** {@code range} gives the import, the importer and the positions. */
  PartUpload(
      Scheduler scheduler,
      GroupCaller caller,
      int shardIndex,
      ImportPart range,
      ShardRows rows,
      BooleanSupplier isAbandoned) {
    this.scheduler = scheduler;
    this.caller = caller;
    this.shardIndex = shardIndex;
    this.rows = rows;
    this.isAbandoned = isAbandoned;
    part = range;
  }

  /** Yields the position up to which the shard has the importer's rows. */
  CompletableFuture<Long> start() {
    startAttempt();
    return storedPosition;
  }

  private void startAttempt() {
    part =
        new ImportPart(
            part.importId(),
            part.importerIndex(),
            part.startPosition(),
            part.endPosition(),
            scheduler.getRandom().nextLong(),
            rows.getChunkCount(),
            rows.getByteCount() + ROW_KEY_BYTES * rows.getRowCount());
    sendChunk(ImportProgress.NO_CHUNK);
  }

  private void sendChunk(int chunkIndex) {
    ImportChunk chunk;
    try {
      chunk =
          chunkIndex == ImportProgress.NO_CHUNK || isAbandoned.getAsBoolean()
              ? new ImportChunk(shardIndex, part, 0, null)
              : new ImportChunk(shardIndex, part, chunkIndex, rows.readChunk(chunkIndex));
    } catch (UncheckedIOException failure) {
      storedPosition.completeExceptionally(failure);
      return;
    }
    long nowNanos = scheduler.nanoTime();
    caller.callLeader(
        Ids.getShardGroupId(shardIndex),
        () -> chunk,
        nowNanos,
        nowNanos + ImportSession.MAX_STALL_NANOS,
        isAbandoned,
        outcome -> handleReply(outcome.reply()));
  }

  private void handleReply(Message reply) {
    if (!(reply instanceof ImportProgress progress)) {
      storedPosition.completeExceptionally(Replies.toError(reply).toException());
    } else if (progress.storedPosition() >= part.endPosition()) {
      storedPosition.complete(progress.storedPosition());
    } else if (progress.failure().isEmpty()) {
      sendChunk(progress.nextChunkIndex());
    } else if (scheduler.nanoTime() < failureDeadlineNanos) {
      failureDeadlineNanos =
          Math.min(failureDeadlineNanos, scheduler.nanoTime() + ImportSession.MAX_STALL_NANOS);
      scheduler.schedule(RETRY_DELAY_NANOS, this::startAttempt);
    } else {
      storedPosition.completeExceptionally(
          new CoppiceException(ErrorCode.UNAVAILABLE, progress.failure()));
    }
  }
}
