package dev.coppice.server.lookup;

import dev.coppice.index.IdOrderCursor;
import dev.coppice.index.Row;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.CountReply;
import dev.coppice.protocol.message.LookupMessage.CountRequest;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SnapshotReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;

/**
 * Counts the matching points of an ID shard, or lists them in the order of their ids. Each request
 * reads its own snapshot, so a node keeps nothing between two requests, and any replica can
 * continue.
 */
final class ShardScroller {
  private static final int MAX_OPEN_PAGE_COUNT = 256;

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
    access.readShard(
        message.shardIndex(),
        request,
        replica -> openPage(replica, snapshot -> listRows(snapshot, message), request));
  }

  void countPoints(CountRequest message, Request request) {
    access.readShard(
        message.shardIndex(),
        request,
        replica ->
            openPage(
                replica,
                snapshot -> new CountReply(snapshot.countMatches(message.condition())),
                request));
  }

  private void openPage(Replica replica, Function<Snapshot, Message> read, Request request) {
    if (openPageCount >= MAX_OPEN_PAGE_COUNT) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "the node already serves %d scrolls and counts".formatted(openPageCount));
    } else if (!access.redirectIfBehind(replica, request)) {
      openPageCount++;
      access.acquireSnapshot(
          replica,
          snapshot -> {
            queuedPages.add(() -> runPage(snapshot, read, request));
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

  private void runPage(Snapshot snapshot, Function<Snapshot, Message> read, Request request) {
    SnapshotReads.submitRead(
        context.workers(),
        () -> read.apply(snapshot),
        reply -> closePage(snapshot, () -> request.reply(reply)),
        corruption -> closePage(snapshot, () -> access.reportCorruption(corruption, request)));
  }

  private void closePage(Snapshot snapshot, Runnable sendReply) {
    snapshot.release();
    openPageCount--;
    runningPageCount--;
    sendReply.run();
    startQueuedPages();
  }

  private ScrollReply listRows(Snapshot snapshot, ScrollRequest message) {
    Projection projection = message.projection();
    var rows = new PointRowsBuilder(projection, context.tuning().chunkBytes());
    float[] vector = new float[snapshot.getDimension()];
    IdOrderCursor cursor = snapshot.openIdOrderCursor(message.firstId(), message.condition());
    for (int count = 0; cursor.next(); count++) {
      if (count == message.limit() || rows.isFull()) {
        return new ScrollReply(rows.build(), /* hasMore= */ true, cursor.getId());
      }
      if (projection.withVector()) {
        cursor.copyVector(vector, 0);
      }
      rows.addPoint(
          cursor.getId(),
          vector,
          projection.payloadSelection() == null ? Row.NO_PAYLOAD : cursor.getPayload());
    }
    return new ScrollReply(rows.build(), /* hasMore= */ false, 0);
  }
}
