package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.Searcher;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLoad;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Serves scans of the local cells. Scans of one cell that wait together share a pass, so the cost
 * per query falls as the load rises. Cells take turns in the order of their oldest scan.
 */
public final class ScanService {
  /**
   * One task holds about this much work, which amortizes a turn's system calls and bounds its
   * delay.
   */
  private static final double TASK_NANOS = MILLISECONDS.toNanos(1) / 2.0;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final LoadMeter loadMeter;
  private final LinkedHashMap<Replica, Deque<ScanPass.QueuedScan>> queues = new LinkedHashMap<>();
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
      request.reply(replicas.createRedirect(message.label()));
      return;
    }
    CellLoad load = getCell(replica).getLoad();
    load.recordOfferedScan();
    if (loadMeter.shouldShedScan()) {
      context.counters().increment(Counter.SCANS_SHED);
      request.replyError(
          ErrorCode.OVERLOADED,
          "the scan queue of a node that holds cell %d is full".formatted(message.label()));
      return;
    }
    var scan =
        new ScanPass.QueuedScan(
            message,
            request,
            context.nanoTime(),
            load.getMeanScanNanos() + LoadMeter.OVERHEAD_NANOS);
    replica.read(
        request,
        () -> {
          loadMeter.addWork(scan.estimatedNanos());
          queues.computeIfAbsent(replica, _ -> new ArrayDeque<>()).add(scan);
          scheduleDispatch();
        });
  }

  /** Charges a shed query to its home cell, so that the planner sees the load that was offered. */
  void recordShedQuery(long homeLabel) {
    Replica replica = replicas.getServing(homeLabel);
    if (replica != null) {
      getCell(replica).getLoad().recordOfferedScan();
    }
  }

  private static Cell getCell(Replica replica) {
    return (Cell) replica.getMachine();
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled && !idleSearchers.isEmpty() && !queues.isEmpty()) {
      isDispatchScheduled = true;
      context.scheduler().defer(this::dispatch);
    }
  }

  private void dispatch() {
    isDispatchScheduled = false;
    while (!idleSearchers.isEmpty() && !queues.isEmpty()) {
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
    double budgetNanos = Math.min(TASK_NANOS, loadMeter.getBacklogNanos());
    do {
      var entry = requireNonNull(queues.pollFirstEntry());
      Replica replica = entry.getKey();
      var scans = new ArrayList<ScanPass.QueuedScan>(entry.getValue().size());
      while (scans.size() < Searcher.MAX_QUERY_COUNT && !entry.getValue().isEmpty()) {
        scans.add(entry.getValue().remove());
        budgetNanos -= scans.getLast().estimatedNanos();
      }
      if (!entry.getValue().isEmpty()) {
        queues.put(replica, entry.getValue());
      }
      if (replica.isClosed()) {
        for (ScanPass.QueuedScan scan : scans) {
          loadMeter.removeWork(scan.estimatedNanos(), 0);
          scan.request().reply(replicas.createRedirect(replica.getGroupId()));
        }
      } else {
        passes.add(new ScanPass(getCell(replica), scans));
      }
    } while (budgetNanos > 0 && !queues.isEmpty());
    return passes;
  }

  private void finishTask(Searcher searcher, List<ScanPass> passes) {
    idleSearchers.push(searcher);
    long nowNanos = context.nanoTime();
    for (ScanPass pass : passes) {
      double actualNanos =
          (double) pass.elapsedNanos / pass.scans.size() + LoadMeter.OVERHEAD_NANOS;
      for (ScanPass.QueuedScan scan : pass.scans) {
        loadMeter.removeWork(scan.estimatedNanos(), actualNanos);
      }
      pass.sendReplies(context.counters(), nowNanos);
    }
    scheduleDispatch();
  }
}
