package dev.coppice.server.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportChunk;
import dev.coppice.protocol.message.ImportMessage.ImportPart;
import dev.coppice.protocol.message.ImportMessage.ImportProgress;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ImportStep;
import dev.coppice.server.idshard.ShardImport;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Receives the parts of an import on an ID shard's leader, and commits each as one attachment. It
 * takes one at a time, so the staged rows do not change while it looks for repeated ids.
 */
final class PartReceiver implements GroupWorker {
  /** An incomplete upload whose sender is silent for this long gives way to others. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /**
   * An entry removes one row per this many bytes of a chunk, since each lookup may read the disk.
   */
  private static final int CHUNK_BYTES_PER_REPLACED_ID = 512;

  /** A request that waits until its sender can go on. */
  private record Poll(ImportPart part, Request request) {}

  private final LeaderTerm term;
  private final NodeContext context;
  private final IdShard shard;
  private final BuildSlots slots;
  private final List<Poll> polls = new ArrayList<>();
  private final Set<ImportPart> proposedEmptyParts = new HashSet<>();
  private @Nullable Upload upload;
  private long failedUploadId;
  private String failure = "";

  PartReceiver(LeaderTerm term, BuildSlots slots) {
    this.term = term;
    this.slots = slots;
    context = term.context();
    shard = (IdShard) term.replica().getMachine();
  }

  void handleChunk(ImportChunk chunk, Request request) {
    polls.add(new Poll(chunk.part(), request));
    Upload current = upload;
    PointRows rows = chunk.rows();
    if (current != null && current.part.equals(chunk.part())) {
      current.contactNanos = context.nanoTime();
      if (rows != null && current.getNextChunkIndex() == chunk.chunkIndex()) {
        current.addChunk(rows);
      }
    }
    answerPolls(/* isDue= */ false);
  }

  @Override
  public void tick() {
    Upload current = upload;
    if (current != null && current.isIdle()) {
      current.fail("its next chunk has not arrived in time");
    }
    answerPolls(/* isDue= */ true);
  }

  @Override
  public boolean isNeeded() {
    return term.isCurrent() && (upload != null || !polls.isEmpty() || shard.getImport() != null);
  }

  @Override
  public void close() {
    if (upload != null) {
      upload.builder.close();
    }
    polls.forEach(poll -> poll.request().reply(new RedirectReply(0, null)));
  }

  private void answerPolls(boolean isDue) {
    List<Poll> currentPolls = List.copyOf(polls);
    polls.clear();
    for (Poll poll : currentPolls) {
      Message reply = advancePart(poll.part(), isDue);
      if (reply == null) {
        polls.add(poll);
      } else {
        poll.request().reply(reply);
      }
    }
  }

  /** Starts the upload of {@code part} if it can. Returns null if the sender should wait. */
  private @Nullable Message advancePart(ImportPart part, boolean isDue) {
    ShardImport state = shard.getImport();
    if (state == null
        || state.getImportId() != part.importId()
        || part.importerIndex() >= state.getImporterCount()) {
      return createConflict("has no import with importId=" + part.importId());
    }
    long position = state.getPosition(part.importerIndex());
    if (position >= part.endPosition()) {
      return new ImportProgress(position, ImportProgress.NO_CHUNK, "");
    }
    if (position < part.startPosition() || state.isCommitted()) {
      return createConflict(
          "has the importer's rows up to position=%d, and cannot add those from startPosition=%d"
              .formatted(position, part.startPosition()));
    }
    if (part.uploadId() == failedUploadId && !failure.isEmpty()) {
      return new ImportProgress(position, ImportProgress.NO_CHUNK, failure);
    }
    if (part.chunkCount() == 0) {
      proposeEmptyPart(part);
    } else if (upload == null && term.isCurrent()) {
      upload = new Upload(part, state);
    }
    int nextChunkIndex =
        upload != null && upload.part.equals(part)
            ? upload.getNextChunkIndex()
            : ImportProgress.NO_CHUNK;
    return nextChunkIndex != ImportProgress.NO_CHUNK || isDue
        ? new ImportProgress(position, nextChunkIndex, "")
        : null;
  }

  /** It waits for no upload, since an importer may have rows for only a few of the shards. */
  private void proposeEmptyPart(ImportPart part) {
    if (term.isCurrent() && proposedEmptyParts.add(part)) {
      term.replica()
          .propose(
              new ImportStep(part, 0, new long[0], /* isLast= */ true).encodeCommand(),
              _ -> {
                proposedEmptyParts.remove(part);
                if (term.isCurrent()) {
                  answerPolls(/* isDue= */ false);
                }
              });
    }
  }

