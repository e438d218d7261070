package dev.coppice.server.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.CursorAction;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Serves gets and exports from the local replicas of ID shards. */
public final class ShardReader {
  private static final long CURSOR_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final int MAX_CURSOR_COUNT = 64;

  private record Export(Snapshot snapshot, RowCursor cursor, long lastUseNanos) {}

  private final NodeContext context;
  private final ReplicaSet replicas;

  /** Each page gets a new cursor id, so a request whose reply was lost cannot skip a page. */
  private final Long2ObjectMap<Export> exports = new Long2ObjectLinkedOpenHashMap<>();

  /**
   * The pages that wait for intents or a worker, or are being read. Their cursors are not in the
   * map.
   */
  private int openPageCount;

  public ShardReader(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  public void getPoint(GetRequest message, Request request) {
    int shardIndex =
        context
            .map()
            .getCollections()
            .getRecord(request.getCollectionId())
            .spec()
            .findShardIndex(message.id());
    replicas.runAfterPrefetch(
        Ids.getShardGroupId(shardIndex),
        () -> new long[] {message.id()},
        () -> readShard(shardIndex, request, replica -> readPoint(replica, message, request)));
  }

  private void readPoint(Replica replica, GetRequest message, Request request) {
    var shard = (IdShard) replica.getMachine();
    Intent intent = shard.findOpenIntent(message.id());
    if (intent == null) {
      Row row = shard.getRows().find(message.id());
      request.reply(new GetReply(row == null ? null : row.vector()));
      return;
    }
    var barrier =
        new IntentBarrier(
            context.scheduler(),
            replica,
            List.of(intent),
            isApplied ->
                request.reply(
                    isApplied ? new GetReply(intent.newVector()) : createFailure(replica, intent)));
    // Deferred, because a read may complete inside a call of the Raft node.
    context.scheduler().defer(barrier::start);
    forwardToLeader(replica, message, request, barrier);
  }

  private static Message createFailure(Replica replica, Intent intent) {
    return replica.isClosed()
        ? replica.createReadFailure()
        : new ErrorReply(
            ErrorCode.UNAVAILABLE,
            "id=%s has an unfinished write, whose cell is unavailable or has not answered in time"
                .formatted(Long.toUnsignedString(intent.id())));
  }

  /** A follower learns of a completion up to 500 ms after the write's acknowledgment. */
  private void forwardToLeader(
      Replica replica, GetRequest message, Request request, IntentBarrier barrier) {
    long leaderNodeId = replicas.createRedirect(replica.getGroupId()).leaderNodeId();
    String address = context.map().getAddress(leaderNodeId);
    if (address == null || leaderNodeId == context.nodeId()) {
      return;
    }
    context
        .rpc()
        .call(
            address,
            request.addRoute(message),
            IntentBarrier.TIMEOUT_NANOS,
            reply -> {
              boolean isFinal =
                  reply instanceof GetReply
                      || (reply instanceof ErrorReply error
                          && error.code() == ErrorCode.UNAVAILABLE);
              if (isFinal && barrier.tryCancel()) {
                request.reply(reply);
              }
            });
  }

  public void exportPage(ExportRequest message, Request request) {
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
      readShard(message.shardIndex(), request, replica -> startExport(replica, request));
    }
  }

  private void startExport(Replica replica, Request request) {
    int exportCount = exports.size() + openPageCount;
    if (exportCount >= MAX_CURSOR_COUNT) {
      request.replyError(
          ErrorCode.OVERLOADED, "the node already serves %d exports".formatted(exportCount));
    } else {
      var shard = (IdShard) replica.getMachine();
      Snapshot snapshot = shard.getRows().acquireSnapshot();
      openPageCount++;
      var barrier =
          new IntentBarrier(
              context.scheduler(),
              replica,
              shard.getOpenIntents(),
              isApplied -> {
                if (isApplied) {
                  openPageCount--;
                  readPage(snapshot, snapshot.openCursor(), request);
                } else {
                  replica.read(
                      hasMajority -> refuseExport(hasMajority, replica, snapshot, request));
                }
              });
      context.scheduler().defer(barrier::start);
    }
  }

  /**
   * Clients retry {@code OVERLOADED} and keep its message, whereas they report a repeated {@code
   * UNAVAILABLE} as the loss of the shard's majority.
   */
  private void refuseExport(
      boolean hasMajority, Replica replica, Snapshot snapshot, Request request) {
    openPageCount--;
    snapshot.release();
    if (hasMajority) {
      request.replyError(
          ErrorCode.OVERLOADED,
          "%s has an unfinished write, whose cell is unavailable or has not answered in time"
              .formatted(Ids.formatGroup(replica.getGroupId())));
    } else {
      request.reply(replica.createReadFailure());
    }
  }

  public void expireCursors() {
    for (long cursorId : exports.keySet().toLongArray()) {
      if (context.nanoTime() - exports.get(cursorId).lastUseNanos() > CURSOR_TIMEOUT_NANOS) {
        exports.remove(cursorId).snapshot().release();
      }
    }
  }

  private void readShard(int shardIndex, Request request, Consumer<Replica> onReady) {
    long groupId = Ids.getShardGroupId(shardIndex);
    Replica replica = replicas.getServing(groupId);
    if (replica == null) {
      request.reply(replicas.createRedirect(groupId));
    } else {
      replica.read(
          request,
          () -> {
            try {
              onReady.accept(replica);
            } catch (CorruptSegmentException corruption) {
              reportCorruption(corruption, request);
            }
          });
    }
  }

  private void reportCorruption(CorruptSegmentException corruption, Request request) {
    // Deferred, because a read may complete inside a call of the Raft node.
    context.scheduler().defer(() -> replicas.getScrubber().removeUsers(corruption.getFileId()));
    request.replyError(ErrorCode.UNAVAILABLE, "a replica is damaged: " + corruption.getMessage());
  }

  private void readPage(Snapshot snapshot, RowCursor cursor, Request request) {
    int dimension = snapshot.getDimension();
    int maxCount = PointChanges.getMaxCount(4 * context.tuning().chunkBytes(), dimension);
    long nextCursorId = context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    openPageCount++;
    context
        .workers()
        .<Runnable>submit(
            Workers.Lane.COPY,
            () -> {
              try {
                ExportReply page = copyRows(cursor, dimension, maxCount, nextCursorId);
                return () -> sendPage(page, snapshot, cursor, request);
              } catch (CorruptSegmentException corruption) {
                return () -> {
                  snapshot.release();
                  reportCorruption(corruption, request);
                };
              }
            },
            onRead -> {
              openPageCount--;
              onRead.run();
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
    if (!page.payloads().isEmpty() && !((ExportRequest) request.getMessage()).acceptsPayloads()) {
      snapshot.release();
      request.replyError(
          ErrorCode.INVALID_ARGUMENT,
          "points have payloads, which this client would drop; export with release 0.7.0 or later");
      return;
    }
    if (page.cursorId() == 0) {
      snapshot.release();
    } else {
      exports.put(page.cursorId(), new Export(snapshot, cursor, context.nanoTime()));
    }
    request.reply(page);
  }
}
