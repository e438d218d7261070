package dev.coppice.server.lookup;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.IdOrderCursor;
import dev.coppice.index.Row;
import dev.coppice.index.Snapshot;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lists or counts the matching points of an ID shard in the order of their ids. Each request reads
 * its own snapshot and does bounded work, so a node keeps nothing between two requests, and any
 * replica can continue.
 */
final class ShardScroller {
  private static final int MAX_OPEN_PAGE_COUNT = 256;

  /** What a row costs besides the evaluation of its payload, in bytes of payload. */
  private static final int ROW_COST_BYTES = 64;

  /** A request reads about this many chunks of payloads, which takes some tens of milliseconds. */
  private static final int MAX_SCANNED_CHUNK_COUNT = 16;

  private final NodeContext context;
  private final ShardAccess access;

  /** The pages that wait for a thread. One thread of the lane stays free for handoffs. */
  private final Deque<Runnable> queuedPages = new ArrayDeque<>();

  private int openPageCount;
  private int runningPageCount;

  ShardScroller(NodeContext context, ShardAccess access) {
    this.context = context;
    this.access = access;
  }

  void readPage(ScrollRequest message, Request request) {
    access.readShard(message.shardIndex(), request, replica -> openPage(replica, message, request));
  }

  private void openPage(Replica replica, ScrollRequest message, Request request) {
    if (openPageCount >= MAX_OPEN_PAGE_COUNT) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "the node already serves %d scrolls and counts".formatted(openPageCount));
    } else if (!access.redirectIfBehind(replica, request)) {
      openPageCount++;
      access.acquireSnapshot(
          replica,
          snapshot -> {
            queuedPages.add(() -> runPage(snapshot, message, request));
            startQueuedPages();
          },
          refusal -> {
            openPageCount--;
            request.reply(refusal);
          });
    }
  }

  private void startQueuedPages() {
    int maxCount = Math.max(1, context.workers().getParallelism(Workers.Lane.COPY) - 1);
    while (runningPageCount < maxCount && !queuedPages.isEmpty()) {
      runningPageCount++;
      queuedPages.remove().run();
    }
  }

  private void runPage(Snapshot snapshot, ScrollRequest message, Request request) {
    context
        .workers()
        .<Runnable>submit(
            Workers.Lane.COPY,
            () -> {
              try {
                ScrollReply reply = scanRows(snapshot, message, context.tuning().chunkBytes());
                return () -> request.reply(reply);
              } catch (CorruptSegmentException corruption) {
                return () -> access.reportCorruption(corruption, request);
              }
            },
            sendReply -> {
              snapshot.release();
              openPageCount--;
              runningPageCount--;
              sendReply.run();
              startQueuedPages();
            });
  }

  private static ScrollReply scanRows(Snapshot snapshot, ScrollRequest message, int chunkBytes) {
    Condition condition = message.condition();
    Projection projection = message.projection();
    var rows = new PointRowsBuilder(projection == null ? Projection.IDS : projection, chunkBytes);
    if (projection == null && condition == null && message.firstId() == 0) {
      return new ScrollReply(rows.build(), snapshot.getRowCount(), /* hasMore= */ false, 0);
    }
    ConditionEvaluator evaluator = condition == null ? null : new ConditionEvaluator(condition);
    boolean needsPayload =
        condition != null || (projection != null && projection.payloadSelection() != null);
    float[] vector = new float[snapshot.getDimension()];
    long remainingBytes = (long) MAX_SCANNED_CHUNK_COUNT * chunkBytes;
    int matchCount = 0;
    for (IdOrderCursor cursor = snapshot.openIdOrderCursor(message.firstId()); cursor.next(); ) {
      if (matchCount == message.limit() || rows.isFull() || remainingBytes <= 0) {
        return new ScrollReply(rows.build(), matchCount, /* hasMore= */ true, cursor.getId());
      }
      byte[] payload = needsPayload ? cursor.getPayload() : Row.NO_PAYLOAD;
      remainingBytes -= ROW_COST_BYTES + payload.length;
      if (evaluator == null || evaluator.matches(cursor.getId(), payload)) {
        matchCount++;
        if (projection != null) {
          if (projection.withVector()) {
            cursor.copyVector(vector, 0);
          }
          rows.addPoint(cursor.getId(), vector, payload);
        }
      }
    }
    return new ScrollReply(rows.build(), matchCount, /* hasMore= */ false, 0);
  }
}
