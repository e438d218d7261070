package dev.coppice.server.lookup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.IdOrderCursor;
import dev.coppice.index.Row;
import dev.coppice.index.Snapshot;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.CountReply;
import dev.coppice.protocol.message.LookupMessage.FilterUnknown;
import dev.coppice.protocol.message.LookupMessage.PolledScan;
import dev.coppice.protocol.message.LookupMessage.ScanPending;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.LookupMessage.ShardScan;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the matching points of an ID shard, or lists them in the order of their ids. Each page
 * reads its own snapshot, so any replica can continue. A page runs only while its caller asks for
 * it.
 */
final class ShardScroller {
  /**
   * After a {@link ScanPending}, a caller that still waits repeats its request within this time.
   */
  private static final long POLL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The longest attempt of a client of 0.7.0, which does not poll. */
  private static final long UNPOLLED_TIMEOUT_NANOS = SECONDS.toNanos(32);

  /** The bitmaps of a page, and what its snapshot keeps of the shard's buffers. */
  private static final int PAGE_BYTES = 64 << 10;

  private static final ErrorReply NO_MEMORY_REPLY =
      new ErrorReply(ErrorCode.OVERLOADED, "the node has no memory for another scroll or count");

  private final NodeContext context;
  private final ShardAccess access;

  /** Shared filters, replies, and the pages that have exceeded no work limit. */
  private final MemoryBudget budget;

  /** The other pages, which may wait for long, and must not take the memory of cheap ones. */
  private final MemoryBudget slowPageBudget;

  private final SharedFilters filters;
  private final ShardScanQueue queue;
  private final Map<Long, Page> pagesByScanId = new HashMap<>();

  ShardScroller(NodeContext context, ShardAccess access) {
    this.context = context;
    this.access = access;
    NodeMemory memory = context.getMemory();
    budget = memory.openAccount(Priority.REQUEST, memory.getHeapBytes() / 8);
    slowPageBudget = memory.openAccount(Priority.REQUEST, memory.getHeapBytes() / 8);
    filters = new SharedFilters(context.scheduler(), budget);
    queue = new ShardScanQueue(context.workers());
  }

  /** Serves a request whose caller does not poll. */
  void scanShard(ShardScan scan, Request request) {
    scanShard(new PolledScan(scan, 0, 0, 0, /* isLeaderUnreachable= */ false), request);
  }

  void scanShard(PolledScan message, Request request) {
    Page running = pagesByScanId.get(message.scanId());
    if (running != null && running.message.shardIndex() == message.shardIndex()) {
      running.awaitReply(request);
      return;
    }
    Condition condition = message.scan().condition();
    try {
      Limits.checkCondition(condition);
    } catch (CoppiceException invalid) {
      request.reply(invalid.toReply());
      return;
    }
    SharedFilters.Entry filter = null;
    if (message.filterId() != 0) {
      filter =
          condition == null
              ? filters.acquireFilter(message.filterId())
              : filters.acquireFilter(message.filterId(), condition);
      if (filter == null) {
        request.reply(condition == null ? new FilterUnknown() : NO_MEMORY_REPLY);
        return;
      }
    }
    new Page(message, filter).open(request);
  }

  void expireFilters() {
    filters.expireFilters();
  }

  /** One count or page, from its admission until its reply has been fetched or is not needed. */
  private final class Page implements ShardScanQueue.Scan {
    final PolledScan message;
    private final SharedFilters.@Nullable Entry sharedFilter;
    private final @Nullable Condition condition;
    private MemoryBudget pageBudget = budget;
    private long chargedBytes;
    private long reservedReplyBytes;
    private @Nullable Snapshot snapshot;
    private @Nullable Request waitingRequest;
    private @Nullable Message reply;
    private Scheduler.@Nullable Timer timer;
    private volatile boolean isCancelled;

    Page(PolledScan message, SharedFilters.@Nullable Entry sharedFilter) {
      this.message = message;
      this.sharedFilter = sharedFilter;
      condition = sharedFilter == null ? message.scan().condition() : sharedFilter.condition;
    }

    void open(Request request) {
      long byteCount =
          PAGE_BYTES + (sharedFilter == null && condition != null ? condition.estimateBytes() : 0);
      if (!budget.tryAcquire(byteCount)) {
        close();
        request.reply(NO_MEMORY_REPLY);
        return;
      }
      chargedBytes = byteCount;
      Request refusable = new ObservedRequest(request, this::close);
      access.readShard(
          message.shardIndex(), refusable, replica -> acquireSnapshot(replica, request, refusable));
    }

