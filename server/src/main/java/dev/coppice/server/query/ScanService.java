package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.LocalScanner.Readiness;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes scan requests through admission and the read barriers to the {@link ScanScheduler}. */
public final class ScanService implements LocalScanner {
  /** A replica whose read barrier has let no scan pass for this long lags or has no leader. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(20);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ScanScheduler scheduler;
  private final Admission admission;
  private final Map<Replica, BarrierWait> barrierWaits = new HashMap<>();

  /** The scans that wait at one replica's read barrier. */
  private static final class BarrierWait {
    int scanCount;
    long progressNanos;
  }

  private record OwnedReplica(Replica replica) implements ScanTarget {
    @Override
    public @Nullable CellView acquireView() {
      Cell cell = getCell(replica);
      return replica.isClosed() ? null : CellView.create(cell, cell.getPoints().acquireSnapshot());
    }

    @Override
    public ClientMessage createReadFailure() {
      return (ClientMessage) replica.createReadFailure();
    }
  }

  public ScanService(
      NodeContext context, ReplicaSet replicas, ScanScheduler scheduler, Admission admission) {
    this.context = context;
    this.replicas = replicas;
    this.scheduler = scheduler;
    this.admission = admission;
  }

  /** Serves another node's request. */
  public void handleScanRequest(ScanRequest message, Request request) {
    startScan(request.mayUseLease() ? message : message.withoutLeases(), request::reply);
  }

  @Override
  public Readiness getReadiness(long label, long nowNanos) {
    Replica replica = replicas.getServing(label);
    if (replica == null || isUnreconciled(label)) {
      return Readiness.NOT_READY;
    }
    if (replica.requestLease()) {
      return Readiness.LEASED;
    }
    return isStalled(replica, nowNanos) ? Readiness.NOT_READY : Readiness.NEEDS_BARRIER;
  }

  @Override
  public void recordDemand(long label, int demandCount) {
    Replica replica = replicas.find(label);
    if (replica != null && replica.getMachine() instanceof Cell cell) {
      cell.getLoad().recordOfferedScans(demandCount);
    }
  }

  @Override
  public Runnable startScan(ScanRequest message, Consumer<Message> onReply) {
    long nowNanos = context.nanoTime();
    var scan = new NodeScan(message, scheduler, nowNanos, onReply);
    boolean isRefused = admission.shouldRefuseScan(message, nowNanos);
    if (isRefused) {
      context.counters().increment(Counter.SCANS_SHED);
    }
    IntSet blockedIndexes = new IntArraySet();
    for (int cellIndex = 0; cellIndex < message.labels().length; cellIndex++) {
      long label = message.labels()[cellIndex];
      Replica replica = replicas.getServing(label);
      if (replica == null || (!message.isRetry() && isStalled(replica, nowNanos))) {
        deferFailure(scan, cellIndex, replicas.createRedirect(label));
        continue;
      }
      if (isUnreconciled(label)) {
        String reason =
            "cell %d is unavailable until 'coppice recover' has rebuilt the ID shards"
                .formatted(label);
        deferFailure(scan, cellIndex, new ErrorReply(ErrorCode.UNAVAILABLE, reason));
        continue;
      }
      getCell(replica).getLoad().recordOfferedScans(message.demandCount());
      if (isRefused) {
        deferFailure(scan, cellIndex, createRefusal(label));
      } else if (!message.isLeaseForbidden() && replica.tryReadUnderLease()) {
        enqueueScan(replica, scan, cellIndex);
      } else {
        blockedIndexes.add(cellIndex);
        awaitBarrier(replica, scan, cellIndex, blockedIndexes, nowNanos);
      }
    }
    watchBlockedScans(scan, blockedIndexes);
    return scan::cancel;
  }

  /** Such a cell requests no lease, so the query loops do not scan it either. */
  private boolean isUnreconciled(long label) {
    return context.map().getRecovery().isUnreconciled(label);
  }

  static ErrorReply createRefusal(long label) {
    return new ErrorReply(
        ErrorCode.OVERLOADED, "the scan queue of a node that holds cell " + label + " is full");
  }

  /** Keeps a cell without a majority from holding back the results of the request's other cells. */
  private void watchBlockedScans(NodeScan scan, IntSet blockedIndexes) {
    long[] labels = scan.request.labels();
    if (blockedIndexes.isEmpty() || labels.length == 1) {
      return;
    }
    Runnable check =
        () -> {
          if (blockedIndexes.size() == labels.length) {
            watchBlockedScans(scan, blockedIndexes);
            return;
          }
          for (int cellIndex : blockedIndexes.toIntArray()) {
            deferFailure(scan, cellIndex, replicas.createRedirect(labels[cellIndex]));
          }
          blockedIndexes.clear();
        };
    context.scheduler().schedule(2 * STALL_NANOS, check);
  }

  private void deferFailure(NodeScan scan, int cellIndex, Message failure) {
    context.scheduler().defer(() -> scan.failCell(cellIndex, (ClientMessage) failure));
  }

  private boolean isStalled(Replica replica, long nowNanos) {
    BarrierWait wait = barrierWaits.isEmpty() ? null : barrierWaits.get(replica);
    return wait != null && nowNanos - wait.progressNanos > STALL_NANOS;
  }

  private void awaitBarrier(
      Replica replica, NodeScan scan, int cellIndex, IntSet blockedIndexes, long nowNanos) {
    BarrierWait wait = barrierWaits.computeIfAbsent(replica, _ -> new BarrierWait());
    if (wait.scanCount++ == 0) {
      wait.progressNanos = nowNanos;
    }
    replica.read(
        isReady -> {
          if (--wait.scanCount == 0) {
            barrierWaits.remove(replica);
          }
          if (isReady) {
            wait.progressNanos = context.nanoTime();
          }
          if (!blockedIndexes.remove(cellIndex)) {
            return;
          }
          if (isReady) {
            enqueueScan(replica, scan, cellIndex);
          } else {
            deferFailure(scan, cellIndex, replica.createReadFailure());
          }
        });
  }

  private void enqueueScan(Replica replica, NodeScan scan, int cellIndex) {
    getCell(replica)
        .runWhenActivated(
            () ->
                scheduler.add(
                    new OwnedReplica(replica),
                    new QueuedScan(scan, cellIndex, context.nanoTime())));
  }

  private static Cell getCell(Replica replica) {
    return (Cell) replica.getMachine();
  }
}
