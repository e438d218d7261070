package dev.coppice.server.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRecovery;
import dev.coppice.server.message.NodeMessage.RecoveryReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.OpenRows;
import dev.coppice.server.message.RecoveryResult.RowPage;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves the selected rows of a snapshot of a cell or an ID shard, in pages. */
final class RowServer {
  private static final long CURSOR_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** Bounds the time for which a page occupies a worker, in vector components. */
  private static final int MAX_SCANNED_COMPONENT_COUNT = 4 << 20;

  /** Belongs to the worker while it reads a page, because a routing tree is not thread-safe. */
  private final class Cursor {
    final Snapshot snapshot;
    final RowCursor rows;
    final int[] shardIndexes;
    final @Nullable RoutingTree tree;
    long lastUseNanos;

    Cursor(Snapshot snapshot, OpenRows open) {
      this.snapshot = snapshot;
      rows = snapshot.openCursor();
      shardIndexes = open.shardIndexes();
      tree = open.pathNodes().isEmpty() ? null : RoutingTree.create(dimension, open.pathNodes());
    }

    boolean isInRegion(float[] vector) {
      return tree == null || tree.findLeaf(vector).owner() != TreeNode.NO_OWNER;
    }

    /** Adds the next selected rows to {@code page}. Returns false at the end of the snapshot. */
    boolean readRows(List<Insertion> page) {
      float[] vector = new float[dimension];
      for (int count = 0;
          count < MAX_SCANNED_COMPONENT_COUNT / dimension && page.size() < maxRowCount;
          count++) {
        if (!rows.next()) {
          return false;
        }
        if (Arrays.binarySearch(shardIndexes, Ids.findShardIndex(rows.getId(), shardCount)) >= 0) {
          rows.copyVector(vector, 0);
          if (isInRegion(vector)) {
            page.add(new Insertion(rows.getId(), rows.getVersion(), 0, vector.clone()));
          }
        }
      }
      return true;
    }
  }

  private final NodeContext context;
  private final int dimension;
  private final int shardCount;
  private final int maxRowCount;

  /** Each page gets a new cursor id, so a request whose reply was lost cannot skip a page. */
  private final Long2ObjectMap<Cursor> cursorsById = new Long2ObjectLinkedOpenHashMap<>();

  RowServer(NodeContext context) {
    this.context = context;
    dimension = context.getSettings().dimension();
    shardCount = context.getSettings().shardCount();
    maxRowCount = PointChanges.getMaxCount(context.tuning().chunkBytes(), dimension);
  }

  void open(StateMachine machine, OpenRows open, Request request) {
    var cursor = new Cursor(machine.getStores().getFirst().acquireSnapshot(), open);
    if (machine instanceof IdShard shard) {
      sendPage(
          cursor,
          List.of(ShardRecovery.createWatermark(shard)),
          ShardRecovery.findOpenMoves(shard, cursor::isInRegion),
          request);
    } else {
      sendPage(cursor, ((Cell) machine).getWatermarks(), List.of(), request);
    }
  }

  void readPage(long cursorId, Request request) {
    Cursor cursor = cursorsById.remove(cursorId);
    if (cursor == null) {
      request.replyError(ErrorCode.NOT_FOUND, "the cursor has expired");
    } else {
      sendPage(cursor, List.of(), List.of(), request);
    }
  }

  void expireCursors() {
    for (long cursorId : cursorsById.keySet().toLongArray()) {
      if (context.nanoTime() - cursorsById.get(cursorId).lastUseNanos > CURSOR_TIMEOUT_NANOS) {
        cursorsById.remove(cursorId).snapshot.release();
      }
    }
  }

  private void sendPage(
      Cursor cursor, List<Watermark> watermarks, List<Row> openMoves, Request request) {
    long nextCursorId = context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    context
        .workers()
        .<Message>submit(
            Workers.Lane.COPY,
            () -> {
              var rows = new ArrayList<Insertion>();
              try {
                long cursorId = cursor.readRows(rows) ? nextCursorId : 0;
                return new RecoveryReply(new RowPage(cursorId, rows, watermarks, openMoves));
              } catch (CorruptSegmentException e) {
                return new ErrorReply(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
              }
            },
            reply -> {
              if (reply instanceof RecoveryReply(RowPage page) && page.cursorId() != 0) {
                cursor.lastUseNanos = context.nanoTime();
                cursorsById.put(page.cursorId(), cursor);
              } else {
                cursor.snapshot.release();
              }
              request.reply(reply);
            });
  }
}