    @Override
    public boolean tryReserveReply() {
      long byteCount =
          message.scan() instanceof ScrollRequest scroll
              ? scroll
                  .projection()
                  .getMaxReplyBytes(scroll.limit(), requireNonNull(snapshot).getDimension())
              : 0;
      if (!budget.tryAcquire(byteCount)) {
        onEnd(NO_MEMORY_REPLY);
        return false;
      }
      reservedReplyBytes = byteCount;
      return true;
    }

    @Override
    public boolean tryPrepareRestart() {
      budget.release(reservedReplyBytes);
      reservedReplyBytes = 0;
      pageBudget.release(chargedBytes);
      pageBudget = slowPageBudget;
      if (!pageBudget.tryAcquire(chargedBytes)) {
        chargedBytes = 0;
        onEnd(NO_MEMORY_REPLY);
        return false;
      }
      return true;
    }

    private void acquireSnapshot(Replica replica, Request request, Request refusable) {
      if (!message.isLeaderUnreachable() && access.redirectIfBehind(replica, refusable)) {
        return;
      }
      access.acquireSnapshot(
          replica,
          acquired -> {
            snapshot = acquired;
            if (message.scanId() != 0) {
              pagesByScanId.put(message.scanId(), this);
            }
            awaitReply(request);
            queue.addScan(this);
          },
          refusable::reply);
    }

    /** A caller that repeats its request no longer waits for the earlier one. */
    void awaitReply(Request request) {
      if (reply != null) {
        request.reply(reply);
        close();
        return;
      }
      waitingRequest = request;
      if (message.scanId() == 0) {
        setTimer(UNPOLLED_TIMEOUT_NANOS, this::cancel);
        return;
      }
      setTimer(
          MILLISECONDS.toNanos(Math.clamp(message.waitMillis(), 1, Limits.MAX_TIMEOUT_MILLIS)),
          () -> {
            waitingRequest = null;
            request.reply(new ScanPending());
            setTimer(POLL_TIMEOUT_NANOS, this::cancel);
          });
    }

    private void cancel() {
      isCancelled = true;
      pagesByScanId.remove(message.scanId(), this);
      if (waitingRequest != null) {
        waitingRequest.replyError(
            ErrorCode.DEADLINE_EXCEEDED,
            "the filter took too long in ID shard " + message.shardIndex());
      }
      if (reply != null) {
        close();
      } else {
        queue.removeScan(this);
      }
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public Message readRows(WorkMeter meter) {
      Snapshot rows = requireNonNull(snapshot);
      return message.scan() instanceof ScrollRequest scroll
          ? listRows(rows, scroll, condition, meter)
          : new CountReply(rows.countMatches(condition, meter));
    }

    @Override
    public void onCorruption(CorruptSegmentException corruption) {
      onEnd(access.reportCorruption(corruption));
    }

    @Override
    public void onEnd(@Nullable Message newReply) {
      requireNonNull(snapshot).release();
      reply = newReply;
      if (isCancelled) {
        close();
      } else if (waitingRequest != null) {
        awaitReply(waitingRequest);
      }
    }

    private void setTimer(long delayNanos, Runnable task) {
      if (timer != null) {
        timer.cancel();
      }
      timer = context.scheduler().schedule(delayNanos, task);
    }

    private void close() {
      if (timer != null) {
        timer.cancel();
      }
      pagesByScanId.remove(message.scanId(), this);
      pageBudget.release(chargedBytes);
      budget.release(reservedReplyBytes);
      if (sharedFilter != null) {
        sharedFilter.release();
      }
    }
  }

  private ScrollReply listRows(
      Snapshot snapshot, ScrollRequest message, @Nullable Condition condition, WorkMeter meter) {
    Projection projection = message.projection();
    var rows = new PointRowsBuilder(projection, context.tuning().chunkBytes());
    float[] vector = new float[snapshot.getDimension()];
    IdOrderCursor cursor = snapshot.openIdOrderCursor(message.firstId(), condition, meter);
    for (int count = 0; cursor.next(); count++) {
      if (count >= message.limit() || rows.isFull()) {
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
