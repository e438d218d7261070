package dev.coppice.server.query.scan;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLoad;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.scan.LocalScanner.Readiness;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes scan requests through admission to a {@link NodeScan}, on the owner thread. */
public final class ScanService implements LocalScanner {
  private static final long MAX_FILTERED_ACTIVATION_WAIT_NANOS = Limits.MAX_CELL_WAIT_NANOS / 2;
  private static final ErrorReply INACTIVE_REPLY =
      new ErrorReply(ErrorCode.UNAVAILABLE, "a new cell is waiting for the end of its handoff");

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ScanScheduler scheduler;
  private final Admission admission;

  private LongConsumer scanListener = _ -> {};

  private record OwnedReplica(GroupCopy replica) implements ScanTarget {
    @Override
    public @Nullable CellView acquireView() {
      Cell cell = getCell(replica);
      return replica.isClosed() ? null : CellView.create(cell, cell.getPoints().acquireSnapshot());
    }

    @Override
    public CellLoad getLoad() {
      return getCell(replica).getLoad();
    }

    @Override
    public boolean isClosed() {
      return replica.isClosed();
    }

    @Override
    public long getAppliedIndex() {
      return replica.getAppliedIndex();
    }

    @Override
    public ClientMessage createReadFailure() {
      return (ClientMessage) replica.createReadFailure();
    }

    @Override
    public void enqueueScan(ScanScheduler scheduler, QueuedScan scan) {
      Cell cell = getCell(replica);
      if (cell.isActivated()) {
        scheduler.add(this, scan);
        return;
      }
      var isWaiting = new AtomicBoolean(true);
      cell.runWhenActivated(
          () -> {
            if (isWaiting.getAndSet(false)) {
              scheduler.add(
                  this, new QueuedScan(scan.nodeScan(), scan.cellIndex(), scheduler.getNowNanos()));
            }
          });
      // Its coordinator would take the silence for a slow filter, and wait until its timeout.
      if (scan.nodeScan().hasFilter() && !scan.nodeScan().request.isRetry()) {
        scheduler
            .getContext()
            .scheduler()
            .schedule(
                MAX_FILTERED_ACTIVATION_WAIT_NANOS,
                () -> {
                  if (isWaiting.getAndSet(false)) {
                    scan.nodeScan().failCell(scan.cellIndex(), INACTIVE_REPLY);
                  }
                });
      }
    }
  }

  public ScanService(
      NodeContext context, ReplicaSet replicas, ScanScheduler scheduler, Admission admission) {
    this.context = context;
    this.replicas = replicas;
    this.scheduler = scheduler;
    this.admission = admission;
  }

  /** Sets the listener that receives the label of each cell that this thread is asked to scan. */
  public void setScanListener(LongConsumer scanListener) {
    this.scanListener = scanListener;
  }

  /** Serves another node's request. */
  public void handleScanRequest(ScanRequest message, Request request) {
    serveScan(message, request, context.caches().queries());
  }

  @Override
  public Readiness getReadiness(long label) {
    return replicas.getServingCopy(label) == null
            || isUnreconciled(label)
            || scheduler.getConfirmer().isStalled(label)
        ? Readiness.NOT_READY
        : Readiness.READY;
  }

  @Override
  public long estimatePayloadBytes(long label) {
    GroupCopy replica = replicas.findCopy(label);
    return replica != null && replica.getMachine() instanceof Cell cell
        ? cell.getPoints().getPayloadBytes() / Math.max(1, cell.getPoints().getRowCount())
        : 0;
  }

  @Override
  public void recordDemand(long label, int demandCount) {
    GroupCopy replica = replicas.findCopy(label);
    if (replica != null && replica.getMachine() instanceof Cell cell) {
      cell.getLoad().recordOfferedScans(demandCount, context.counters());
    }
  }

  @Override
  public long getRoundCount() {
    return scheduler.getConfirmer().getRoundCount();
  }

  @Override
  public Runnable startScan(
      ScanRequest message,
      @Nullable ProvisionalReply provisionalReply,
      long earlierRoundCount,
      Consumer<Message> onReply) {
    long nowNanos = context.nanoTime();
    var scan = new NodeScan(message, scheduler, nowNanos, provisionalReply, onReply);
    boolean isRefused = admission.shouldRefuseScan(message, nowNanos);
    if (isRefused) {
      context.counters().increment(Counter.SCANS_SHED);
    }

    for (int cellIndex = 0; cellIndex < message.labels().length; cellIndex++) {
      long label = message.labels()[cellIndex];
      GroupCopy replica = replicas.getServingCopy(label);
      if (replica == null) {
        scan.refuseCell(cellIndex, replicas.createRedirect(label));
        continue;
      }
      if (isUnreconciled(label)) {
        String reason =
            "cell %d is unavailable until 'coppice recover' has rebuilt the ID shards"
                .formatted(label);
        scan.refuseCell(cellIndex, new ErrorReply(ErrorCode.UNAVAILABLE, reason));
        continue;
      }
      getCell(replica).getLoad().recordOfferedScans(message.demandCount(), context.counters());
      if (isRefused) {
        scan.refuseCell(cellIndex, createRefusal(label));
      } else {
        scanListener.accept(label);
        scan.startCell(cellIndex, new OwnedReplica(replica), earlierRoundCount);
      }
    }
    return scan::cancel;
  }

  private boolean isUnreconciled(long label) {
    return context.map().getRecovery().isUnreconciled(label);
  }

  static ErrorReply createRefusal(long label) {
    return new ErrorReply(
        ErrorCode.OVERLOADED, "the scan queue of a node that holds cell " + label + " is full");
  }

  private static Cell getCell(GroupCopy replica) {
    return (Cell) replica.getMachine();
  }
}
