package dev.coppice.server.query.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.search.Searcher;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Runs the scans that wait for one lane of the workers, in short tasks. The cost classes share the
 * workers by weighted fair queueing.
 */
final class ScanLane {
  /** A pass takes waiting scans, and a task passes, up to this cost. Nothing can preempt them. */
  static final long TASK_NANOS = MILLISECONDS.toNanos(3);

  /** The cost of earlier scans says nothing about a filter, so its work has a limit of its own. */
  private static final long MAX_FILTER_NANOS = 2 * TASK_NANOS;

  /**
   * Tasks are short, because scans that arrive during one cannot join its passes, and its replies
   * wait for its end. But they take this many times as long as the turn between two of them, which
   * costs system calls, and at least this fraction of the limit.
   */
  private static final int TASK_RATIO = 3;

  /** A class gets this many times the CPU of the next one while both have waiting scans. */
  private static final int WEIGHT_RATIO = 4;

  private final NodeContext context;
  private final Workers.Lane lane;

  /** 0 for scans that share passes. In the tiers of expensive filters, a task has one scan. */
  private final int filterTier;

  private final LongConsumer onCorruptFile;
  private final int parallelism;
  private final List<ScanQueue<ScanTarget>> queues;
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();
  private long virtualTimeNanos;
  private boolean isDispatchScheduled;

  private static final class Worker {
    final Searcher searcher = new Searcher();

    /** The end of the previous task if scans were waiting then, and otherwise 0. */
    long backloggedSinceNanos;

    long budgetNanos = TASK_NANOS;

    volatile boolean hasExpiredScan;
  }

  /** {@code initialScanNanos} stands for the cost of a scan until some have been measured. */
  ScanLane(
      NodeContext context,
      Workers.Lane lane,
      int filterTier,
      long initialScanNanos,
      LongConsumer onCorruptFile) {
    this.context = context;
    this.lane = lane;
    this.filterTier = filterTier;
    int maxBatchSize = filterTier == 0 ? Searcher.MAX_QUERY_COUNT : 1;
    this.onCorruptFile = onCorruptFile;
    parallelism = context.workers().getParallelism(lane);
    queues =
        Stream.generate(() -> new ScanQueue<ScanTarget>(maxBatchSize, initialScanNanos))
            .limit(CostClass.COUNT)
            .toList();
    Stream.generate(Worker::new).limit(parallelism).forEach(idleWorkers::add);
  }

  /** Returns the time between two completed scans of the cheapest class while they wait. */
  long getServiceIntervalNanos() {
    return (long) queues.getFirst().getMeanServiceNanos() / parallelism;
  }

  long getQueueDelayNanos(int costClass, long nowNanos) {
    return queues.get(costClass).getDelayNanos(parallelism, nowNanos);
  }

  /**
   * Returns the sum of {@code otherDelayNanos} and the queue's delay, as far as scans cause it.
   * Fewer queries would not shorten a delay that compilation, writes or another process cause. The
   * limit lets a full task of queries into each turn however long the turns are.
   */
  long getLimitedDelayNanos(int costClass, long otherDelayNanos, long nowNanos) {
    double backlogNanos = queues.get(costClass).getRecentBacklogNanos();
    return Math.min(
        otherDelayNanos + getQueueDelayNanos(costClass, nowNanos),
        (long) (backlogNanos * Admission.TARGET_DELAY_NANOS / TASK_NANOS));
  }

  void add(ScanTarget target, QueuedScan scan) {
    ScanQueue<ScanTarget> queue =
        queues.get(filterTier > 0 ? CostClass.COUNT - 1 : scan.nodeScan().request.costClass());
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
        filterTier > 0
            ? 0
            : Math.min(
                (double) idleWorkers.element().budgetNanos, backlogNanos / idleWorkers.size()),
        (double) TASK_NANOS,
        (target, scans) -> {
          scans.removeIf(
              scan -> scan.nodeScan().dropIfObsolete(scan, nowNanos) || tryMoveToHigherTier(scan));
          addPasses(target, scans, nowNanos, passes);
        });
    if (passes.isEmpty()) {
      return;
    }
    Worker worker = idleWorkers.pop();
    long startNanos = worker.backloggedSinceNanos > 0 ? worker.backloggedSinceNanos : nowNanos;
    Scheduler.Timer timer =
        filterTier > 0 ? scheduleExpiry(worker, passes.getFirst(), nowNanos) : null;
    context
        .workers()
        .submit(
            lane,
            () -> {
              runPasses(worker, passes);
              return passes;
            },
            _ -> {
              if (timer != null) {
                timer.cancel();
              }
              finishTask(worker, costClass, passes, startNanos);
            });
  }

  /** Adds one pass for the scans that may share it, and then one for each other scan. */
  private static void addPasses(
      ScanTarget target, List<QueuedScan> scans, long nowNanos, List<ScanPass> passes) {
    var sharedScans = new ArrayList<QueuedScan>(scans.size());
    var separateScans = new ArrayList<QueuedScan>();
    for (QueuedScan scan : scans) {
      (scan.nodeScan().needsOwnPass() ? separateScans : sharedScans).add(scan);
    }
    addPass(target, sharedScans, nowNanos, passes);
    for (QueuedScan scan : separateScans) {
      addPass(target, List.of(scan), nowNanos, passes);
    }
  }

  private static void addPass(
      ScanTarget target, List<QueuedScan> scans, long nowNanos, List<ScanPass> passes) {
    CellView view = scans.isEmpty() ? null : target.acquireView();
    if (view == null) {
      scans.forEach(scan -> scan.nodeScan().failCell(scan.cellIndex(), target.createReadFailure()));
    } else {
      passes.add(new ScanPass(view, scans, nowNanos));
    }
  }

  private boolean tryMoveToHigherTier(QueuedScan scan) {
    boolean isMoved = scan.nodeScan().getFilterTier() > filterTier;
    if (isMoved) {
      scan.nodeScan().requeueScan(scan);
    }
    return isMoved;
  }

  private Scheduler.Timer scheduleExpiry(Worker worker, ScanPass pass, long nowNanos) {
    worker.hasExpiredScan = false;
    long deadlineNanos = pass.getFirstDeadlineNanos();
    return context
        .scheduler()
        .schedule(Math.max(0, deadlineNanos - nowNanos) + 1, () -> worker.hasExpiredScan = true);
  }

  /** Runs on the worker. The passes that it leaves out are queued again. */
  private void runPasses(Worker worker, List<ScanPass> passes) {
    long filterNanos = 0;
    for (int index = 0; index < passes.size() && filterNanos <= MAX_FILTER_NANOS; index++) {
      ScanPass pass = passes.get(index);
      WorkMeter meter =
          filterTier == 0
              ? WorkMeter.createLimited(MAX_FILTER_NANOS)
              : WorkMeter.createCancellable(
                  WorkMeter.TIER_LIMITS_NANOS.get(filterTier - 1),
                  () -> worker.hasExpiredScan || pass.hasCancelledScan());
      pass.run(worker.searcher, context.workers(), meter);
      filterNanos += meter.getChargedNanos();
    }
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
      pass.reclassifyFilters(filterTier);
      pass.finishScans(context.counters(), onCorruptFile);
    }
    scheduleDispatch();
  }
}
