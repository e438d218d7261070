package dev.coppice.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.OpenRows;
import dev.coppice.server.message.RecoveryResult;
import dev.coppice.server.message.RecoveryResult.DamagedRow;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import dev.coppice.server.message.RecoveryResult.RowPage;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the rows of a cell or an ID shard: a selection from a snapshot, in pages, or by id. */
final class RowServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowServer.class);
  private static final long CURSOR_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** Bounds the time for which a page occupies a worker, in vector components. */
  private static final int MAX_SCANNED_COMPONENT_COUNT = 4 << 20;

  /** Belongs to the worker while it reads a page, because a routing tree is not thread-safe. */
  private final class Cursor {
    final CollectionSpec collection;
    final List<Snapshot> snapshots;
    final Deque<RowCursor> remainingCursors = new ArrayDeque<>();
    final int[] shardIndexes;
    final @Nullable RoutingTree tree;
    long lastUseNanos;

    Cursor(CollectionSpec collection, List<PointStore> stores, OpenRows open) {
      this.collection = collection;
      snapshots = stores.stream().map(PointStore::acquireSnapshot).toList();
      snapshots.forEach(snapshot -> remainingCursors.add(snapshot.openCursor()));
      shardIndexes = open.shardIndexes();
      tree =
          open.pathNodes().isEmpty()
              ? null
              : RoutingTree.create(collection.getRoutingDimension(), open.pathNodes());
    }

    boolean isInRegion(float[] routingVector) {
      return tree == null || tree.findLeaf(routingVector).owner() != TreeNode.NO_OWNER;
    }

    /** Adds the next selected rows to {@code page}. Returns false at the end of the snapshot. */
    boolean readRows(List<Insertion> page) {
      int dimension = collection.dimension();
      int maxRowCount = PointChanges.getMaxCount(context.tuning().chunkBytes(), dimension);
      float[] vector = new float[dimension];
      long payloadBytes = 0;
      for (int count = 0;
          count < MAX_SCANNED_COMPONENT_COUNT / dimension
              && page.size() < maxRowCount
              && payloadBytes < context.tuning().chunkBytes();
          count++) {
        while (!remainingCursors.isEmpty() && !remainingCursors.element().next()) {
          remainingCursors.remove();
        }
        if (remainingCursors.isEmpty()) {
          return false;
        }
        RowCursor rows = remainingCursors.element();
        // This verifies the row, whose id could otherwise be damaged and seem to be unselected.
        rows.copyVector(vector, 0);
        if (Arrays.binarySearch(shardIndexes, collection.findShardIndex(rows.getId())) >= 0
            && isInRegion(
                collection.partitionKey() == null
                    ? vector
                    : collection.getRoutingVector(vector, rows.getPayload()))) {
          page.add(
              new Insertion(rows.getId(), rows.getVersion(), 0, vector.clone(), rows.getPayload()));
          payloadBytes += page.getLast().payload().length;
        }
      }
      return true;
    }

    void release() {
      snapshots.forEach(Snapshot::release);
    }
  }

  private final NodeContext context;

  /** Each page gets a new cursor id, so a request whose reply was lost cannot skip a page. */
  private final Long2ObjectMap<Cursor> cursorsById = new Long2ObjectLinkedOpenHashMap<>();

  RowServer(NodeContext context) {
    this.context = context;
  }

  /** Returns the result of {@code read}, or a {@link DamagedRow}. */
  static RecoveryReply createReply(Supplier<RecoveryResult> read) {
    try {
      return new RecoveryReply(read.get());
    } catch (CorruptSegmentException e) {
      // The replica stays, because its other rows may be the last copy.
      LOGGER.error("A recovery has met a damaged row: {}", e.getMessage());
      return new RecoveryReply(new DamagedRow(String.valueOf(e.getMessage())));
    }
  }

  /** Looks {@code ids} up once that needs no disk read, if {@code isOpen} still holds. */
  void findRows(
      StateMachine machine, long[] ids, boolean isHalted, BooleanSupplier isOpen, Request request) {
    List<Snapshot> snapshots =
        getStores(machine, isHalted).stream().map(PointStore::acquireSnapshot).toList();
    context
        .workers()
        .submit(
            Workers.Lane.COPY,
            () -> {
              snapshots.forEach(snapshot -> snapshot.prefetchRows(ids));
              return true;
            },
            _ -> {
              snapshots.forEach(Snapshot::release);
              request.reply(
                  isOpen.getAsBoolean()
                      ? createReply(() -> lookUpRows(machine, ids, isHalted))
                      : new ErrorReply(ErrorCode.UNAVAILABLE, "the replica has been replaced"));
            });
  }

  private FoundRows lookUpRows(StateMachine machine, long[] ids, boolean isHalted) {
    List<PointStore> stores = getStores(machine, isHalted);
    var rows = new ArrayList<Row>();
    int count = 0;
    for (long payloadBytes = 0;
        count < ids.length && payloadBytes < context.tuning().chunkBytes();
        count++) {
      for (PointStore store : stores) {
        Row row = store.find(ids[count]);
        if (row != null) {
          rows.add(row);
          payloadBytes += row.payload().length;
        }
      }
    }
    return !isHalted && machine instanceof Cell cell
        ? new FoundRows(rows, cell.getWatermarks(), cell.getRegions().leafIds(), ids.length - count)
        : new FoundRows(rows, List.of(), new long[0], ids.length - count);
  }

  /**
   * The points of a halted cell's open handoff may be their only copy. So may the staged rows of a
   * halted ID shard, which has not always applied the outcome of their import.
   */
  private List<PointStore> getStores(StateMachine machine, boolean isHalted) {
    if (isHalted && machine instanceof IdShard shard) {
      return ShardRepair.listCommittedStores(
          shard, context.map().getCollections().getRecord(shard.getCollection().id()).getImport());
    }
    return isHalted ? machine.getStores() : machine.getStores().subList(0, 1);
  }

  void open(StateMachine machine, OpenRows open, Request request) {
    CollectionSpec collection =
        machine instanceof IdShard shard ? shard.getCollection() : ((Cell) machine).getCollection();
    var cursor = new Cursor(collection, getStores(machine, open.isHalted()), open);
    if (open.isHalted()) {
      sendPage(cursor, List.of(), List.of(), request);
    } else if (machine instanceof IdShard shard) {
      sendPage(
          cursor,
          List.of(ShardRepair.createWatermark(shard)),
          ShardRepair.findOpenMoves(shard, cursor::isInRegion),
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
        cursorsById.remove(cursorId).release();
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
            () ->
                createReply(
                    () -> {
                      var rows = new ArrayList<Insertion>();
                      long cursorId = cursor.readRows(rows) ? nextCursorId : 0;
                      return new RowPage(cursorId, rows, watermarks, openMoves);
                    }),
            reply -> {
              if (reply instanceof RecoveryReply(RowPage page) && page.cursorId() != 0) {
                cursor.lastUseNanos = context.nanoTime();
                cursorsById.put(page.cursorId(), cursor);
              } else {
                cursor.release();
              }
              request.reply(reply);
            });
  }
}