  private ErrorReply createConflict(String reason) {
    return new ErrorReply(
        ErrorCode.CONFLICT, "ID shard %d %s".formatted(shard.getShardIndex(), reason));
  }

  /** One part, from its claim of a slot until its entry is applied. */
  private final class Upload {
    final ImportPart part;
    final AttachmentBuilder builder;
    long contactNanos = context.nanoTime();
    private final ShardImport state;
    private final long version = shard.getImportVersion();
    private int chunkCount;
    private boolean awaitsChunk;

    Upload(ImportPart part, ShardImport state) {
      this.part = part;
      this.state = state;
      builder =
          new AttachmentBuilder(
              term,
              slots,
              context.createStore(shard.getCollection(), false),
              part.byteCount(),
              this::requestChunk,
              this::fail);
    }

    int getNextChunkIndex() {
      return awaitsChunk ? chunkCount : ImportProgress.NO_CHUNK;
    }

    boolean isIdle() {
      return chunkCount < part.chunkCount()
          && context.nanoTime() - contactNanos > IDLE_TIMEOUT_NANOS;
    }

    void addChunk(PointRows rows) {
      awaitsChunk = false;
      chunkCount++;
      try {
        Limits.checkFieldTypes(
            rows.ids(),
            rows.payloads(),
            shard.getEnforcedFields(),
            shard.getCollection().partitionKey());
      } catch (CoppiceException invalid) {
        polls
            .removeLast()
            .request()
            .reply(new ErrorReply(invalid.getCode(), String.valueOf(invalid.getMessage())));
        finish();
        return;
      }
      builder.addRows(rows, _ -> version, this::requestChunk);
    }

    void fail(String reason) {
      failedUploadId = part.uploadId();
      failure = "ID shard %d has not stored a part: %s".formatted(shard.getShardIndex(), reason);
      finish();
    }

    private void finish() {
      builder.close();
      upload = null;
      answerPolls(/* isDue= */ false);
    }

    private void requestChunk() {
      if (chunkCount == part.chunkCount()) {
        builder.flushRows(this::findReplacedIds);
      } else {
        awaitsChunk = true;

        answerPolls(/* isDue= */ false);
      }
    }

    private void findReplacedIds() {
      Snapshot stagedRows = state.getStagedRows().acquireSharedSnapshot();
      Snapshot partRows = builder.getStore().acquireSharedSnapshot();
      context
          .workers()
          .<Runnable>submit(
              Workers.Lane.COPY,
              () -> {
                try {
                  long[] ids = stagedRows.findSharedIds(partRows);
                  return () ->
                      builder.copyToMembers(attachmentId -> proposeStep(ids, 0, attachmentId));
                } catch (CorruptSegmentException corruption) {
                  return () -> {
                    fail(String.valueOf(corruption.getMessage()));
                    term.replica().dropAsCorrupt(corruption);
                  };
                }
              },
              next -> {
                stagedRows.release();
                partRows.release();
                if (builder.isOpen()) {
                  next.run();
                }
              });
    }

    /**
     * A row may be removed before the part is added only if the importer must still send its
     * replacement. That does not hold for a part that repeats stored positions.
     */
    private void proposeStep(long[] replacedIds, int firstIndex, long attachmentId) {
      int maxCount = Math.ceilDiv(context.tuning().chunkBytes(), CHUNK_BYTES_PER_REPLACED_ID);
      boolean isLast =
          replacedIds.length - firstIndex <= maxCount
              || part.startPosition() < state.getPosition(part.importerIndex());
      int endIndex = isLast ? replacedIds.length : firstIndex + maxCount;
      var step =
          new ImportStep(
              part,
              state.getPartCount(),
              Arrays.copyOfRange(replacedIds, firstIndex, endIndex),
              isLast);
      term.replica()
          .propose(
              step.encodeCommand(),
              isLast ? attachmentId : 0,
              reply -> {
                if (!builder.isOpen()) {
                  return;
                }
                if (reply instanceof ErrorReply error) {
                  fail(error.message());
                } else if (isLast) {
                  finish();
                } else {
                  proposeStep(replacedIds, endIndex, attachmentId);
                }
              });
    }
  }
}
