package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.Searcher;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Runs the waiting scans in short tasks, between which the event loop serves replication. The cost
 * classes share the workers by weighted fair queueing.
 */
public final class ScanScheduler implements Admission.Delays {
  /** A pass takes waiting scans, and a task passes, up to this cost. Nothing can preempt them. */
  private static final long TASK_NANOS = MILLISECONDS.toNanos(3);

  /**
   * Tasks are short, because scans that arrive during one cannot join its passes, and its replies
   * wait for its end. But they take this many times as long as the turn between two of them, which
   * costs system calls, and at least this fraction of the limit (journal/shared-passes.md).
   */
  private static final int TASK_RATIO = 3;

  /** A class gets this many times the CPU of the next one while both have waiting scans. */
  private static final int WEIGHT_RATIO = 4;

  private final NodeContext context;
  private final LongConsumer onCorruptFile;
  private final int parallelism;
  private final List<ScanQueue<ScanTarget>> queues =
      Stream.generate(() -> new ScanQueue<ScanTarget>(Searcher.MAX_QUERY_COUNT))
          .limit(CostClass.COUNT)
          .toList();
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();
  private final Searcher loopSearcher = new Searcher();
  private final ScanConfirmer confirmer;
  private long virtualTimeNanos;
  private boolean isDispatchScheduled;

  private static final class Worker {
    final Searcher searcher = new Searcher();

    /** The end of the previous task if scans were waiting then, and otherwise 0. */
    long backloggedSinceNanos;

    long budgetNanos = TASK_NANOS;
  }

  /** {@code onCorruptFile} receives the id of a segment file that a scan has found damaged. */
  public ScanScheduler(NodeContext context, ScanConfirmer confirmer, LongConsumer onCorruptFile) {
    this.confirmer = confirmer;
    this.context = context;
    this.onCorruptFile = onCorruptFile;
    parallelism = context.workers().getParallelism(Workers.Lane.SCAN);
    Stream.generate(Worker::new).limit(parallelism).forEach(idleWorkers::add);
  }

  NodeContext getContext() {
    return context;
  }

  long getNowNanos() {
    return context.nanoTime();
  }

  @Override
  public long getServiceIntervalNanos() {
    return (long) queues.getFirst().getMeanServiceNanos() / parallelism;
  }

  @Override
  public long getWaitNanos(long nowNanos) {
    return Math.max(context.rpc().getInputDelayNanos(), context.rpc().getLastTurnNanos())
        + queues.getFirst().getDelayNanos(parallelism, nowNanos);
  }

  @Override
  public long getDelayNanos(int costClass, long nowNanos) {
    ScanQueue<ScanTarget> queue = queues.get(costClass);
    // A query waits for the messages of three turns: in its socket, and before its scan and reply.
    long turnNanos = context.rpc().getLastTurnNanos();
    long delayNanos =
        turnNanos
            + 2 * Math.max(0, turnNanos - TASK_NANOS)
            + queue.getDelayNanos(parallelism, nowNanos);
    return context.rpc().getInputDelayNanos() + limitToBacklog(delayNanos, queue);
  }

  @Override
  public long getQueueDelayNanos(int costClass, long nowNanos) {
    ScanQueue<ScanTarget> queue = queues.get(costClass);
    return limitToBacklog(queue.getDelayNanos(parallelism, nowNanos), queue);
  }

  /**
   * Fewer queries would not shorten a delay that compilation, writes or another process cause. The
   * limit lets a full task of queries into each turn however long the turns are.
   */
  private static long limitToBacklog(long delayNanos, ScanQueue<ScanTarget> queue) {
    double backlogNanos = queue.getRecentBacklogNanos();
    return Math.min(delayNanos, (long) (backlogNanos * Admission.TARGET_DELAY_NANOS / TASK_NANOS));
  }

  ScanConfirmer getConfirmer() {
    return confirmer;
  }

