package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.CursorAction;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SnapshotReads;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Serves the pages of exports, each of which reads one snapshot of an ID shard. */
final class ShardExporter {
  private static final long CURSOR_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final int MAX_CURSOR_COUNT = 64;

  private record Export(Snapshot snapshot, RowCursor cursor, long lastUseNanos) {}

  private final NodeContext context;
  private final ShardAccess access;

  /** Each page gets a new cursor id, so a request whose reply was lost cannot skip a page. */
  private final Long2ObjectMap<Export> exports = new Long2ObjectLinkedOpenHashMap<>();

  /**
   * The pages that wait for intents or a worker, or are being read. Their cursors are not in the
   * map.
   */
  private int openPageCount;

  ShardExporter(NodeContext context, ShardAccess access) {
    this.context = context;
    this.access = access;
  }

  void exportPage(ExportRequest message, Request request) {
    if (message.cursorId() != 0 || message.action() != null) {
      Export export = exports.remove(message.cursorId());
      if (export == null) {
        request.replyError(ErrorCode.NOT_FOUND, "the export cursor has expired");
      } else if (message.action() == CursorAction.RENEW) {
        exports.put(
            message.cursorId(), new Export(export.snapshot(), export.cursor(), context.nanoTime()));
        request.reply(new OkReply());
      } else if (message.action() == CursorAction.RELEASE) {
        export.snapshot().release();
        request.reply(new OkReply());
      } else {
        readPage(export.snapshot(), export.cursor(), request);
      }
    } else {
      access.readShard(message.shardIndex(), request, replica -> startExport(replica, request));
    }
  }

  private void startExport(Replica replica, Request request) {
    int exportCount = exports.size() + openPageCount;
    if (exportCount >= MAX_CURSOR_COUNT) {
      request.replyError(
          ErrorCode.OVERLOADED, "the node already serves %d exports".formatted(exportCount));
    } else {
      openPageCount++;
      access.acquireSnapshot(
          replica,
          snapshot -> {
            openPageCount--;
            readPage(snapshot, snapshot.openCursor(), request);
          },
          refusal -> {
            openPageCount--;
            request.reply(refusal);
          });
    }
  }

  boolean hasOpenExport() {
    return !exports.isEmpty() || openPageCount > 0;
  }

  void expireCursors() {
    for (long cursorId : exports.keySet().toLongArray()) {
      if (context.nanoTime() - exports.get(cursorId).lastUseNanos() > CURSOR_TIMEOUT_NANOS) {
        exports.remove(cursorId).snapshot().release();
      }
    }
  }

  private void readPage(Snapshot snapshot, RowCursor cursor, Request request) {
    int dimension = snapshot.getDimension();
    int maxCount = PointChanges.getMaxCount(4 * context.tuning().chunkBytes(), dimension);
    long nextCursorId = context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    openPageCount++;
    SnapshotReads.submitRead(
        context.workers(),
        () -> copyRows(cursor, dimension, maxCount, nextCursorId),
        page -> {
          openPageCount--;
          sendPage(page, snapshot, cursor, request);
        },
        corruption -> {
          openPageCount--;
          snapshot.release();
          access.reportCorruption(corruption, request);
        });
  }

  private ExportReply copyRows(RowCursor cursor, int dimension, int maxCount, long nextCursorId) {
    var ids = new LongArrayList();
    float[] vectors = new float[maxCount * dimension];
    var payloads = new ArrayList<byte[]>();
    long payloadBytes = 0;
    boolean isFull = false;
    while (!isFull && cursor.next()) {
      cursor.copyVector(vectors, ids.size() * dimension);
      ids.add(cursor.getId());
      payloads.add(cursor.getPayload());
      payloadBytes += payloads.getLast().length;
      isFull = ids.size() == maxCount || payloadBytes >= context.tuning().chunkBytes();
    }
    return new ExportReply(
        isFull ? nextCursorId : 0,
        ids.toLongArray(),
        Arrays.copyOf(vectors, ids.size() * dimension),
        payloadBytes == 0 ? List.of() : payloads);
  }

  private void sendPage(ExportReply page, Snapshot snapshot, RowCursor cursor, Request request) {
    if (page.cursorId() == 0) {
      snapshot.release();
    } else {
      exports.put(page.cursorId(), new Export(snapshot, cursor, context.nanoTime()));
    }
    request.reply(page);
  }
}
