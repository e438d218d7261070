package dev.coppice.server.query.scan;

import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.search.Searcher;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Queues the scans of one event loop, and reports their delays. Most run in short tasks, between
 * which the loop serves replication. A scan that alone would exceed a task runs on a thread of low
 * priority instead, which the operating system preempts. That shows in its {@code k}, or when its
 * filter alone exceeds a work limit.
 */
public final class ScanScheduler implements Admission.Delays {
  private static final long INITIAL_SCAN_NANOS = 100_000;

  private final NodeContext context;
  private final ScanLane shortScans;
  private final ScanLane longScans;

  /** The lanes of the filter tiers from 1 on. */
  private final List<ScanLane> filterLanes;

  private final Searcher loopSearcher = new Searcher();
  private final ScanConfirmer confirmer;

  /** {@code onCorruptFile} receives the id of a segment file that a scan has found damaged. */
  public ScanScheduler(NodeContext context, ScanConfirmer confirmer, LongConsumer onCorruptFile) {
    this.confirmer = confirmer;
    this.context = context;
    shortScans = new ScanLane(context, Workers.Lane.SCAN, 0, INITIAL_SCAN_NANOS, onCorruptFile);
    longScans =
        new ScanLane(context, Workers.Lane.LONG_SCAN, 0, ScanLane.TASK_NANOS, onCorruptFile);
    filterLanes =
        IntStream.rangeClosed(1, WorkMeter.TIER_LIMITS_NANOS.size())
            .mapToObj(
                tier ->
                    new ScanLane(
                        context, Workers.Lane.LONG_SCAN, tier, ScanLane.TASK_NANOS, onCorruptFile))
            .toList();
  }

  static boolean isLongScan(ScanRequest request) {
    return CostClass.estimateFirstScanNanos(request.k()) > ScanLane.TASK_NANOS;
  }

  NodeContext getContext() {
    return context;
  }

  long getNowNanos() {
    return context.nanoTime();
  }

  @Override
  public long getServiceIntervalNanos() {
    return shortScans.getServiceIntervalNanos();
  }

  @Override
  public long getWaitNanos(long nowNanos) {
    return Math.max(context.rpc().getInputDelayNanos(), context.rpc().getLastTurnNanos())
        + shortScans.getQueueDelayNanos(0, nowNanos);
  }

  @Override
  public long getDelayNanos(int costClass, long nowNanos) {
    // A query waits for the messages of three turns: in its socket, and before its scan and reply.
    long turnNanos = context.rpc().getLastTurnNanos();
    long turnDelayNanos = turnNanos + 2 * Math.max(0, turnNanos - ScanLane.TASK_NANOS);
    return context.rpc().getInputDelayNanos()
        + getLimitedDelayNanos(costClass, turnDelayNanos, nowNanos);
  }

  @Override
  public long getQueueDelayNanos(int costClass, long nowNanos) {
    return getLimitedDelayNanos(costClass, 0, nowNanos);
  }

  private long getLimitedDelayNanos(int costClass, long otherDelayNanos, long nowNanos) {
    long delayNanos = shortScans.getLimitedDelayNanos(costClass, otherDelayNanos, nowNanos);
    if (CostClass.isMostExpensive(costClass)) {
      for (ScanLane lane : filterLanes) {
        delayNanos =
            Math.max(delayNanos, lane.getLimitedDelayNanos(costClass, otherDelayNanos, nowNanos));
      }
    }
    // A long scan never has the cheapest class.
    return costClass == 0
        ? delayNanos
        : Math.max(
            delayNanos, longScans.getLimitedDelayNanos(costClass, otherDelayNanos, nowNanos));
  }

  ScanConfirmer getConfirmer() {
    return confirmer;
  }

  private ScanLane chooseLane(NodeScan scan) {
    if (scan.getFilterTier() > 0) {
      return filterLanes.get(scan.getFilterTier() - 1);
    }
    return isLongScan(scan.request) ? longScans : shortScans;
  }

  void add(ScanTarget target, QueuedScan scan) {
    if (!scan.nodeScan().tryPruneCell(scan.cellIndex(), loopSearcher)) {
      chooseLane(scan.nodeScan()).add(target, scan);
    }
  }
}