  void add(ScanTarget target, QueuedScan scan) {
    if (scan.nodeScan().tryPruneCell(scan.cellIndex(), loopSearcher)) {
      return;
    }
    ScanQueue<ScanTarget> queue = queues.get(scan.nodeScan().request.costClass());
    queue.virtualTimeNanos = Math.max(queue.virtualTimeNanos, virtualTimeNanos);
    queue.add(target, scan);
    scheduleDispatch();
  }

  /** Returns the class whose turn it is, or -1 if no scan waits. */
  private int findNextClass() {
    int next = -1;
    for (int costClass = 0; costClass < CostClass.COUNT; costClass++) {
      ScanQueue<ScanTarget> queue = queues.get(costClass);
      if (!queue.isEmpty()
          && (next < 0 || queue.virtualTimeNanos < queues.get(next).virtualTimeNanos)) {
        next = costClass;
      }
    }
    return next;
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled && !idleWorkers.isEmpty() && findNextClass() >= 0) {
      isDispatchScheduled = true;
      context.scheduler().defer(this::dispatchTasks);
    }
  }

  private void dispatchTasks() {
    isDispatchScheduled = false;
    for (int costClass; !idleWorkers.isEmpty() && (costClass = findNextClass()) >= 0; ) {
      startTask(costClass);
    }
  }

  private void startTask(int costClass) {
    ScanQueue<ScanTarget> queue = queues.get(costClass);
    long nowNanos = context.nanoTime();
    var passes = new ArrayList<ScanPass>();
    double backlogNanos = queue.getBacklogNanos();
    virtualTimeNanos = queue.virtualTimeNanos;
    queue.takeBatches(
        Math.min((double) idleWorkers.element().budgetNanos, backlogNanos / idleWorkers.size()),
        (double) TASK_NANOS,
        (target, scans) -> {
          scans.removeIf(scan -> scan.nodeScan().dropIfObsolete(scan, nowNanos));
          CellView view = scans.isEmpty() ? null : target.acquireView();
          if (view == null) {
            scans.forEach(
                scan -> scan.nodeScan().failCell(scan.cellIndex(), target.createReadFailure()));
          } else {
            passes.add(new ScanPass(view, scans, nowNanos));
          }
        });
    if (passes.isEmpty()) {
      return;
    }
    Worker worker = idleWorkers.pop();
    long startNanos = worker.backloggedSinceNanos > 0 ? worker.backloggedSinceNanos : nowNanos;
    Workers workers = context.workers();
    workers.submit(
        Workers.Lane.SCAN,
        () -> {
          passes.forEach(pass -> pass.run(worker.searcher, workers));
          return passes;
        },
        _ -> finishTask(worker, costClass, passes, startNanos));
  }

  private void finishTask(Worker worker, int costClass, List<ScanPass> passes, long startNanos) {
    idleWorkers.push(worker);
    long nowNanos = context.nanoTime();
    int scanCount = 0;
    long scanNanos = 0;
    for (ScanPass pass : passes) {
      scanCount += pass.getScanCount();
      scanNanos += pass.getElapsedNanos();
    }
    ScanQueue<ScanTarget> queue = queues.get(costClass);
    queue.recordTask(scanCount, scanNanos, nowNanos - startNanos);
    // The limit keeps a pause of the process from costing the class its next turns.
    queue.virtualTimeNanos +=
        Math.min(nowNanos - startNanos, 4 * TASK_NANOS) * Math.powExact(WEIGHT_RATIO, costClass);
    worker.budgetNanos =
        Math.clamp(
            TASK_RATIO * (nowNanos - startNanos - scanNanos), TASK_NANOS / TASK_RATIO, TASK_NANOS);
    worker.backloggedSinceNanos = findNextClass() >= 0 ? nowNanos : 0;
    for (ScanPass pass : passes) {
      pass.finishScans(context.counters(), onCorruptFile);
    }
    scheduleDispatch();
  }
}
