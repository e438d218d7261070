package dev.coppice.server.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.idshard.ShardBatch;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.intent.CellMonitor;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations.RequestKey;
import dev.coppice.server.write.order.WriteOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides, from the applied state of a shard, which waiting rows go into the next batch. */
final class BatchBuilder {
  /**
   * The rows of one request in the batch.
   *
   * @param isLast no other row of the request waits for acceptance
   * @param startCounter the request, and each earlier write of these rows' ids, had started by then
   */
  record AcceptedRows(PendingWrite write, IntList rows, boolean isLast, long startCounter) {}

  /** The least that a batch takes of a request, however small the chunks are. */
  private static final int MIN_SLICE_ROW_COUNT = 64;

  /** In a wide tree the first vector of a cluster can take milliseconds to route. */
  private static final long MAX_DURATION_NANOS = MILLISECONDS.toNanos(5);

  final List<ShardBatch.AcceptedWrite> writes = new ArrayList<>();
  final List<AcceptedRows> acceptedRows = new ArrayList<>();

  /** The leaf of each accepted vector, which saves routing it again. */
  final Long2ObjectMap<TreeNode> newLeaves = new Long2ObjectOpenHashMap<>();

  private final NodeContext context;
  private final ShardView view;

  private int maxRowCount;

  private final long deadlineNanos;

  /** The ids of this batch and of the requests that wait, so that each id is served in order. */
  private final LongSet reservedIds = new LongOpenHashSet();

  private final Set<RequestKey> requestKeys = new HashSet<>();
  private int rowCount;

  /** The size of the old and new payloads of the rows that have passed their checks. */
  private long payloadBytes;

  BatchBuilder(NodeContext context, ShardView view) {
    this.context = context;
    this.view = view;
    deadlineNanos = context.nanoTime() + MAX_DURATION_NANOS;
    maxRowCount = getMaxRowCount(context, view.getShard().getCollection());
  }

