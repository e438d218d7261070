package dev.coppice.server.query;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scans of a query loop. It runs those of cheap, leased cells, and the owner thread the rest.
 */
public final class PublishedScanner implements LocalScanner {
  private final NodeContext context;
  private final CellPublisher publisher;
  private final ScanScheduler scheduler;
  private final Admission admission;
  private final BiConsumer<ScanRequest, Consumer<Message>> ownerScanner;

  public PublishedScanner(
      NodeContext context,
      CellPublisher publisher,
      ScanScheduler scheduler,
      Admission admission,
      BiConsumer<ScanRequest, Consumer<Message>> ownerScanner) {
    this.context = context;
    this.publisher = publisher;
    this.scheduler = scheduler;
    this.admission = admission;
    this.ownerScanner = ownerScanner;
  }

  /** Returns whether this loop would now scan all of the cells itself. */
  public boolean canScan(long... labels) {
    return findCheapCells(labels, context.nanoTime()) != null;
  }

  private PublishedCell @Nullable [] findCheapCells(long[] labels, long nowNanos) {
    var cells = new PublishedCell[labels.length];
    for (int index = 0; index < labels.length; index++) {
      PublishedCell cell = findLeasedCell(labels[index], nowNanos);
      if (cell == null || !cell.isCheap()) {
        return null;
      }
      cells[index] = cell;
    }
    return cells;
  }

  private @Nullable PublishedCell findLeasedCell(long label, long nowNanos) {
    PublishedCell cell = publisher.findCell(label);
    return cell != null
            && cell.hasLease(nowNanos)
            && !context.rpc().getPauseDetector().mayHaveHiddenPause()
        ? cell
        : null;
  }

  @Override
  public Readiness getReadiness(long label, long nowNanos) {
    if (findLeasedCell(label, nowNanos) != null) {
      return Readiness.LEASED;
    }
    return publisher.isServing(label) ? Readiness.NEEDS_BARRIER : Readiness.NOT_READY;
  }

  @Override
  public void recordDemand(long label, int demandCount) {
    PublishedCell cell = publisher.findCell(label);
    if (cell != null) {
      cell.getLoad().recordOfferedScans(demandCount);
    }
  }

  @Override
  public Runnable startScan(ScanRequest message, Consumer<Message> onReply) {
    // The reads take effect now, so the leases need not outlast the scans.
    long nowNanos = context.nanoTime();
    PublishedCell[] cells =
        message.isLeaseForbidden() ? null : findCheapCells(message.labels(), nowNanos);
    if (cells == null) {
      ownerScanner.accept(message, onReply);
      return () -> {};
    }
    var scan = new NodeScan(message, scheduler, nowNanos, onReply);
    for (PublishedCell cell : cells) {
      cell.getLoad().recordOfferedScans(message.demandCount());
    }
    if (admission.shouldRefuseScan(message, nowNanos)) {
      context.counters().increment(Counter.SCANS_SHED);
      context.scheduler().defer(() -> refuseCells(scan));
    } else {
      context.counters().add(Counter.LEASE_READS, cells.length);
      context.counters().add(Counter.QUERY_LOOP_SCANS, cells.length);
      for (int cellIndex = 0; cellIndex < cells.length; cellIndex++) {
        scheduler.add(cells[cellIndex], new QueuedScan(scan, cellIndex, nowNanos));
      }
    }
    return scan::cancel;
  }

  private static void refuseCells(NodeScan scan) {
    long[] labels = scan.request.labels();
    for (int cellIndex = 0; cellIndex < labels.length; cellIndex++) {
      scan.failCell(cellIndex, ScanService.createRefusal(labels[cellIndex]));
    }
  }
}
