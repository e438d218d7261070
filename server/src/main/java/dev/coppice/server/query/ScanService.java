package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.Searcher;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Serves scans of the local cells. Scans of one cell that wait together share a pass, so the cost
 * per query falls as the load rises.
 */
public final class ScanService {
  /**
   * A task takes all waiting scans up to this cost. Each turn between two tasks costs system calls
   * and evicts the caches, so short tasks lower the highest rate (journal/query-batching.md).
   */
  private static final double TASK_NANOS = MILLISECONDS.toNanos(4);

  /** The part of a task for low-priority scans, which bounds the delay that they cause. */
  private static final double LOW_PRIORITY_NANOS = MICROSECONDS.toNanos(500);

  /**
   * The most queries per pass. The value 1 scans each query alone: it gains nothing at any load and
   * lowers the highest rate, so it is only for measurements (journal/query-batching.md).
   */
  private static final int MAX_BATCH_SIZE =
      Math.clamp(
          Integer.getInteger("coppice.scan.maxBatchSize", Searcher.MAX_QUERY_COUNT),
          1,
          Searcher.MAX_QUERY_COUNT);

  private static final ErrorReply EXPIRED_REPLY =
      new ErrorReply(ErrorCode.DEADLINE_EXCEEDED, "the query's timeout passed in a scan queue");

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final LoadMeter loadMeter;
  private final ScanQueue<Replica> queue = new ScanQueue<>(MAX_BATCH_SIZE);
  private final ScanQueue<Replica> lowPriorityQueue = new ScanQueue<>(MAX_BATCH_SIZE);
  private final Deque<Searcher> idleSearchers = new ArrayDeque<>();
  private boolean isDispatchScheduled;

  public ScanService(NodeContext context, ReplicaSet replicas, LoadMeter loadMeter) {

    this.context = context;
    this.replicas = replicas;
    this.loadMeter = loadMeter;
    for (int count = context.workers().getParallelism(Workers.Lane.SCAN); count > 0; count--) {
      idleSearchers.add(new Searcher());
    }
  }

  public void scan(ScanRequest message, Request request) {
    Replica replica = replicas.getServing(message.label());
    if (replica == null) {
      if (replicas.contains(message.label())) {
        loadMeter.recordUnreadyReplica();
      }
      request.reply(replicas.createRedirect(message.label()));
      return;
    }
    getCell(replica).getLoad().recordOfferedScans(1);
    // A query that another node forwards has done no work yet, and has not passed admission here.
    boolean isNewQuery = message.isFirstScan() && !request.isLocal();
    if (isNewQuery ? loadMeter.shouldShedQuery() : loadMeter.shouldShedScan()) {
      context.counters().increment(Counter.SCANS_SHED);
      request.replyError(
          ErrorCode.OVERLOADED,
          "the scan queue of a node that holds cell " + message.label() + " is full");
      return;
    }
    long arrivalNanos = context.nanoTime();
    loadMeter.recordBarrierStart();
    replica.read(
        isReady -> {
          loadMeter.recordBarrierEnd();
          if (isReady) {
            enqueue(replica, message, request::reply, arrivalNanos);
          } else {
            request.reply(replica.createReadFailure());
          }
        });
  }

  /**
   * Queues the scan of a query that this node has admitted, if a local replica holds a read lease.
   * Such a scan cannot wait for another node, so it needs no timeout and no hedge.
   */
  boolean tryScanUnderLease(ScanRequest message, long arrivalNanos, Consumer<Message> onReply) {
    Replica replica = replicas.getServing(message.label());
    if (replica == null || !replica.tryReadUnderLease()) {
      return false;
    }
    getCell(replica).getLoad().recordOfferedScans(1);
    enqueue(replica, message, onReply, arrivalNanos);
    return true;
  }

  /**
   * Charges refused queries to their home cell, so that the planner sees the load that was offered.
   */
  void recordRefusedQueries(long homeLabel, int queryCount) {
    Replica replica = replicas.getServing(homeLabel);
    if (replica != null) {
      getCell(replica).getLoad().recordOfferedScans(queryCount);
    }
  }

  private static Cell getCell(Replica replica) {
    return (Cell) replica.getMachine();
  }

  private void enqueue(
      Replica replica, ScanRequest message, Consumer<Message> onReply, long arrivalNanos) {
    getCell(replica).runWhenActivated(() -> addToQueue(replica, message, onReply, arrivalNanos));
  }

  private void addToQueue(
      Replica replica, ScanRequest message, Consumer<Message> onReply, long arrivalNanos) {
    double estimatedNanos =
        getCell(replica).getLoad().getMeanScanNanos() + LoadMeter.OVERHEAD_NANOS;
    var scan = new QueuedScan(message, onReply, arrivalNanos, context.nanoTime(), estimatedNanos);
    loadMeter.addWork(scan);
    (message.isLowPriority() ? lowPriorityQueue : queue).add(replica, scan);
    scheduleDispatch();
  }

  private boolean canDispatch() {
    return !idleSearchers.isEmpty() && !(queue.isEmpty() && lowPriorityQueue.isEmpty());
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled && canDispatch()) {
      isDispatchScheduled = true;
      context.scheduler().defer(this::dispatch);
    }
  }

  private void dispatch() {
    isDispatchScheduled = false;
    while (canDispatch()) {
      List<ScanPass> passes = takePasses();
      Searcher searcher = idleSearchers.pop();
      Workers workers = context.workers();
      workers.submit(
          Workers.Lane.SCAN,
          () -> {
            passes.forEach(pass -> pass.run(searcher, workers));
            return searcher;
          },
          _ -> finishTask(searcher, passes));
    }
  }

  private List<ScanPass> takePasses() {
    var passes = new ArrayList<ScanPass>();
    long nowNanos = context.nanoTime();
    BiConsumer<Replica, List<QueuedScan>> addPass =
        (replica, scans) -> {
          scans.removeIf(scan -> rejectIfObsolete(replica, scan, nowNanos));
          if (!scans.isEmpty()) {
            passes.add(new ScanPass(getCell(replica), scans));
          }
        };
    queue.takeBatches(Math.min(TASK_NANOS, loadMeter.getBacklogNanos()), addPass);
    lowPriorityQueue.takeBatches(LOW_PRIORITY_NANOS, addPass);
    return passes;
  }

  private boolean rejectIfObsolete(Replica replica, QueuedScan scan, long nowNanos) {
    if (!replica.isClosed() && nowNanos - scan.arrivalNanos() <= scan.message().timeoutNanos()) {
      return false;
    }
    loadMeter.removeWork(scan, 0);
    scan.onReply()
        .accept(replica.isClosed() ? replicas.createRedirect(replica.getGroupId()) : EXPIRED_REPLY);
    return true;
  }

  private void finishTask(Searcher searcher, List<ScanPass> passes) {
    idleSearchers.push(searcher);
    long nowNanos = context.nanoTime();
    for (ScanPass pass : passes) {
      double actualNanos =
          (double) pass.elapsedNanos / pass.scans.size() + LoadMeter.OVERHEAD_NANOS;
      for (QueuedScan scan : pass.scans) {
        loadMeter.removeWork(scan, actualNanos);
        if (!scan.message().isLowPriority()) {
          loadMeter.recordWait(nowNanos - scan.queuedNanos() - (long) actualNanos);
        }
      }
      if (pass.corruption != null) {
        replicas.getScrubber().removeUsers(pass.corruption.getFileId());
      }
      pass.sendReplies(context.counters(), nowNanos);
    }
    scheduleDispatch();
  }
}