  /** Routing and applying half a chunk stalls the event loops for a few milliseconds. */
  static int getMaxRowCount(NodeContext context, CollectionSpec collection) {
    return Math.max(
        MIN_SLICE_ROW_COUNT,
        PointChanges.getMaxCount(context.tuning().chunkBytes() / 2, collection.dimension()));
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns an upper bound on the heap of the intents that the batch opens. */
  long getMaxIntentBytes() {
    return rowCount * Intent.getMaxHeapBytes(view.getShard().getCollection().dimension())
        + payloadBytes;
  }

  boolean isFull() {
    return rowCount >= maxRowCount;
  }

  /** Returns the ids that the batch accepts for any attempt of {@code message}. */
  long[] getAcceptedIds(WriteRequest message) {
    return writes.stream()
        .filter(
            accepted ->
                accepted.sequence() == message.sequence()
                    && accepted.clientId().equals(message.clientId()))
        .flatMapToLong(accepted -> Arrays.stream(accepted.ids()))
        .toArray();
  }

  /**
   * Accepts or refuses rows of {@code write}. Returns false if some must wait for a later batch.
   */
  boolean offerWrite(PendingWrite write) {
    boolean isWaiting = write.cells.pollProbes() || write.cells.pollBacklog(write.isOverdue());
    boolean isPartialAcceptanceDue = write.pollPartialAcceptance();
    WriteRequest message = write.message;
    if ((isWaiting && !isPartialAcceptanceDue)
        || !requestKeys.add(new RequestKey(message.clientId(), message.sequence()))) {
      return false;
    }
    boolean isDone =
        write.resolveEarlierAttempts()
            || write.refuseIfFenced()
            || write.refuseIfImporting()
            || write.refuseSessionGrowth()
            || write.refuseIfInvalid()
            || acceptRows(write, isPartialAcceptanceDue);
    write.resolver.endBatch();
    return isDone;
  }

  /** Ends the wait of a write for which the batch has no room, if it is overdue. */
  boolean refuseIfOverdue(PendingWrite write) {
    return write.isOverdue()
        && requestKeys.add(new RequestKey(write.message.clientId(), write.message.sequence()))
        && (write.resolveEarlierAttempts() || write.refuseIfOverdue());
  }

  private boolean acceptRows(PendingWrite write, boolean isPartialAcceptanceDue) {
    long[] ids = write.message.ids();
    var rows = new IntArrayList(ids.length);
    var remainingRows = new BitSet();
    boolean mustWait = false;
    boolean areAllWaitsBlocked = true;
    boolean mayAcceptPart = isPartialAcceptanceDue;
    for (int row = 0; row < ids.length; row++) {
      if (!write.isAccepted(row)) {
        Health health;
        boolean isContended = true;
        if (write.message.isConditional() && rows.size() >= maxRowCount) {
          health = Health.UNDECIDED;
          isContended = false;
        } else if (write.message.isConditional()
            && write.resolver.checkUnmatched(row, findRow(ids[row]))) {
          // It writes nothing, so it cannot replace a later write, and needs neither turn nor cell.
          health = Health.AVAILABLE;
        } else if (!write.awaitsReservedTurn(row) && write.refuseIfStale(row)) {
          health = Health.UNAVAILABLE;
        } else if (!view.getReservations().claimTurn(ids[row], write)) {
          health = Health.UNDECIDED;
          // The write whose turn it is may in turn wait for an id that this one holds.
          mayAcceptPart = true;
        } else if (!reservedIds.add(ids[row])) {
          health = Health.UNDECIDED;
        } else {
          health = rows.size() < maxRowCount ? checkRow(write, row) : Health.UNDECIDED;
          isContended = false;
        }
        boolean isRowBlocked = write.cells.pollRowBlocked() || isContended;
        areAllWaitsBlocked &= health != Health.UNDECIDED || isRowBlocked;
        if (health == Health.AVAILABLE) {
          rows.add(row);
        } else {
          remainingRows.set(row);
          mustWait |= health == Health.UNDECIDED;
        }
        if ((mustWait || !rows.isEmpty())
            && (payloadBytes >= context.tuning().chunkBytes() / 2
                || context.nanoTime() > deadlineNanos)) {
          maxRowCount = rows.size();
        }
      }
    }
    // The rows that would wait come again with the stale ones.
    mustWait &= !write.needsNewToken();
    if (mustWait) {
      boolean isSliceFull = !rows.isEmpty() && rows.size() >= maxRowCount;
      if (!isSliceFull && write.refuseIfOverdue()) {
        return true;
      }
      if (rows.isEmpty() || (!mayAcceptPart && rows.size() < maxRowCount)) {
        return rows.isEmpty() && areAllWaitsBlocked && write.refuseIfBlocking();
      }
      write.cells.startPartialAcceptance();
    } else if (!write.needsNewToken() && !write.skipsAllRows()) {
      context.counters().add(Counter.POINTS_REFUSED, remainingRows.cardinality());
    }
    if (rows.isEmpty()) {
      write.finishAcceptance();
    } else {
      writes.add(
          write.resolver.createAcceptedWrite(
              rows,
              remainingRows,
              view.getShard().getCollection().dimension(),
              write.contentHash,
              write.message.requirePrecondition().getFirstAttempt().startMillis(),
              write.getLoggedAliasHash()));
      acceptedRows.add(
          new AcceptedRows(write, rows, !mustWait, findLatestStartCounter(write, rows)));
      rowCount += rows.size();
    }
    return !mustWait;
  }

  private long findLatestStartCounter(PendingWrite write, IntList rows) {
    WriteOrder order = view.getShard().getOrder();
    long startCounter = write.getStartCounter();
    for (int index = 0; index < rows.size(); index++) {
      long id = write.message.ids()[rows.getInt(index)];
      startCounter = Math.max(startCounter, order.getLastStartCounter(id));
    }
    return startCounter;
  }

  /**
   * Checks that the id has no open intent, and that the cells of its two vectors have a majority.
   */
  private Health checkRow(PendingWrite write, int row) {
    WriteRequest message = write.message;
    long id = message.ids()[row];
    IntentTask openTask = view.getOpenTask(id);
    if (openTask != null) {
      return checkOpenTask(write, openTask);
    }
    Row old = findRow(id);
    if (old == null) {
      write.resolver.markAbsent(row);
    }
    if (!message.isDelete()) {
      if (message.isPayloadUpdate() && !write.tryMergePayload(row, requireNonNull(old))) {
        return Health.UNAVAILABLE;
      }
      byte[] payload = write.resolver.getNewPayload(row);
      TreeNode leaf =
          message.isPayloadUpdate()
              ? findLeaf(requireNonNull(old).vector(), payload)
              : write.cells.findNewLeaf(row, payload);
      newLeaves.put(id, leaf);
      Health health = write.cells.requireLeaf(leaf);
      if (health != Health.AVAILABLE) {
        return health;
      }
      if (write.cells.checkFullDisks(leaf)) {
        return Health.UNAVAILABLE;
      }
      if (write.cells.checkBacklog(leaf)) {
        return Health.UNDECIDED;
      }
    }
    if (write.refuseIfWriteDropped(row, old)) {
      return Health.UNAVAILABLE;
    }
    Health health = old == null ? Health.AVAILABLE : checkOldRow(write, row, old);
    if (health == Health.AVAILABLE) {
      payloadBytes +=
          write.resolver.getNewPayload(row).length + (old == null ? 0 : old.payload().length);
    }
    return health;
  }

  private @Nullable Row findRow(long id) {
    return view.getShard().getRows().find(id);
  }

  private TreeNode findLeaf(float[] vector, byte[] payload) {
    CollectionSpec collection = view.getShard().getCollection();
    return context
        .map()
        .getTree(collection.id())
        .findLeaf(collection.getRoutingVector(vector, payload));
  }

  private Health checkOldRow(PendingWrite write, int row, Row old) {
    if (write.refuseIfConflicting(row, old)) {
      return Health.UNAVAILABLE;
    }
    TreeNode oldLeaf = findLeaf(old.vector(), old.payload());
    Health health = write.cells.requireLeaf(oldLeaf);
    return health == Health.AVAILABLE && write.cells.checkBacklog(oldLeaf)
        ? Health.UNDECIDED
        : health;
  }

  /** A row waits for the id's open intent, however slow, unless that one needs a lost cell. */
  private Health checkOpenTask(PendingWrite write, IntentTask task) {
    write.cells.markRowBlocked();
    boolean isDelayed = context.nanoTime() - task.startNanos > CellMonitor.AVAILABLE_NANOS;
    return isDelayed
            && (write.cells.checkCell(task.getLastLeaf().owner()) == Health.UNAVAILABLE
                || write.cells.checkLeaf(task.getLastLeaf()) == Health.UNAVAILABLE)
        ? Health.UNAVAILABLE
        : Health.UNDECIDED;
  }
}
